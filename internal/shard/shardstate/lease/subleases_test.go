package lease_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/shard/shardstate/lease"
	"github.com/kivane/kivo/internal/volume"
)

var startTime = time.Unix(1_000_000, 0)

// modelClient is what a client may still use, derived only from the messages that it received.
type modelClient struct {
	session volume.SessionID
	holder  *lease.Holder
	lastID  uint64

	epoch          uint64
	leaseEnd       time.Time
	keys           map[volume.Key]bool
	recalls        map[uint64]*lease.Recall
	isDisconnected bool
}

func connectClient(table *lease.Subleases, session volume.SessionID) *modelClient {
	client := &modelClient{session: session, keys: map[volume.Key]bool{}, recalls: map[uint64]*lease.Recall{}}
	client.holder = lease.NewHolder(client)
	table.Connect(client.holder)
	client.epoch = client.holder.GetEpoch()
	return client
}

func (client *modelClient) GetSession() volume.SessionID { return client.session }

func (client *modelClient) NextID() uint64 {
	client.lastID++
	return client.lastID
}

func (client *modelClient) Invalidate(recall *lease.Recall) {
	client.recalls[recall.ID] = recall
	for _, key := range recall.Keys {
		delete(client.keys, key)
	}
}

func (client *modelClient) renewLease(limit, now time.Time) {
	if end, _ := client.holder.Renew(limit, now); end.After(client.leaseEnd) {
		client.leaseEnd = end
	}
}

// subleaseModel drives a table with random calls.
type subleaseModel struct {
	t       *testing.T
	table   *lease.Subleases
	random  *rand.Rand
	now     time.Time
	clients []*modelClient
	index   uint64
	// awaited lists, for each entry, the recalls that covered its keys when it applied.
	awaited map[uint64][]awaitedRecall
}

type awaitedRecall struct {
	client *modelClient
	id     uint64
}

func (model *subleaseModel) drawKey() volume.Key {
	return volume.NameKey(volume.InodeID(model.random.IntN(2)), fmt.Sprint(model.random.IntN(4)))
}

func (model *subleaseModel) recallKeys(keys []volume.Key) {
	model.index++
	model.table.Recall(keys, lease.Cause{Index: model.index}, model.now)
	model.observeEpochs()
	for _, client := range model.clients {
		for _, key := range keys {
			require.False(model.t, client.keys[key], "session %d keeps the recalled %v", client.session, key)
		}
		for id, recall := range client.recalls {
			if slices.ContainsFunc(recall.Keys, func(key volume.Key) bool { return slices.Contains(keys, key) }) {
				model.awaited[model.index] = append(model.awaited[model.index], awaitedRecall{client, id})
			}
		}
	}
}

// observeEpochs checks that the table drops subleases unacknowledged only after the lease and its margin.
func (model *subleaseModel) observeEpochs() {
	for _, client := range model.clients {
		if epoch := client.holder.GetEpoch(); epoch != client.epoch {
			require.Greater(model.t, epoch, client.epoch)
			require.True(model.t, model.now.After(client.leaseEnd.Add(volume.LeaseMargin)), "session %d was reset within its lease", client.session)
			client.epoch = epoch
			clear(client.keys)
			clear(client.recalls)
		}
	}
}

func (model *subleaseModel) runStep() {
	table, client := model.table, model.clients[len(model.clients)-1-model.random.IntN(3)]
	switch choice := model.random.IntN(40); {
	case choice < 12:
		key := model.drawKey()
		grant := table.Grant(client.holder, key, key.Inode, model.now)
		require.Equal(model.t, client.isDisconnected, grant == 0)
		if grant != 0 {
			client.keys[key] = true
		}
	case choice < 18:
		model.recallKeys(slices.Compact([]volume.Key{model.drawKey(), model.drawKey()}))
	case choice < 22 && len(client.recalls) > 0 && !client.isDisconnected:
		id := slices.Sorted(maps.Keys(client.recalls))[model.random.IntN(len(client.recalls))]
		table.Acknowledge(client.holder, id)
		delete(client.recalls, id)
	case choice < 32 && !client.isDisconnected:
		limit := model.now.Add(time.Duration(model.random.Int64N(int64(volume.LeaseTerm))))
		previousEnd := client.leaseEnd
		client.renewLease(limit, model.now)
		require.False(model.t, client.leaseEnd.After(limit) && client.leaseEnd.After(previousEnd), "the sublease outlives the region lease")
	case choice == 32 && !client.isDisconnected:
		client.isDisconnected = true
		table.Disconnect(client.holder, false)
		model.clients = append(model.clients, connectClient(table, volume.SessionID(len(model.clients)+1)))
	default:
		model.now = model.now.Add(time.Duration(model.random.IntN(800)) * time.Millisecond)
		table.Expire(model.now)
		for _, recall := range table.GetRecalls() {
			require.Less(model.t, model.now.Sub(recall.StartTime), volume.LeaseTerm, "a recall outlives one lease term")
		}
	}
	model.observeEpochs()
}

