package shard_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// The client that has made a directory caches its listing.
func TestCreateThatWaitsForTheRecallOfAListingCanBeOvertaken(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		holder, creator := sim.connectClient(europe), sim.connectClient(europe)
		directory := holder.makeOwnedDirectory("directory")
		waiting := creator.startRequest(sim.newPlainCreate(directory, "a"))
		overtaking := holder.startRequest(sim.newExclusiveCreate(directory))
		require.Zero(t, sim.awaitErrno(overtaking))
		require.Equal(t, syscall.EEXIST, sim.awaitErrno(waiting))
		require.Nil(t, waiting.acceptance)
	})
}
