package namespace_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/node/snapshotcut"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace/namespacetest"
	"github.com/kivane/kivo/internal/volume"
)

// chainState is an extended attribute of a directory in each of two shards, and the index of the one that has a token.
type chainState struct {
	values    [2]string
	tokenSide int
}

// changeChain makes one change after another, so a snapshot must hold a prefix of them.
type changeChain struct {
	directories [2]uint64

	mu sync.Mutex
	// states has the initial state and that after each started change. The last one may be unacknowledged.
	states []chainState
}

func (chain *changeChain) listStates() []chainState {
	chain.mu.Lock()
	defer chain.mu.Unlock()
	return slices.Clone(chain.states)
}

func (chain *changeChain) runStep(fileSystem namespacetest.FileSystem, random *rand.Rand) error {
	chain.mu.Lock()
	next, side, isRename := chain.states[len(chain.states)-1], random.IntN(2), random.IntN(2) == 0
	if isRename {
		next.tokenSide = 1 - next.tokenSide
	} else {
		next.values[side] = fmt.Sprint(len(chain.states))
	}
	chain.states = append(chain.states, next)
	chain.mu.Unlock()
	if isRename {
		return fileSystem.Rename(chain.directories[1-next.tokenSide], "token", chain.directories[next.tokenSide], "token", 0)
	}
	return fileSystem.SetXattr(chain.directories[side], "user.value", next.values[side])
}

// In a cluster, the commands of a cut reach all shards at nearly the same time. Here several changes fit between them.
func TestSkewedCutHoldsAPrefixOfAChainOfChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cutCount, maxDelay = 200, 20 * time.Millisecond
		v, chain := namespacetest.NewVolume(t, 2), &changeChain{states: []chainState{{}}}
		fileSystem := namespacetest.FileSystem{Client: v.NewClient(0, maxDelay)}
		for shard := range volume.ShardID(2) {
			directory, err := fileSystem.Client.MakeDirectory(volume.RootInode, fmt.Sprint(shard), shard)
			require.NoError(t, err)
			chain.directories[shard] = uint64(directory)
		}
		_, err := fileSystem.Create(chain.directories[0], "token", syscall.S_IFREG, 0, "")
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		var changer sync.WaitGroup
		defer changer.Wait()
		defer cancel()
		changer.Go(func() {
			for random := rand.New(rand.NewPCG(0, 0)); ctx.Err() == nil; {
				assert.NoError(t, chain.runStep(fileSystem, random))
			}
		})

		randoms := [2]*rand.Rand{rand.New(rand.NewPCG(1, 0)), rand.New(rand.NewPCG(2, 0))}
		execute := func(ctx context.Context, shard volume.ShardID, command *metapb.SnapshotCommand) (*metapb.SnapshotResult, error) {
			time.Sleep(time.Duration(randoms[shard].Int64N(int64(5 * maxDelay))))
			return v.ExecuteSnapshotCommand(ctx, shard, command)
		}
		for number := range uint64(cutCount) {
			id, firstIndex := newSnapshotID(number+1), max(0, len(chain.listStates())-2)
			_, err := snapshotcut.Shards{Count: 2, Execute: execute}.Cut(ctx, id, snapshotcut.Plan{})
			require.NoError(t, err)
			require.Empty(t, v.CheckSnapshot(id).Problems, "snapshot %d", id.Number)
			var state chainState
			tree, tokenCount := v.DescribeTree(id), 0
			for side, directory := range chain.directories {
				if state.values[side] = tree[directory].Xattrs["user.value"]; tree[directory].Entries["token"] != 0 {
					state.tokenSide, tokenCount = side, tokenCount+1
				}
			}
			require.Equal(t, 1, tokenCount, "snapshot %d", id.Number)
			require.Contains(t, chain.listStates()[firstIndex:], state, "snapshot %d", id.Number)
			v.DeleteSnapshot(id)
		}
		require.Greater(t, len(chain.listStates()), cutCount)
	})
}
