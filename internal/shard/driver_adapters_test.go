package shard_test

import "github.com/kivane/kivo/internal/process/workpool"

// NewTask gives each replica a pool of its own, because a node of the simulation has one shard.
func (*node) NewTask(run func()) *workpool.Task { return new(workpool.Pool).NewTask(run) }

// A clientStream delivers each message by itself, so it has nothing to hold.
func (*clientStream) Hold()    {}
func (*clientStream) Release() {}
