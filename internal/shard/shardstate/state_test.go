package shardstate_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

const root = uint64(volume.RootInode)

// fixture is shard 0 with all regions active, each the owner of the subtrees assigned to it.
type fixture struct {
	// version is that of the applied entries. 0 selects the latest.
	version volume.ClusterVersion
	t       *testing.T
	store   *kv.Memory
	state   *shardstate.State
	// index is that of the last entry. It also numbers new inodes and operations.
	index uint64
}

func newFixture(t *testing.T) *fixture { return newFixtureOfVersion(t, volume.LatestClusterVersion) }

func newFixtureOfVersion(t *testing.T, version volume.ClusterVersion) *fixture {
	f := &fixture{t: t, store: kv.NewMemory(), index: 1, version: version}
	f.reloadState()
	for region := range uint32(volume.RegionCount) {
		f.apply(&metapb.LogEntry{Region: region, Kind: &metapb.LogEntry_Join{Join: &metapb.Join{}}})
		f.apply(&metapb.LogEntry{Region: region, Kind: &metapb.LogEntry_Failback{Failback: &metapb.Failback{Generation: 1}}})
	}
	return f
}

func (f *fixture) reloadState() {
	var err error
	f.state, err = shardstate.Load(0, f.store)
	require.NoError(f.t, err)
}

func (f *fixture) apply(entry *metapb.LogEntry) shardstate.Outcome {
	entry.ClusterVersion = uint32(cmp.Or(f.version, volume.LatestClusterVersion))
	f.index++
	return f.state.Apply(f.store, f.index, entry.CloneVT())
}

func wrapOperation(operation *metapb.Operation) *metapb.LogEntry {
	return &metapb.LogEntry{Kind: &metapb.LogEntry_Operation{Operation: operation}}
}

func wrapCommand(command *metapb.Command) *metapb.LogEntry {
	return &metapb.LogEntry{Kind: &metapb.LogEntry_Command{Command: command}}
}

func newFence(sessions ...uint64) *metapb.LogEntry {
	return wrapCommand(&metapb.Command{Kind: &metapb.Command_Fence{Fence: &metapb.SessionList{Sessions: sessions}}})
}

func (f *fixture) newChange(change *metapb.NamespaceOperation) *metapb.LogEntry {
	operation := metapb.NewOperation(change)
	operation.Session, operation.Sequence, operation.LowWatermark = 1000, f.index, f.index-min(f.index, 5)
	return wrapOperation(operation)
}

// newAppend returns an entry that adds one byte to inode, which create may create.
func (f *fixture) newAppend(inode uint64, create *metapb.Create) *metapb.LogEntry {
	write := &metapb.Write{Inode: inode, Create: create, Appends: []*metapb.Extent{{Length: 1, InlineData: []byte{1}}}}
	return f.newChange(&metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_Write{Write: write}})
}

func (f *fixture) newTransaction(newInode *metapb.Attributes, steps ...*metapb.EntryStep) *metapb.LogEntry {
	transaction := &metapb.Transaction{Entries: steps, NewInode: newInode}
	return f.newChange(&metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_Transaction{Transaction: transaction}})
}

func (f *fixture) getSize(inode uint64) uint64 {
	attributes, _ := namespace.GetAttributes(f.store, volume.InodeID(inode))
	return attributes.GetSize()
}

func dumpStore(store kv.Reader) (pairs []string) {
	store.Scan(nil, nil, func(key, value []byte) bool {
		pairs = append(pairs, string(key), string(value))
		return true
	})
	return pairs
}

// entryGenerator produces entries of every kind that often apply.
type entryGenerator struct {
	*fixture
	random             *rand.Rand
	directories, files []uint64
}

var names = []string{"a", "b", "c"}

func pickRandom[T any](random *rand.Rand, values []T) T { return values[random.IntN(len(values))] }

func (generator *entryGenerator) listKeys() (keys []volume.Key) {
	for _, file := range generator.files {
		keys = append(keys, volume.InodeKey(volume.InodeID(file)))
	}
	for _, number := range generator.directories {
		directory := volume.InodeID(number)
		keys = append(keys, volume.InodeKey(directory), volume.ListingKey(directory), volume.SubtreeKey(directory))
		for _, name := range names {
			keys = append(keys, volume.NameKey(directory, name))
		}
	}
	return keys
}

func (generator *entryGenerator) drawStep() (*metapb.EntryStep, *metapb.DirectoryEntry) {
	directory, name := pickRandom(generator.random, generator.directories), pickRandom(generator.random, names)
	entry, _ := namespace.Lookup(generator.store, volume.InodeID(directory), name)
	return &metapb.EntryStep{Directory: directory, Name: []byte(name), ExpectedInode: entry.GetInode()}, entry
}