func (model *subleaseModel) requireEqualState() {
	count, keysInScope := 0, map[volume.Key]bool{}
	for _, client := range model.clients {
		count += len(client.keys)
		for key := range client.keys {
			require.NotZero(model.t, model.table.GetGrant(client.holder, key))
			if key.Inode == 1 {
				keysInScope[key] = true
			}
		}
	}
	require.Equal(model.t, count, model.table.Count())
	search := lease.KeySearch{
		IsMatch:          func(volume.Key) bool { return true },
		HasOwnLease:      func(key volume.Key) bool { return key.Name == fmt.Sprint(model.index%8) },
		MayMatchOwnLease: func(volume.InodeID) bool { return true },
	}
	require.ElementsMatch(model.t, slices.Collect(maps.Keys(keysInScope)), model.table.FindKeysInScope(1, search))
	require.ElementsMatch(model.t, slices.Collect(maps.Keys(keysInScope)), model.table.FindKeys(func(scope volume.InodeID) bool { return scope == 1 }, search))

	var blockedIndexes []uint64
	exempt := model.clients[len(model.clients)-1]
	for _, index := range slices.Sorted(maps.Keys(model.awaited)) {
		outstanding := slices.DeleteFunc(model.awaited[index], func(recall awaitedRecall) bool { return recall.client.recalls[recall.id] == nil })
		isBlocking := slices.ContainsFunc(outstanding, func(recall awaitedRecall) bool { return recall.client != exempt })
		require.Equal(model.t, isBlocking, model.table.IsBlocking(lease.Requirement{Index: index}, lease.Exemption{Session: exempt.session}), "index %d", index)
		if model.awaited[index] = outstanding; len(outstanding) == 0 {
			delete(model.awaited, index)
		} else {
			blockedIndexes = append(blockedIndexes, index)
		}
	}
	require.Equal(model.t, blockedIndexes, model.table.GetBlockedIndexes())
	require.Equal(model.t, len(blockedIndexes) > 0, model.table.IsBlocking(lease.Requirement{Index: model.index, IsCumulative: true}, lease.Exemption{}))
}

func TestSubleasesMatchModel(t *testing.T) {
	for seed := range uint64(40) {
		model := &subleaseModel{
			t: t, table: lease.NewSubleases(), random: rand.New(rand.NewPCG(seed, 0)), now: startTime, awaited: map[uint64][]awaitedRecall{},
		}
		for session := range volume.SessionID(3) {
			model.clients = append(model.clients, connectClient(model.table, session+1))
		}
		for range 500 {
			model.runStep()
			model.requireEqualState()
		}
		for _, client := range model.clients {
			model.table.Disconnect(client.holder, false)
		}
		model.table.Expire(model.now.Add(volume.LeaseTerm))
		require.Zero(t, model.table.Count(), "seed %d", seed)
		require.Empty(t, model.table.GetBlockedIndexes(), "seed %d", seed)
	}
}

func TestSearchVisitsKeyWithOwnLeaseOnce(t *testing.T) {
	const keyCount, directory = 1000, 1
	table := lease.NewSubleases()
	client := connectClient(table, 1)
	client.renewLease(startTime.Add(volume.LeaseTerm), startTime)
	ownLeases, covered := map[volume.Key]bool{}, volume.NameKey(directory, "covered")
	for number := range keyCount {
		ownLeases[volume.NameKey(directory, fmt.Sprint(number))] = true
	}
	// The lease of a listing can end without a change of its key.
	listing := volume.ListingKey(directory)
	ownLeases[listing] = true
	for _, key := range append(slices.Collect(maps.Keys(ownLeases)), covered) {
		table.Grant(client.holder, key, directory, startTime)
	}
	visitCount := 0
	search := lease.KeySearch{
		IsMatch:          func(volume.Key) bool { return true },
		HasOwnLease:      func(key volume.Key) bool { visitCount++; return ownLeases[key] },
		MayMatchOwnLease: func(volume.InodeID) bool { return false },
	}
	for _, expectedCount := range []int{keyCount + 1, 1} {
		visitCount = 0
		require.ElementsMatch(t, []volume.Key{listing, covered}, table.FindKeysInScope(directory, search))
		require.Equal(t, expectedCount, visitCount)
	}

	revoked := volume.NameKey(directory, "7")
	delete(ownLeases, revoked)
	table.Recall([]volume.Key{revoked}, lease.Cause{Index: 1}, startTime)
	table.Grant(client.holder, revoked, directory, startTime)
	require.ElementsMatch(t, []volume.Key{listing, covered, revoked}, table.FindKeysInScope(directory, search))
}

