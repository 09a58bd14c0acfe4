package shard_test

import (
	"fmt"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

func isAcquire(entry *metapb.LogEntry) bool { return entry.GetAcquire() != nil }

func hasOnlyConfirmations(entry *metapb.LogEntry) bool {
	return entry.Kind == nil && len(entry.UploadConfirmations) > 0
}

// upload commits a Write with an unconfirmed chunk to a new file, and returns the file and the request that confirms it.
func (client *modelClient) upload(name string) (inode uint64, confirmation *metapb.Request) {
	inode = client.createFile(root, name)
	write := newAppend(inode)
	confirm := convertToUpload(write.GetOperation().GetNamespace().GetWrite(), uint64(client.session), client.lastSequence+1)
	client.execute(write)
	return inode, newOperation(confirm)
}

// keepBusy makes the client's replica propose entries during one tick, and returns at the start of the next.
func (client *modelClient) keepBusy(inode uint64) {
	client.simulation.advanceToTick()
	client.startAppends(inode, 8)
	client.simulation.advanceToTick()
}

func (sim *simulation) advanceToTick() {
	for sim.runStep(); time.Now().UnixNano()%int64(shard.TickInterval) != 0; {
		sim.runStep()
	}
}

func TestQueuedOrderedReadsShareOneEntry(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		const fileCount = 10
		writer, reader := sim.connectClient(east), sim.connectClient(west)
		for index := range fileCount {
			writer.createFile(root, fmt.Sprint(index))
		}
		entryCount := sim.countEntries(isAcquire)
		var lookups []*call
		require.NoError(t, sim.nodes[west].replica.View(func(kv.Reader) {
			for index := range fileCount {
				lookups = append(lookups, reader.startRequest(newLookup(root, fmt.Sprint(index))))
			}
		}))
		for index, lookup := range lookups {
			require.NotZero(t, sim.awaitResponse(lookup).Names[0].Entry.Inode)
			require.True(t, reader.isCached(volume.NameKey(volume.RootInode, fmt.Sprint(index))))
		}
		require.Equal(t, entryCount+1, sim.countEntries(isAcquire))
	})
}

func TestOrderedReadSharesNoEntryThatPrecedesItsArrival(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		writer, reader := sim.connectClient(east), sim.connectClient(west)
		writer.createFile(root, "a")
		sim.nodes[west].isApplyPaused = true
		reader.startRequest(newLookup(root, "absent"))
		sim.advanceTime(2 * oneWayDelay)
		created := writer.createFile(root, "b")
		later := reader.startRequest(newLookup(root, "b"))
		sim.nodes[west].isApplyPaused = false
		require.Equal(t, created, sim.awaitResponse(later).Names[0].Entry.GetInode())
	})
}

func TestConfirmationWaitsForAnEntryOnlyIfThatCostsLittle(t *testing.T) {
	for name, test := range map[string]struct {
		isBusy bool
		// followUp runs right after the confirmation has arrived.
		followUp          func(client *modelClient, uploaded, other uint64)
		isProposedAtOnce  bool
		expectedLoneCount int
	}{
		"idle replica":  {false, func(*modelClient, uint64, uint64) {}, true, 1},
		"next entry":    {true, func(client *modelClient, _, other uint64) { client.startAppends(other, 1) }, true, 0},
		"no next entry": {true, func(*modelClient, uint64, uint64) {}, false, 1},
		"blocked read":  {true, func(client *modelClient, uploaded, _ uint64) { client.startRequest(newGetInode(uploaded)) }, true, 1},
		"carrier of a client that leaves": {true, func(client *modelClient, _, other uint64) {
			leaving := client.simulation.connectClient(client.region)
			leaving.startAppends(other, 1)
			leaving.attachment.Detach(true)
			client.simulation.electLeader(west)
		}, true, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, func(t *testing.T, sim *simulation) {
				client := sim.connectClient(east)
				other := client.createFile(root, "other")
				uploaded, confirmation := client.upload("uploaded")
				if sim.advanceTime(2 * shard.TickInterval); test.isBusy {
					client.keepBusy(other)
				}
				confirmed := client.startRequest(confirmation)
				test.followUp(client, uploaded, other)
				synctest.Wait()
				require.Zero(t, sim.awaitResponse(confirmed).Result.Namespace.Errno)
				require.Equal(t, test.isProposedAtOnce, confirmed.duration < 2*oneWayDelay+shard.TickInterval)
				require.Equal(t, test.expectedLoneCount, sim.countEntries(hasOnlyConfirmations))
				_, store := sim.loadState()
				require.False(t, namespace.IsBlocked(store, volume.InodeKey(volume.InodeID(uploaded))))
			})
		})
	}
}

