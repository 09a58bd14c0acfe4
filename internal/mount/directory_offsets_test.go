package mount

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/mount/supervisor"
)

func TestOffsetSeparatesANameFromTheNext(t *testing.T) {
	random, alphabet := rand.New(rand.NewPCG(1, 1)), []string{"\x01", "a", "b", "\xff", "long-common-part"}
	names := []string{strings.Repeat("\xff", 254), strings.Repeat("\xff", 255)}
	for range 5000 {
		var name string
		for range 1 + random.IntN(8) {
			name += alphabet[random.IntN(len(alphabet))]
		}
		names = append(names, name)
	}
	slices.Sort(names)
	names = slices.Compact(names)
	table := offsetTable{totalMemory: new(atomic.Int64)}
	var offsets []uint64
	for index, name := range names[:len(names)-1] {
		// At the end of a page, the next name is not known.
		offsets = append(offsets, table.encodeOffset(name, []string{"", names[index+1]}[min(1, index%7)]))
	}
	for index, offset := range offsets {
		afterName, isKnown := table.decodeOffset(offset)
		require.True(t, isKnown)
		require.True(t, names[index] <= afterName && afterName < names[index+1], "%q is not between %q and %q", afterName, names[index], names[index+1])
	}
	for _, unknown := range []uint64{3, endOffset - 1} {
		_, isKnown := table.decodeOffset(unknown)
		require.False(t, isKnown)
	}
	table.close()
	require.Zero(t, table.totalMemory.Load())
}

func TestOffsetsOfNumberedNamesNeedFewPrefixes(t *testing.T) {
	table := offsetTable{totalMemory: new(atomic.Int64)}
	for index := range 100_000 {
		table.encodeOffset(fmt.Sprintf("upload-%06d.jpg", index), fmt.Sprintf("upload-%06d.jpg", index+1))
	}
	require.Less(t, len(table.prefixes), 100)
}

func TestOldestOffsetsAreForgottenPastTheMemoryLimit(t *testing.T) {
	table := offsetTable{totalMemory: new(atomic.Int64)}
	table.totalMemory.Store(maxPrefixMemory)
	var offsets []uint64
	for index := range minPrefixCount + 1 {
		offsets = append(offsets, table.encodeOffset(fmt.Sprintf("%06d-name", index), ""))
	}
	for index, offset := range offsets {
		_, isKnown := table.decodeOffset(offset)
		require.Equal(t, index > 0, isKnown)
	}
}

func TestNextDaemonDecodesMirroredOffsetsAndReusesNoNumber(t *testing.T) {
	shared := newTestTable(t)
	openTable := func(store *prefixStore, handle uint64) *offsetTable {
		table := &offsetTable{totalMemory: new(atomic.Int64)}
		table.attachStore(store, handle)
		return table
	}
	formatName := func(index int) string { return fmt.Sprintf("%06d-name", index) }
	const replacedCount = 10
	store := newPrefixStore(shared)
	otherOffset := openTable(store, 1).encodeOffset("other-name", "")
	table := openTable(store, 2)
	var offsets []uint64
	for index := range supervisor.MaxNamePrefixCount - 1 + replacedCount {
		offsets = append(offsets, table.encodeOffset(formatName(index), ""))
	}

	store = newPrefixStore(shared)
	table = openTable(store, 2)
	require.NotContains(t, offsets, table.encodeOffset("zzzzzz-name", ""))
	for index, offset := range offsets {
		afterName, isKnown := table.decodeOffset(offset)
		require.Equal(t, index >= replacedCount, isKnown)
		require.True(t, !isKnown || afterName == formatName(index))
	}
	store.removeDirectory(2)

	store = newPrefixStore(shared)
	require.Len(t, store.freeIndexes, supervisor.MaxNamePrefixCount-1)
	afterName, _ := openTable(store, 1).decodeOffset(otherOffset)
	require.Equal(t, "other-name", afterName)
}
