package shardstate_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate"
	"github.com/kivane/kivo/internal/volume"
)

func (f *fixture) newEmptyCreate(directory uint64, name []byte) *metapb.LogEntry {
	entry := f.newAppend(f.index, &metapb.Create{Directory: directory, Name: name})
	entry.GetOperation().GetNamespace().GetWrite().Appends = nil
	return entry
}

// createUnsavedFile returns a new empty file in a new directory that retainer retains.
func (f *fixture) createUnsavedFile() (file uint64) {
	directory := f.makeDirectory(fmt.Sprint(f.index))
	f.apply(newRetention(directory))
	outcome, name := f.apply(f.newEmptyCreate(directory, []byte("a"))), volume.NameKey(volume.InodeID(directory), "a")
	require.True(f.t, findConfirmingRegions(outcome, name, nil).Has(retainer), "the create does not wait for the retainer")
	return outcome.Created[0].Inode
}

func (f *fixture) isHeldByRetainer(file uint64) bool {
	return f.getKeyState(volume.InodeKey(volume.InodeID(file))).holders.Has(retainer)
}

// appendByte reports whether the change waits for retainer.
func (f *fixture) appendByte(file uint64) (isAwaited bool) {
	return findConfirmingRegions(f.apply(f.newAppend(file, nil)), volume.InodeKey(volume.InodeID(file)), nil).Has(retainer)
}

func (f *fixture) newRenewal(region volume.Region, now time.Duration) *metapb.LogEntry {
	renewal := &metapb.Renew{Progress: &metapb.Progress{Region: uint32(region), Generation: f.state.Regions.Get(region).Generation}}
	return &metapb.LogEntry{Region: uint32(region), UnixNanoseconds: int64(now), Kind: &metapb.LogEntry_Renew{Renew: renewal}}
}

func TestOnlyTheFirstChangeOfANewFileOmitsTheRetainer(t *testing.T) {
	f := newFixture(t)
	file := f.createUnsavedFile()
	f.reloadState()
	require.False(t, f.isHeldByRetainer(file))
	require.False(t, f.appendByte(file))
	f.reloadState()
	require.True(t, f.isHeldByRetainer(file))
	require.True(t, f.appendByte(file))
}

func TestFirstChangeWaitsForALeaseOnTheUnsavedFile(t *testing.T) {
	f := newFixture(t)
	file := f.createUnsavedFile()
	acquire := &metapb.Acquire{Keys: []*metapb.Key{metapb.EncodeKey(volume.InodeKey(volume.InodeID(file)))}}
	f.apply(&metapb.LogEntry{Region: uint32(retainer), Kind: &metapb.LogEntry_Acquire{Acquire: acquire}})
	require.True(t, f.appendByte(file))
}

func TestUnsavedFileExpiresByTheClockOfItsCreator(t *testing.T) {
	f := newFixture(t)
	file := f.createUnsavedFile()
	f.apply(f.newRenewal(1, time.Hour))
	f.apply(f.newRenewal(0, 900*time.Millisecond))
	require.False(t, f.isHeldByRetainer(file))
	f.apply(f.newRenewal(0, time.Second))
	require.True(t, f.isHeldByRetainer(file))
	require.True(t, f.appendByte(file))
}

func TestUnsavedFilesAreLimited(t *testing.T) {
	f := newFixture(t)
	directory := f.makeDirectory("directory")
	f.apply(newRetention(directory))
	for index := range shardstate.MaxUnsavedFileCount + 1 {
		file := f.apply(f.newEmptyCreate(directory, fmt.Append(nil, index))).Created[0].Inode
		require.Equal(t, index == shardstate.MaxUnsavedFileCount, f.isHeldByRetainer(file))
	}
}
