package shard

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate"
	"github.com/kivane/kivo/internal/volume"
)

// historyModel is a directory whose names hold the index of their last change as their inode.
type historyModel struct {
	histories     listingHistories
	changeIndexes map[string]uint64
	index         uint64
	readCount     int
}

const historyDirectory = volume.InodeID(7)

func newHistoryModel() *historyModel {
	model := &historyModel{histories: newListingHistories(), changeIndexes: map[string]uint64{}}
	model.histories.use(historyDirectory, 0, 0, time.Time{})
	return model
}

func (model *historyModel) changeName(name string) {
	model.index++
	model.changeIndexes[name] = model.index
	model.histories.recordChanges([]shardstate.Change{{Key: volume.NameKey(historyDirectory, name)}}, model.index)
}

func (model *historyModel) listChanges(entryCount, baseIndex uint64) ([]*metapb.NameState, bool) {
	history := model.histories.use(historyDirectory, entryCount, model.index, time.Time{})
	return history.listChanges(baseIndex, maxDifferenceSize, func(name string) *metapb.NameState {
		model.readCount++
		return &metapb.NameState{Entry: &metapb.DirectoryEntry{Name: []byte(name), Inode: model.changeIndexes[name]}}
	})
}

func TestDifferenceHasTheCurrentStateOfEachChangedName(t *testing.T) {
	model, random, knownCount := newHistoryModel(), rand.New(rand.NewPCG(1, 2)), 0
	const roundCount = 600
	for range roundCount {
		for range random.IntN(40) {
			model.changeName(fmt.Sprint(random.IntN(1500)))
		}
		baseIndex := model.index - random.Uint64N(min(model.index+1, 600))
		facts, isKnown := model.listChanges(0, baseIndex)
		require.Equal(t, model.histories.byDirectory[historyDirectory].getChangeCount(), model.histories.changeCount)
		if !isKnown {
			require.Greater(t, model.index-baseIndex, uint64(minHistorySize-1))
			continue
		}
		knownCount++
		expected, actual := maps.Clone(model.changeIndexes), map[string]uint64{}
		maps.DeleteFunc(expected, func(_ string, index uint64) bool { return index <= baseIndex })
		var names []string
		for _, fact := range facts {
			names, actual[string(fact.Entry.Name)] = append(names, string(fact.Entry.Name)), fact.Entry.Inode
		}
		require.Equal(t, expected, actual)
		require.Equal(t, slices.Sorted(maps.Keys(expected)), names)
	}
	require.Greater(t, knownCount, roundCount/3)
	require.Less(t, knownCount, roundCount, "no round reached the forgotten changes")
}

func TestConsumersOfABacklogShareOneReadOfEachChange(t *testing.T) {
	const backlog, changesBetweenListings = 20_000, 6000
	model := newHistoryModel()
	for range 3 * maxHistoryChangeCount / 100 {
		for range 100 {
			model.changeName(fmt.Sprint(model.index))
		}
		lag := min(model.index, changesBetweenListings)
		facts, isKnown := model.listChanges(backlog, model.index-lag)
		require.True(t, isKnown)
		require.Len(t, facts, int(lag))
	}
	require.EqualValues(t, model.index, model.readCount)
	require.Less(t, model.histories.changeCount, maxHistoryChangeCount)
}
