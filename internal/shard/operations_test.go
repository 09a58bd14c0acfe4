package shard_test

import (
	"bytes"
	"math"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

func isOperation(entry *metapb.LogEntry) bool { return entry.GetOperation() != nil }

func newNumberedAppend(inode, sequence, lowWatermark, predecessor uint64) *metapb.Request {
	request := newAppend(inode)
	operation := request.GetOperation()
	operation.Sequence, operation.LowWatermark, operation.Predecessor = sequence, lowWatermark, predecessor
	return request
}

func TestResentOperationAppliesOnceAndWaitsForRelease(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		writer, reader := sim.connectClient(west), sim.connectSlowClient(europe)
		file := writer.createFile(root, "a")
		reader.cacheInode(file)
		entryCount := sim.countEntries(isOperation)
		write := writer.startRequest(newAppend(file))
		sim.advanceTime(3 * oneWayDelay)
		writer.attachTo(east)
		require.EqualValues(t, 1, sim.awaitResponse(write).Result.Namespace.AppendOffset)
		require.GreaterOrEqual(t, write.duration, slowAcknowledgement)
		require.Equal(t, entryCount+2, sim.countEntries(isOperation))
		require.EqualValues(t, 2, reader.execute(newGetInode(file)).response.Inodes[0].Attributes.Size)
	})
}

func TestUndecidedKeysAreNeitherReadNorChanged(t *testing.T) {
	// Each case returns an operation that leaves the file undecided, and the one that decides it.
	cases := map[string]func(session, sequence, file uint64) (*metapb.Request, *metapb.NamespaceOperation){
		"intent": func(session, sequence, file uint64) (*metapb.Request, *metapb.NamespaceOperation) {
			request := newUnlink(root, "a", file)
			return request, convertToIntent(request.GetOperation().GetNamespace().GetTransaction(), session, sequence)
		},
		"upload": func(session, sequence, file uint64) (*metapb.Request, *metapb.NamespaceOperation) {
			request := newAppend(file)
			return request, convertToUpload(request.GetOperation().GetNamespace().GetWrite(), session, sequence)
		},
	}
	for name, newOperations := range cases {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, func(t *testing.T, sim *simulation) {
				writer, owner, remote := sim.connectClient(west), sim.connectClient(east), sim.connectClient(europe)
				file := writer.createFile(root, "a")
				request, completion := newOperations(uint64(writer.session), writer.lastSequence+1, file)
				writer.execute(request)
				blocked := []*call{owner.startRequest(newLookup(root, "a")), remote.startRequest(newGetInode(file)), remote.startRequest(newAppend(file))}
				sim.advanceTime(time.Second)
				for _, pending := range blocked {
					require.Nil(t, pending.response, pending.request)
				}
				writer.execute(newOperation(completion))
				for _, pending := range blocked {
					require.Equal(t, metapb.Status_STATUS_OK, sim.awaitResponse(pending).Status)
				}
			})
		})
	}
}

func TestOperationCannotNameAnotherSession(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		first, second := sim.connectClient(east), sim.connectClient(east)
		file := first.createFile(root, "a")
		request := newNumberedAppend(file, 1000, 1000, 0)
		request.GetOperation().Session = uint64(first.session)
		second.execute(request)
		// This would be below the low watermark if the operation had run as the first session.
		first.execute(newAppend(file))
	})
}

func TestFenceWaitsForEarlierWritesAndRefusesLaterOnes(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		writer, reader := sim.connectClient(west), sim.connectSlowClient(europe)
		file := writer.createFile(root, "a")
		reader.cacheInode(file)
		writer.startRequest(newAppend(file))
		sim.advanceTime(5 * oneWayDelay)
		sessions := &metapb.SessionList{Sessions: []uint64{uint64(writer.session)}}
		isFenced := sim.startCommand(east, &metapb.Command{Kind: &metapb.Command_Fence{Fence: sessions}})
		lateWrite := writer.startRequest(newAppend(file))
		sim.waitUntil("the fence is released", isFenced)
		require.False(t, reader.isCached(volume.InodeKey(volume.InodeID(file))))
		require.Equal(t, metapb.Status_STATUS_FENCED, sim.awaitResponse(lateWrite).Status)
		require.Zero(t, writer.attachment.Renew().DurationNanoseconds)
	})
}

