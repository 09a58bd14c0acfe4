package server

type chunksArea struct{}

func (node *Node) startChunks() error { return nil }
