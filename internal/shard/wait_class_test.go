package shard_test

import (
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

func newLeasedAppend(inode uint64) *metapb.Request {
	request := newAppend(inode)
	request.GetOperation().GetNamespace().GetWrite().Fence = &metapb.WriteFence{Token: 1, IsAppend: true, IsBuffered: true}
	return request
}

func TestQueueOfOneWaitClassDrainsInOneCommit(t *testing.T) {
	for name, newRequest := range map[string]func(file, source uint64, sourceName string) *metapb.Request{
		"append": func(file, _ uint64, _ string) *metapb.Request { return newLeasedAppend(file) },
		"rename": func(_, source uint64, sourceName string) *metapb.Request {
			request := newMove(root, root, sourceName, source, syscall.S_IFREG)
			request.GetOperation().GetNamespace().GetTransaction().Entries[1].Name = []byte("a")
			return request
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, func(t *testing.T, sim *simulation) {
				holder := sim.connectClient(east)
				file := holder.createFile(root, "a")
				prepare := newUnlink(root, "a", file)
				abort := convertToIntent(prepare.GetOperation().GetNamespace().GetTransaction(), uint64(holder.session), holder.lastSequence+1)
				abort.GetResolution().IsCommitted = false
				holder.execute(prepare)
				var blocked []*call
				for index := range 24 {
					name := strconv.Itoa(index)
					request := newRequest(file, holder.createFile(root, name), name)
					blocked = append(blocked, sim.connectClient(volume.Region(index%volume.RegionCount)).startRequest(request))
				}
				sim.advanceTime(time.Second)
				for _, pending := range blocked {
					require.Nil(t, pending.response)
				}
				startTime := time.Now()
				holder.startRequest(newOperation(abort))
				for _, pending := range blocked {
					require.Zero(t, sim.awaitResponse(pending).Result.Namespace.Errno)
				}
				require.Less(t, time.Since(startTime), 12*oneWayDelay)
			})
		})
	}
}

func TestAppendsPassNoWaiterOfAnotherWaitClass(t *testing.T) {
	for name, newRequest := range map[string]func(file uint64) *metapb.Request{
		"unlink": func(file uint64) *metapb.Request { return newUnlink(root, "a", file) },
		"exclusive write": func(file uint64) *metapb.Request {
			request := newLeasedAppend(file)
			request.GetOperation().GetNamespace().GetWrite().Fence = &metapb.WriteFence{Token: 1}
			return request
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, func(t *testing.T, sim *simulation) {
				uploader, far := sim.connectClient(east), sim.connectClient(europe)
				file := uploader.createFile(root, "a")
				upload := newLeasedAppend(file)
				confirmation := convertToUpload(upload.GetOperation().GetNamespace().GetWrite(), uint64(uploader.session), uploader.lastSequence+1)
				uploader.execute(upload)
				earlier := far.startRequest(newRequest(file))
				sim.advanceTime(time.Second)
				uploader.startRequest(newOperation(confirmation))
				later := sim.awaitResponse(uploader.startRequest(newLeasedAppend(file)))
				require.Less(t, sim.awaitResponse(earlier).Result.Index, later.Result.Index)
			})
		})
	}
}