func (generator *entryGenerator) drawChange() *metapb.LogEntry {
	step, entry := generator.drawStep()
	inode := generator.index
	switch generator.random.IntN(8) {
	case 0:
		step.Inode, step.Type = inode, syscall.S_IFDIR
		return generator.newTransaction(&metapb.Attributes{Inode: inode, Mode: syscall.S_IFDIR}, step)
	case 1:
		return generator.newTransaction(nil, step)
	case 2, 3:
		target, _ := generator.drawStep()
		target.Inode, target.Type = entry.GetInode(), entry.GetType()
		return generator.newTransaction(nil, step, target)
	case 4, 5:
		return generator.newEmptyCreate(step.Directory, step.Name)
	default:
		return generator.newAppend(inode, &metapb.Create{Directory: step.Directory, Name: step.Name})
	}
}

func (generator *entryGenerator) drawEntry() *metapb.LogEntry {
	random, region := generator.random, volume.Region(generator.random.IntN(volume.RegionCount))
	regionLease, entry := generator.state.Regions.Get(region), &metapb.LogEntry{}
	keys := []*metapb.Key{metapb.EncodeKey(pickRandom(random, generator.listKeys())), metapb.EncodeKey(pickRandom(random, generator.listKeys()))}
	switch choice := random.IntN(30); {
	case choice < 10:
		entry = generator.drawChange()
	case choice < 20:
		entry.Kind = &metapb.LogEntry_Acquire{Acquire: &metapb.Acquire{Keys: keys}}
		if choice < 13 {
			entry.GetAcquire().Retentions = []*metapb.Retention{{Root: pickRandom(random, generator.directories), IsRecursive: choice == 10}}
		}
	case choice < 22:
		entry.Kind = &metapb.LogEntry_Relinquish{Relinquish: &metapb.Relinquish{Keys: keys[:1+choice%2], KeptKeys: keys[1+choice%2:]}}
	case choice < 24:
		change := &metapb.SetRecord{Inode: pickRandom(random, generator.directories)}
		chain, _ := generator.state.GetChain(generator.store, volume.InodeID(change.Inode))
		_, record := generator.state.Records.Find(chain)
		change.ExpectedVersion, change.Record = record.Version, pickRandom(random, []*metapb.OwnershipRecord{nil, {AssignedRegion: uint32(region)}})
		entry = wrapCommand(&metapb.Command{Kind: &metapb.Command_SetRecord{SetRecord: change}})
	case choice == 24:
		entry.Kind = &metapb.LogEntry_Expire{Expire: &metapb.Expire{Region: uint32(region), LastRenewalIndex: regionLease.LastRenewalIndex}}
	case choice < 28:
		entry.Kind = &metapb.LogEntry_Join{Join: &metapb.Join{Generation: regionLease.Generation}}
	case choice == 28:
		entry.Kind = &metapb.LogEntry_Failback{Failback: &metapb.Failback{Generation: regionLease.Generation}}
	default:
		entry = newFence(1 + random.Uint64N(20))
	}
	entry.Region = uint32(region)
	return entry
}

// runRandomEntries calls applyEntry, which must apply the entry to the fixture, for seeded sequences of entries.
func runRandomEntries(t *testing.T, applyEntry func(generator *entryGenerator, entry *metapb.LogEntry) shardstate.Outcome) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			generator := &entryGenerator{fixture: newFixture(t), random: rand.New(rand.NewPCG(seed, 0)), directories: []uint64{root}}
			for range 400 {
				for _, created := range applyEntry(generator, generator.drawEntry()).Created {
					if created.Mode&syscall.S_IFMT == syscall.S_IFDIR {
						generator.directories = append(generator.directories, created.Inode)
					} else {
						generator.files = append(generator.files, created.Inode)
					}
				}
			}
			require.NotEmpty(t, generator.files)
		})
	}
}

func TestReloadedStateBehavesLikeLiveState(t *testing.T) {
	runRandomEntries(t, func(live *entryGenerator, entry *metapb.LogEntry) shardstate.Outcome {
		reloaded := &fixture{t: live.t, store: live.store.Clone(), index: live.index}
		reloaded.reloadState()
		expected, actual := live.apply(entry), reloaded.apply(entry)
		require.Equal(live.t, expected.Disposition, actual.Disposition)
		require.Equal(live.t, expected.Changes, actual.Changes)
		require.Equal(live.t, expected.Losses, actual.Losses)
		require.True(live.t, proto.Equal(expected.Operation, actual.Operation))
		require.Equal(live.t, dumpStore(live.store), dumpStore(reloaded.store))
		return expected
	})
}

// keyState is the value of a key, and who may serve it.
type keyState struct {
	value   uint64
	chain   shardstate.Chain
	holders volume.RegionSet
}

