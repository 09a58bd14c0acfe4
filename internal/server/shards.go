package server

type shardsArea struct{}

func (node *Node) startShards() error { return nil }
