package shard_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
)

// renameFixture has a file named a in source, and two more directories.
type renameFixture struct {
	*simulation
	writer                      *modelClient
	source, target, third, file uint64
}

// In each case a slow client in another region caches one part of a rename, which a read of another part must wait for.
func TestNoPartOfARenameIsVisibleBeforeAllAre(t *testing.T) {
	cacheTarget := func(fixture renameFixture, holder *modelClient) { holder.cacheName(fixture.target, "a") }
	readSource := func(fixture renameFixture) *metapb.Request { return newLookup(fixture.source, "a") }
	cases := map[string]struct {
		cache func(fixture renameFixture, holder *modelClient)
		// newRead runs after the rename has applied.
		newRead func(fixture renameFixture) *metapb.Request
	}{
		"source while the target is cached": {cacheTarget, readSource},
		"source while the inode is cached":  {func(fixture renameFixture, holder *modelClient) { holder.cacheInode(fixture.file) }, readSource},
		"inode while the target is cached":  {cacheTarget, func(fixture renameFixture) *metapb.Request { return newGetInode(fixture.file) }},
		"listing of the source while the target is cached": {cacheTarget, func(fixture renameFixture) *metapb.Request {
			return newListing(fixture.source, false)
		}},
		"target of a second rename while the first target is cached": {cacheTarget, func(fixture renameFixture) *metapb.Request {
			fixture.writer.startRequest(newMove(fixture.target, fixture.third, "a", fixture.file, syscall.S_IFREG))
			fixture.advanceTime(5 * oneWayDelay)
			return newLookup(fixture.third, "a")
		}},
		"source that is created again while the target is cached": {cacheTarget, func(fixture renameFixture) *metapb.Request {
			fixture.writer.startRequest(fixture.newCreate(fixture.source, "a"))
			fixture.advanceTime(5 * oneWayDelay)
			return readSource(fixture)
		}},
	}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, func(t *testing.T, sim *simulation) {
				writer, holder, reader := sim.connectClient(east), sim.connectSlowClient(europe), sim.connectClient(east)
				fixture := renameFixture{
					simulation: sim, writer: writer,
					source: writer.makeDirectory(root, "source"), target: writer.makeDirectory(root, "target"), third: writer.makeDirectory(root, "third"),
				}
				fixture.file = writer.createFile(fixture.source, "a")
				testCase.cache(fixture, holder)
				writer.startRequest(newMove(fixture.source, fixture.target, "a", fixture.file, syscall.S_IFREG))
				sim.advanceTime(5 * oneWayDelay)
				require.Greater(t, reader.execute(testCase.newRead(fixture)).duration, maxUndelayedDuration)
			})
		})
	}
}
