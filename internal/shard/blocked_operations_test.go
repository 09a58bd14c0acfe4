package shard_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/lease"
)

const maxWindowEntryCount = 2048

func countAnswered(calls []*call) int {
	return len(slices.DeleteFunc(slices.Clone(calls), func(current *call) bool { return current.response == nil }))
}

func (client *modelClient) isOwnOperation(entry *metapb.LogEntry) bool {
	return entry.GetOperation().GetSession() == uint64(client.session)
}

func (sim *simulation) executeCommand(command *metapb.Command) {
	sim.waitUntil("the command is released", sim.startCommand(east, command))
}

func TestFreezeLogsEachOperationOnceAndWithinTheWindow(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		const appendCount = maxWindowEntryCount + 500
		file, writer := sim.connectClient(east).createFile(root, "a"), sim.connectClient(east)
		freeze := &metapb.SnapshotCommand{Id: &metapb.SnapshotID{Number: 1, Nonce: 1}, Kind: &metapb.SnapshotCommand_Freeze{Freeze: &metapb.Freeze{}}}
		sim.executeCommand(&metapb.Command{Kind: &metapb.Command_Snapshot{Snapshot: freeze}})
		appends := writer.startAppends(file, appendCount)
		sim.advanceTime(4 * oneWayDelay)
		require.Zero(t, sim.countEntries(writer.isOwnOperation))
		sim.waitUntil("the freeze has ended", func() bool { return sim.countEntries(writer.isOwnOperation) > 0 })
		require.LessOrEqual(t, sim.countEntries(writer.isOwnOperation), maxWindowEntryCount)
		require.True(t, slices.IsSorted(sim.awaitIndexes(appends)))
		require.Equal(t, appendCount, sim.countEntries(writer.isOwnOperation))
	})
}

func newWriterUpdate(inode uint64, update *metapb.WriterUpdate) *metapb.Request {
	return newOperation(&metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_Write{Write: &metapb.Write{Inode: inode, Writer: update}}})
}

func TestSoleWriterCostsEachBlockedWriteOneEntry(t *testing.T) {
	for name, endExclusion := range map[string]func(sole *modelClient, file uint64){
		"withdrawal": func(sole *modelClient, file uint64) {
			sole.execute(newWriterUpdate(file, &metapb.WriterUpdate{Id: 1, Deregisters: true}))
		},
		"fence": func(sole *modelClient, _ uint64) {
			sole.simulation.executeCommand(&metapb.Command{Kind: &metapb.Command_Fence{Fence: &metapb.SessionList{Sessions: []uint64{uint64(sole.session)}}}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, func(t *testing.T, sim *simulation) {
				sole, writer := sim.connectClient(east), sim.connectClient(east)
				file, otherFile := sole.createFile(root, "a"), sole.createFile(root, "b")
				sole.execute(newWriterUpdate(file, &metapb.WriterUpdate{Id: 1, ExcludesOtherSessions: true}))
				blocked := writer.startRequest(newAppend(file))
				for range 5 {
					sim.advanceTime(500 * time.Millisecond)
					sole.execute(newWriterUpdate(otherFile, &metapb.WriterUpdate{Id: 2, Deregisters: true}))
				}
				require.Nil(t, blocked.response)
				require.Equal(t, 1, sim.countEntries(writer.isOwnOperation))
				endExclusion(sole, file)
				require.Zero(t, sim.awaitResponse(blocked).Result.Namespace.Errno)
				require.Equal(t, 2, sim.countEntries(writer.isOwnOperation))
			})
		})
	}
}

func TestQuotaRepeatsOnlyTheOperationsThatFit(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		const tenant, createCount, roundCount, grantedCount = 7, 100, 5, 10
		directory, writer := sim.connectClient(east).makeDirectory(root, "tenant"), sim.connectClient(east)
		fence := &metapb.TenantFence{Epoch: 1}
		setCeiling := func(ceiling uint64, isActive bool, steps ...*metapb.AssignmentStep) {
			fence.Sequence++
			settings := &metapb.TenantSettings{Id: tenant, Root: directory, IsActive: isActive, Inodes: &metapb.QuotaShare{Limit: 1000, Ceiling: ceiling, Maximum: 1000}}
			command := &metapb.TenantCommand{Fence: fence.CloneVT(), Settings: []*metapb.TenantSettings{settings}, Steps: steps}
			sim.executeCommand(&metapb.Command{Kind: &metapb.Command_Tenant{Tenant: command}})
			sim.advanceTime(500 * time.Millisecond)
		}
		setCeiling(1, false, &metapb.AssignmentStep{Tenant: tenant, Inodes: []uint64{directory}})
		setCeiling(1, true)
		var creates []*call
		for index := range createCount {
			creates = append(creates, writer.startRequest(newBatch(sim.newCreate(directory, strconv.Itoa(index)))))
		}
		sim.advanceTime(500 * time.Millisecond)
		for range roundCount {
			setCeiling(1, true)
			state, _ := sim.loadState()
			require.EqualValues(t, 1, state.Tenants.GetRow(tenant).InodeDemand, "the demand is recorded again")
		}
		require.Zero(t, countAnswered(creates))
		// A second check can precede the commit of the entry that records the demand.
		entryCount := sim.countEntries(writer.isOwnOperation)
		require.LessOrEqual(t, entryCount, createCount+2*roundCount)

		setCeiling(1+grantedCount, true)
		require.Equal(t, grantedCount, countAnswered(creates))
		require.LessOrEqual(t, sim.countEntries(writer.isOwnOperation), entryCount+2*(grantedCount+1))
		setCeiling(1+createCount, true)
		require.Equal(t, createCount, countAnswered(creates))
	})
}

func TestWaiterIsLoggedOncePerSecondAndItsSuccessorsOnce(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		const chainLength, waitSeconds = 20, 4
		uploader, writer := sim.connectClient(west), sim.connectClient(east)
		file, confirmation := uploader.upload("a")
		var chain []*call
		for sequence := range uint64(chainLength) {
			chain = append(chain, writer.startRequest(newNumberedAppend(file, sequence+1, 0, sequence)))
		}
		sim.advanceTime(waitSeconds * time.Second)
		require.LessOrEqual(t, sim.countEntries(writer.isOwnOperation), chainLength+waitSeconds)
		uploader.execute(confirmation)
		startTime := time.Now()
		require.True(t, slices.IsSorted(sim.awaitIndexes(chain)))
		require.Less(t, time.Since(startTime), 10*oneWayDelay, "the chain shares one commit")
	})
}

func TestRequestForARightWaitsForTheWindow(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		owner, writer := sim.connectClient(east), sim.connectClient(west)
		file, otherFile := owner.createFile(root, "a"), owner.createFile(root, "b")
		writer.execute(newAppend(otherFile))
		sim.advanceTime(4 * oneWayDelay)
		sim.nodes[west].isApplyPaused = true
		writer.startAppends(otherFile, maxWindowEntryCount)
		request := writer.startRequest(&metapb.Request{Kind: &metapb.Request_AcquireWriteLease{
			AcquireWriteLease: &metapb.AcquireWriteLease{Inode: file, Mode: lease.ModeExclusive},
		}})
		sim.advanceTime(4 * oneWayDelay)
		require.Zero(t, sim.countEntries(func(entry *metapb.LogEntry) bool { return entry.GetAcquireWriteRight().GetInode() == file }))
		sim.nodes[west].isApplyPaused = false
		require.NotZero(t, sim.awaitResponse(request).WriteLease.GetId())
	})
}
