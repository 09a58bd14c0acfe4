package server

type raftArea struct{}

func (node *Node) startRaft() error { return nil }

func (node *Node) runRaft() error { return nil }