func (f *fixture) getKeyState(key volume.Key) keyState {
	attributes, _ := namespace.GetAttributes(f.store, key.Inode)
	chain, _ := f.state.GetChain(f.store, key.Inode)
	current := keyState{chain: chain, holders: f.state.GetHolders(key, chain)}
	switch key.Kind {
	case volume.KindInode:
		current.value = attributes.Version
	case volume.KindListing:
		current.value = attributes.ContentVersion
	case volume.KindName:
		entry, _ := namespace.Lookup(f.store, key.Inode, key.Name)
		current.value = entry.Inode
	default:
	}
	return current
}

// findConfirmingRegions returns the regions that outcome makes confirm a change or loss of key.
func findConfirmingRegions(outcome shardstate.Outcome, key volume.Key, chain shardstate.Chain) (regions volume.RegionSet) {
	covering := map[volume.Key]bool{key: true, volume.SubtreeKey(0): true, volume.ListingKey(key.Inode): key.Kind != volume.KindInode}
	for _, inode := range chain {
		covering[volume.SubtreeKey(inode)] = true
	}
	for _, loss := range outcome.Losses {
		if covering[loss.Key] {
			regions |= loss.Regions
		}
	}
	for _, change := range outcome.Changes {
		if change.Key == key {
			regions |= change.Holders
		}
	}
	return regions
}

func TestEveryHolderConfirmsChangeOrLossOfKey(t *testing.T) {
	runRandomEntries(t, func(generator *entryGenerator, entry *metapb.LogEntry) shardstate.Outcome {
		previous := map[volume.Key]keyState{}
		for _, key := range generator.listKeys() {
			previous[key] = generator.getKeyState(key)
		}
		outcome := generator.apply(entry)
		active := generator.state.Regions.GetActive()
		for key, before := range previous {
			after := generator.getKeyState(key)
			// A removed directory stays empty, so its absent names need no holder.
			isRemoved := len(after.chain) == 1 && key.Inode != volume.RootInode
			if key.Kind == volume.KindSubtree || (key.Kind == volume.KindName && isRemoved) {
				continue
			}
			expected := before.holders & active
			if before.value == after.value {
				expected &^= after.holders
			}
			require.Zero(generator.t, expected&^findConfirmingRegions(outcome, key, before.chain), "holders of %v after %v", key, entry)
			require.Equal(generator.t, active != 0, active.Has(generator.state.GetOwner(after.chain)), "%v has no active owner", key)
		}
		return outcome
	})
}

func TestOutdatedRegionLeaseEntriesAreRefused(t *testing.T) {
	f := newFixture(t)
	renew := &metapb.LogEntry{Region: 1, Kind: &metapb.LogEntry_Renew{Renew: &metapb.Renew{Progress: &metapb.Progress{Region: 1, Generation: 1, Sequence: 1}}}}
	join := &metapb.LogEntry{Region: 1, Incarnation: 7, Kind: &metapb.LogEntry_Join{Join: &metapb.Join{Generation: 1}}}
	failback := &metapb.LogEntry{Region: 1, Kind: &metapb.LogEntry_Failback{Failback: &metapb.Failback{Generation: 2}}}
	newExpiry := func() *metapb.LogEntry {
		expire := &metapb.Expire{Region: 1, LastRenewalIndex: f.state.Regions.Get(1).LastRenewalIndex, Successor: 2}
		return &metapb.LogEntry{Kind: &metapb.LogEntry_Expire{Expire: expire}}
	}
	requireDisposition := func(expected shardstate.Disposition, entry *metapb.LogEntry, description string) {
		require.Equal(t, expected, f.apply(entry).Disposition, description)
	}
	overtaken := newExpiry()
	requireDisposition(shardstate.Refused, join, "join of an active region")
	requireDisposition(shardstate.Applied, renew, "renewal")
	requireDisposition(shardstate.Refused, overtaken, "expiry that a renewal overtook")
	expiry := newExpiry()
	requireDisposition(shardstate.Applied, expiry, "expiry")
	require.EqualValues(t, 2, f.state.Regions.GetOwner(1))
	requireDisposition(shardstate.Refused, renew, "renewal after the expiry")
	requireDisposition(shardstate.Refused, failback, "failback before the join")
	requireDisposition(shardstate.Applied, join, "join")
	for _, duplicate := range []*metapb.LogEntry{renew, expiry, join} {
		requireDisposition(shardstate.Refused, duplicate, "entry of the previous generation")
	}
	require.Equal(t, []shardstate.Loss{{Key: volume.SubtreeKey(0), Regions: volume.RegionSet(0).With(2)}}, f.apply(failback).Losses)
	require.True(t, f.state.Regions.IsHeldBy(1, 7))
}

func TestLoadRefusesUnknownFormatVersion(t *testing.T) {
	store := newFixture(t).store
	store.Set([]byte{kv.ShardBase}, []byte{2})
	_, err := shardstate.Load(0, store)
	require.ErrorContains(t, err, "format version [2]")
}