func TestOperationWithMissingPredecessorIsRetriedSlowly(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		writer := sim.connectClient(east)
		file := writer.createFile(root, "a")
		successor := writer.startRequest(newNumberedAppend(file, 3, 0, 2))
		const duration, minRetryInterval = 5 * time.Second, 100 * time.Millisecond
		sim.advanceTime(duration)
		require.Nil(t, successor.response)
		require.Less(t, sim.countEntries(isOperation), int(duration/minRetryInterval))
		writer.execute(newNumberedAppend(file, 2, 0, 0))
		require.EqualValues(t, 2, sim.awaitResponse(successor).Result.Namespace.AppendOffset)
	})
}

func TestUnansweredRequestsAreBoundedInSize(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		const requestSize, maxTotalSize = 1 << 20, 160 << 20
		writer := sim.connectClient(east)
		// The missing predecessor keeps each operation unanswered.
		extent := &metapb.Extent{InlineData: make([]byte, requestSize)}
		for sequence := range uint64(maxTotalSize / requestSize) {
			request := newNumberedAppend(root, sequence+2, 0, 1)
			request.GetOperation().GetNamespace().GetWrite().Appends = []*metapb.Extent{extent}
			if response := writer.startRequest(request).response; response != nil {
				require.Equal(t, metapb.Status_STATUS_UNAVAILABLE, response.Status)
				return
			}
			if sequence%16 == 15 {
				sim.advanceTime(3 * oneWayDelay)
			}
		}
		t.Fatalf("the replica holds %d bytes of one client's requests", maxTotalSize)
	})
}

func TestMalformedRequestsAreRefusedWithTheirCause(t *testing.T) {
	oversized := newAppend(root)
	oversized.GetOperation().GetNamespace().GetWrite().Appends[0].InlineData = make([]byte, volume.MaxOperationSize)
	newRevalidate := func(revalidate *metapb.Revalidate) *metapb.Request {
		return &metapb.Request{Kind: &metapb.Request_Revalidate{Revalidate: revalidate}}
	}
	cases := []struct {
		request         *metapb.Request
		expectedMessage string
	}{
		{&metapb.Request{}, "no known kind"},
		{&metapb.Request{Kind: &metapb.Request_Operation{Operation: &metapb.Operation{}}}, "no known kind"},
		{oversized, "the limit is 2097152"},
		{newNumberedAppend(root, 5, 6, 0), "at least low_watermark 6"},
		{newNumberedAppend(root, 5, 0, 5), "predecessor 5"},
		{newNumberedAppend(root, 5, 4, 3), "predecessor 3"},
		{newGetInode(0), "inode 0 is not in shard 0"},
		{newListing(math.MaxUint64, true), "is not in shard 0"},
		{newLookup(root, string(bytes.Repeat([]byte{'a'}, volume.MaxNameSize+1))), "the name has 256 bytes"},
		{newRevalidate(&metapb.Revalidate{Names: []*metapb.NameState{{}}}), "inode 0 is not in shard 0"},
		{newRevalidate(&metapb.Revalidate{Inodes: make([]*metapb.InodeVersion, 1<<16+1)}), "65537 facts"},
	}
	runSimulation(t, func(t *testing.T, sim *simulation) {
		client := sim.connectClient(east)
		for _, malformed := range cases {
			response := client.startRequest(malformed.request).response
			require.Equal(t, metapb.Status_STATUS_INVALID, response.GetStatus(), malformed.expectedMessage)
			require.Contains(t, response.Message, malformed.expectedMessage)
		}
		require.Zero(t, sim.countEntries(isOperation))
	})
}

