package server

type maintenanceArea struct{}

func (node *Node) startMaintenance() error { return nil }
