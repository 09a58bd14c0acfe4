package shardstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/storage/kv"
)

func TestHistoryClassifiesPositions(t *testing.T) {
	const appliedIndex = 15
	store, history := kv.NewMemory(), &PositionHistory{}
	for offset, entry := range [][2]uint64{{2, 0}, {2, 7}, {2, 8}, {3, 0}, {3, 9}, {3, 0}} {
		history.RecordEntry(store, 10+uint64(offset), entry[0], entry[1])
	}
	history = loadHistory(store)
	for name, test := range map[string]struct {
		term, nonce, index     uint64
		isPresent, isDiscarded bool
	}{
		"applied in an earlier term":    {2, 7, 12, true, false},
		"last applied":                  {3, 9, 15, true, false},
		"replaced by an empty entry":    {2, 7, 13, false, true},
		"beyond the end of its term":    {2, 7, 99, false, true},
		"same term in another history":  {3, 5, 15, false, true},
		"not applied yet":               {3, 9, 16, false, false},
		"later term of another history": {4, 5, 14, false, false},
	} {
		position := &metapb.ShardPosition{Term: test.term, Nonce: test.nonce, Index: test.index}
		require.Equal(t, test.isPresent, history.HasPosition(position, appliedIndex), name)
		require.Equal(t, test.isDiscarded, history.IsDiscarded(position, appliedIndex), name)
	}
}