// FuzzServe checks that any request is answered, unless it awaits a predecessor, and that the replicas still agree and serve.
func FuzzServe(fuzzer *testing.F) {
	const directory, file = 101, 102
	revalidate := &metapb.Revalidate{
		Names:  []*metapb.NameState{{Directory: directory, Entry: &metapb.DirectoryEntry{Name: []byte("a"), Inode: file}}, {Directory: file}},
		Inodes: []*metapb.InodeVersion{{Inode: directory, Version: 1, ContentVersion: 1}},
	}
	for _, request := range []*metapb.Request{
		newLookup(directory, "a"), newLookup(file, "/"), newGetInode(file), newListing(directory, true), newListing(file, false),
		newAppend(file), newUnlink(directory, "a", file), newMove(root, directory, "directory", directory, 0o40000),
		newBatch(newAppend(file), newUnlink(root, "directory", directory)),
		{Kind: &metapb.Request_GetExtents{GetExtents: &metapb.GetExtents{Inode: file, Offset: math.MaxUint64}}},
		{Kind: &metapb.Request_GetXattrs{GetXattrs: &metapb.GetXattrs{Inode: file}}},
		{Kind: &metapb.Request_Revalidate{Revalidate: revalidate}},
		{Kind: &metapb.Request_Operation{Operation: &metapb.Operation{Kind: &metapb.Operation_Lock{Lock: &metapb.LockOperation{Inode: file}}}}},
	} {
		encoded, err := request.MarshalVT()
		require.NoError(fuzzer, err)
		fuzzer.Add(encoded)
	}
	fuzzer.Fuzz(func(t *testing.T, encoded []byte) {
		request := &metapb.Request{}
		if request.UnmarshalVT(encoded) != nil {
			return
		}
		runSimulation(t, func(t *testing.T, sim *simulation) {
			creator, sender := sim.connectClient(east), sim.connectClient(west)
			require.EqualValues(t, file, creator.createFile(creator.makeDirectory(root, "directory"), "a"))
			if sent := sender.startRequest(request); request.GetOperation().GetPredecessor() == 0 {
				sim.awaitResponse(sent)
			}
			creator.execute(&metapb.Request{Kind: &metapb.Request_GetUsage{GetUsage: &metapb.GetUsage{}}})
			sim.waitUntil("two replicas are at one index", func() bool { return sim.nodes[east].appliedIndex == sim.nodes[west].appliedIndex })
			require.Equal(t, dumpStore(sim.nodes[east].store), dumpStore(sim.nodes[west].store))
		})
	})
}

func TestBlockedOperationKeepsItsPositionUntilItIsAbandoned(t *testing.T) {
	for name, isAbandoned := range map[string]bool{"awaited": false, "abandoned": true} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, func(t *testing.T, sim *simulation) {
				uploader, far := sim.connectClient(east), sim.connectClient(europe)
				file := uploader.createFile(root, "a")
				upload := newAppend(file)
				confirmation := convertToUpload(upload.GetOperation().GetNamespace().GetWrite(), uint64(uploader.session), uploader.lastSequence+1)
				uploader.execute(upload)
				unlink := far.startRequest(newUnlink(root, "a", file))
				// The position outlasts the expiry of a waiter that is not proposed again.
				sim.advanceTime(5 * time.Second)
				if isAbandoned {
					far.attachment.Detach(true)
				}
				uploader.startRequest(newOperation(confirmation))
				later := sim.awaitResponse(uploader.startRequest(newAppend(file)))
				if !isAbandoned {
					require.Less(t, sim.awaitResponse(unlink).Result.Index, later.Result.Index)
				}
			})
		})
	}
}

// The leader's listing meets a read barrier and an intent, and from then on the directory always has an intent.
func TestListingBehindReadBarrierWaitsOnlyForEarlierIntents(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		const intentCount = 6
		writer, reader := sim.connectClient(west), sim.connectClient(east)
		var prepares, resolutions []*metapb.Request
		for index := range intentCount {
			name := strconv.Itoa(index)
			prepare := newUnlink(root, name, writer.createFile(root, name))
			resolution := convertToIntent(prepare.GetOperation().GetNamespace().GetTransaction(), uint64(writer.session), uint64(index+1))
			prepares, resolutions = append(prepares, prepare), append(resolutions, newOperation(resolution))
		}
		writer.execute(prepares[0])
		second := writer.startRequest(prepares[1])
		sim.advanceTime(oneWayDelay + stepInterval)
		listing := reader.startRequest(newListing(root, false))
		sim.awaitResponse(second)
		for index := 2; index < intentCount; index++ {
			if index <= 3 {
				require.Nil(t, listing.response, "intent %d precedes the listing and is undecided", index-2)
			}
			writer.execute(prepares[index])
			writer.execute(resolutions[index-2])
		}
		require.Equal(t, metapb.Status_STATUS_OK, sim.awaitResponse(listing).Status)
	})
}
