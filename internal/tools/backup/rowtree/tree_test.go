package rowtree_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/backuppb"
	"github.com/kivane/kivo/internal/tools/backup/objectstore/storetest"
	"github.com/kivane/kivo/internal/tools/backup/repository"
	"github.com/kivane/kivo/internal/tools/backup/rowtree"
)

func TestUpdatesMatchAMapAndKeepEarlierTrees(t *testing.T) {
	const keyCount, roundCount = 3000, 24
	ctx, random, source := t.Context(), rand.New(rand.NewPCG(1, 2)), repository.New(storetest.NewMemory(), nil)
	reader, writer := rowtree.NewReader(source), source.NewPackWriter(1, new(atomic.Uint64))
	// Long keys make the tree three levels deep.
	makeKey := func(number int) string { return fmt.Sprintf("%05d%01000d", number, 0) }
	roots, models, maxLevel := []*backuppb.BlobReference{nil}, []map[string]string{{}}, uint32(0)
	for round := range roundCount {
		model, changes := maps.Clone(models[round]), []*backuppb.Row{}
		start, count := random.IntN(keyCount), []int{1, 20, keyCount}[round%3]
		for index := range count {
			number := random.IntN(keyCount)
			if round%2 == 1 {
				number = (start + index) % keyCount
			}
			change := &backuppb.Row{Key: []byte(makeKey(number))}
			if round%4 == 3 || random.IntN(5) == 0 {
				delete(model, makeKey(number))
			} else {
				change.Value = fmt.Append(nil, random.Uint64())
				model[makeKey(number)] = string(change.Value)
			}
			changes = append(changes, change)
		}
		root, err := reader.Update(ctx, writer, roots[round], changes)
		require.NoError(t, err)
		require.NoError(t, writer.Flush(ctx))
		roots, models = append(roots, root), append(models, model)
	}
	for round, model := range models {
		start, end := []byte(makeKey(random.IntN(keyCount/2))), []byte(makeKey(keyCount/2+random.IntN(keyCount/2)))
		for _, bounds := range [][2][]byte{{nil, nil}, {start, end}} {
			expected := slices.DeleteFunc(slices.Sorted(maps.Keys(model)), func(key string) bool {
				return key < string(bounds[0]) || bounds[1] != nil && key >= string(bounds[1])
			})
			for row, err := range reader.Scan(ctx, roots[round], bounds[0], bounds[1]) {
				require.NoError(t, err)
				require.True(t, len(expected) > 0 && expected[0] == string(row.Key) && model[expected[0]] == string(row.Value), "round %d", round)
				expected = expected[1:]
			}
			require.Empty(t, expected)
		}
		row, err := reader.Get(ctx, roots[round], start)
		require.NoError(t, err)
		require.True(t, bytes.Equal([]byte(model[string(start)]), row.GetValue()))
		if roots[round] != nil {
			page, err := reader.ReadPage(ctx, roots[round])
			require.NoError(t, err)
			maxLevel = max(maxLevel, page.Level)
		}
	}
	require.GreaterOrEqual(t, maxLevel, uint32(2))
}