func TestSubleasesOfOneClientAreBounded(t *testing.T) {
	table := lease.NewSubleases()
	client := connectClient(table, 1)
	client.renewLease(startTime.Add(volume.LeaseTerm), startTime)
	const keyCount = 3 * lease.MaxHolderKeyCount
	for inode := range volume.InodeID(keyCount) {
		require.NotZero(t, table.Grant(client.holder, volume.InodeKey(inode), 1, startTime))
		require.LessOrEqual(t, table.Count(), lease.MaxHolderKeyCount)
	}
	var evicted []volume.Key
	for _, recall := range client.recalls {
		evicted = append(evicted, recall.Keys...)
	}
	require.Len(t, evicted, keyCount-table.Count(), "every dropped sublease is recalled")

	require.Empty(t, table.GetBlockedIndexes())
	table.Recall(evicted[:1], lease.Cause{Index: 7}, startTime)
	require.Equal(t, []uint64{7}, table.GetBlockedIndexes(), "a change waits for the unacknowledged eviction")
}

func TestSubleasesOfAllClientsAreBounded(t *testing.T) {
	table := lease.NewSubleases()
	for session := range volume.SessionID(lease.MaxSubleaseCount/lease.MaxHolderKeyCount + 1) {
		client := connectClient(table, session+1)
		client.renewLease(startTime.Add(volume.LeaseTerm), startTime)
		for inode := range volume.InodeID(lease.MaxHolderKeyCount) {
			table.Grant(client.holder, volume.InodeKey(inode), 1, startTime)
		}
		require.LessOrEqual(t, table.Count(), lease.MaxSubleaseCount)
	}
}

func TestEvictionForTheKeyLimitKeepsSharedKeys(t *testing.T) {
	const clientCount, sharedCount = 8, 1000
	table := lease.NewSubleases()
	var holders []*lease.Holder
	for session := range volume.SessionID(clientCount) {
		client := connectClient(table, session+1)
		client.renewLease(startTime.Add(volume.LeaseTerm), startTime)
		holders = append(holders, client.holder)
		for inode := range volume.InodeID(sharedCount) {
			table.Grant(client.holder, volume.InodeKey(inode), 1, startTime)
		}
	}
	for number := range 2 * lease.MaxKeyCount {
		require.NotZero(t, table.Grant(holders[number%clientCount], volume.InodeKey(volume.InodeID(sharedCount+number)), 2, startTime))
	}
	require.LessOrEqual(t, table.Count(), lease.MaxKeyCount+(clientCount-1)*sharedCount)
	for _, holder := range holders {
		for inode := range volume.InodeID(sharedCount) {
			require.NotZero(t, table.GetGrant(holder, volume.InodeKey(inode)))
		}
	}
}

func TestClientWithManyPendingAcknowledgementsIsGrantedNothing(t *testing.T) {
	table, key := lease.NewSubleases(), volume.InodeKey(2)
	client := connectClient(table, 1)
	client.renewLease(startTime.Add(volume.LeaseTerm), startTime)
	for table.Grant(client.holder, key, 1, startTime) != 0 {
		table.Recall([]volume.Key{key}, lease.Cause{}, startTime)
		require.Less(t, len(client.recalls), 10_000)
	}
	table.Acknowledge(client.holder, client.lastID)
	require.NotZero(t, table.Grant(client.holder, key, 1, startTime))
}

func TestGrantAfterRecallDiffersFromRecalledGrant(t *testing.T) {
	table, key := lease.NewSubleases(), volume.InodeKey(2)
	client := connectClient(table, 1)
	client.renewLease(startTime.Add(volume.LeaseTerm), startTime)
	first := table.Grant(client.holder, key, 1, startTime)
	require.Equal(t, first, table.Grant(client.holder, key, 1, startTime))
	table.Recall([]volume.Key{key}, lease.Cause{Index: 5, Session: 1, Sequence: 9}, startTime)
	require.EqualValues(t, 9, client.recalls[client.lastID].OwnSequence)
	require.NotContains(t, []lease.GrantID{0, first}, table.Grant(client.holder, key, 1, startTime))
}