func TestCarriedConfirmationReportsItsOutcome(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		client := sim.connectClient(west)
		_, rolledBack := client.upload("a")
		_, store := sim.loadState()
		decision := &metapb.UploadDecision{Upload: namespace.ListQueue(store, metapb.Queue_QUEUE_UPLOADS, 0, 1<<32, 1)[0]}
		sim.waitUntil("the upload is rolled back", sim.startCommand(east, &metapb.Command{Kind: &metapb.Command_Namespace{
			Namespace: &metapb.NamespaceCommand{UploadDecisions: []*metapb.UploadDecision{decision}},
		}}))
		require.EqualValues(t, syscall.EIO, sim.awaitResponse(client.startRequest(rolledBack)).Result.Namespace.Errno)

		_, late := client.upload("b")
		sim.startCommand(east, &metapb.Command{Kind: &metapb.Command_Fence{Fence: &metapb.SessionList{Sessions: []uint64{uint64(client.session)}}}})
		require.Equal(t, metapb.Status_STATUS_FENCED, sim.awaitResponse(client.startRequest(late)).Status)
	})
}

func TestConfirmationOfADelayedWriteNeedsNoEntryOfItsOwn(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		const uploadCount = 20
		client := sim.connectClient(east)
		var files []uint64
		for index := range uploadCount {
			files = append(files, client.createFile(root, fmt.Sprint(index)))
		}
		operationCount := sim.countEntries(isOperation)
		sim.nodes[east].isApplyPaused = true
		var confirmations []*call
		for _, file := range files {
			write := newAppend(file)
			confirmation := newOperation(convertToUpload(write.GetOperation().GetNamespace().GetWrite(), uint64(client.session), client.lastSequence+1))
			client.startRequest(write)
			confirmation.GetOperation().Predecessor = client.lastSequence
			confirmations = append(confirmations, client.startRequest(confirmation))
		}
		sim.advanceTime(4 * oneWayDelay)
		sim.nodes[east].isApplyPaused = false
		sim.awaitIndexes(confirmations)
		require.Equal(t, operationCount+uploadCount, sim.countEntries(isOperation))
		require.Equal(t, 1, sim.countEntries(hasOnlyConfirmations))
		_, store := sim.loadState()
		for _, file := range files {
			require.False(t, namespace.IsBlocked(store, volume.InodeKey(volume.InodeID(file))))
		}
	})
}

func TestConfirmationFailsWithItsWrite(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		client := sim.connectClient(east)
		write := newAppend(client.makeDirectory(root, "directory"))
		confirmation := newOperation(convertToUpload(write.GetOperation().GetNamespace().GetWrite(), uint64(client.session), client.lastSequence+1))
		written := client.startRequest(write)
		confirmation.GetOperation().Predecessor = client.lastSequence
		errno := sim.awaitResponse(client.startRequest(confirmation)).Result.Namespace.Errno
		require.NotZero(t, errno)
		require.Equal(t, sim.awaitResponse(written).Result.Namespace.Errno, errno)
	})
}

func TestEntryOfATenantCarriesNoForeignConfirmation(t *testing.T) {
	runSimulation(t, func(t *testing.T, sim *simulation) {
		const tenant = 7
		uploader, confined := sim.connectClient(east), sim.connectClient(east)
		directory := uploader.makeDirectory(root, "tenant")
		for sequence, command := range []*metapb.TenantCommand{
			{Settings: []*metapb.TenantSettings{{Id: tenant, Root: directory}}, Steps: []*metapb.AssignmentStep{{Tenant: tenant, Inodes: []uint64{directory}}}},
			{Settings: []*metapb.TenantSettings{{Id: tenant, Root: directory, IsActive: true}}},
		} {
			command.Fence = &metapb.TenantFence{Epoch: 1, Sequence: uint64(sequence)}
			sim.executeCommand(&metapb.Command{Kind: &metapb.Command_Tenant{Tenant: command}})
		}
		confined.tenant = tenant
		confined.attachTo(east)
		tenantFile := confined.createFile(directory, "a")
		_, confirmation := uploader.upload("uploaded")
		confined.keepBusy(tenantFile)
		confirmed := uploader.startRequest(confirmation)
		confined.startAppends(tenantFile, 1)
		require.Zero(t, sim.awaitResponse(confirmed).Result.Namespace.Errno)
	})
}
