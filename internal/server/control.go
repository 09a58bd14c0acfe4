package server

type controlArea struct{}

func (node *Node) startControl() error { return nil }
