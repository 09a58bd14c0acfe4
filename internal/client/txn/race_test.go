package txn_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace/namespacetest"
	"github.com/kivane/kivo/internal/volume"
)

// moveRandomly moves random directories into each other. Each has its inode number as its name.
func moveRandomly(t *testing.T, client *namespacetest.Client, random *rand.Rand, directories []volume.InodeID, count int) (successCount int) {
	ctx := context.Background()
	for range count {
		moved, destination := directories[1+random.IntN(len(directories)-1)], directories[random.IntN(len(directories))]
		attributes, err := client.GetAttributes(ctx, moved)
		if !assert.NoError(t, err) {
			break
		}
		name := fmt.Sprint(moved)
		_, err = client.Coordinator.Rename(ctx, newName(volume.InodeID(attributes.Parent), name), newName(destination, name), 0)
		if err == nil {
			successCount++
		} else if !errors.Is(err, syscall.EINVAL) && !errors.Is(err, syscall.ENOENT) && !errors.Is(err, namespacetest.ErrLost) {
			t.Errorf("moving %d into %d: %v", moved, destination, err)
		}
	}
	return successCount
}

func TestOpposingMovesMakeNoCycle(t *testing.T) {
	for seed := range uint64(3) {
		synctest.Test(t, func(t *testing.T) {
			tr := newTree(t)
			directories := []volume.InodeID{volume.RootInode}
			for position := range volume.ShardID(6) {
				inode := tr.makeDirectory(volume.RootInode, "new", position%shardCount)
				require.NoError(t, tr.reader.Rename(1, "new", 1, fmt.Sprint(inode), 0))
				directories = append(directories, inode)
			}
			pathCount := len(tr.listPaths())

			var movers sync.WaitGroup
			var successCount, runningCount atomic.Int64
			for mover := range uint64(6) {
				client, random := tr.NewClient(seed, time.Duration(30+10*mover)*time.Millisecond), rand.New(rand.NewPCG(seed, mover))
				// Some messages are lost, and some are held until recovery has acted.
				client.Intercept = func(volume.ShardID, *metapb.NamespaceOperation) time.Duration {
					return map[int]time.Duration{0: namespacetest.Drop, 1: 3 * time.Second}[random.IntN(200)]
				}
				runningCount.Add(1)
				movers.Go(func() {
					defer runningCount.Add(-1)
					successCount.Add(int64(moveRandomly(t, client, rand.New(rand.NewPCG(mover, seed)), directories, 200)))
				})
			}
			for ; runningCount.Load() > 0; time.Sleep(time.Second) {
				tr.RequireConsistent()
			}
			movers.Wait()
			tr.waitForResolutions()
			require.Zero(t, tr.RequireConsistent().SkippedInodeCount)
			require.Len(t, tr.listPaths(), pathCount)
			require.Greater(t, successCount.Load(), int64(300))
		})
	}
}

func TestEachJobIsClaimedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tr := newTree(t)
		const jobCount = 100
		for job := range jobCount {
			tr.makeFile(tr.a, strconv.Itoa(job))
		}
		var claimCounts [jobCount]atomic.Int32
		var workers sync.WaitGroup
		for worker, destination := range []volume.InodeID{tr.a, tr.b, tr.b, tr.child, tr.child} {
			client := tr.NewClient(uint64(worker), 50*time.Millisecond)
			workers.Go(func() {
				for job := range jobCount {
					_, err := client.Coordinator.Rename(t.Context(), newName(tr.a, strconv.Itoa(job)), newName(destination, fmt.Sprint("claimed", job)), uint32(job%2))
					if err == nil {
						claimCounts[job].Add(1)
					} else {
						assert.ErrorIs(t, err, syscall.ENOENT)
					}
				}
			})
		}
		workers.Wait()
		for job := range claimCounts {
			require.EqualValues(t, 1, claimCounts[job].Load(), "claims of job %d", job)
		}
		tr.RequireConsistent()
	})
}

func TestRmdirRacingWithCreateLosesNoFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tr := newTree(t)
		remover, creator := namespacetest.FileSystem{Client: tr.NewClient(1, 50*time.Millisecond)}, namespacetest.FileSystem{Client: tr.NewClient(2, 50*time.Millisecond)}
		removalCount := 0
		for round := range 100 {
			name := strconv.Itoa(round)
			directory := tr.makeDirectory(tr.a, name, 1)
			var removeErr, addErr error
			var racers sync.WaitGroup
			racers.Go(func() { removeErr = remover.RemoveDirectory(uint64(tr.a), name) })
			racers.Go(func() { addErr = creator.Link(uint64(tr.file), syscall.S_IFREG, uint64(directory), "file") })
			racers.Wait()
			if removeErr == nil {
				removalCount++
				require.ErrorIs(t, addErr, syscall.ENOENT)
			} else {
				require.ErrorIs(t, removeErr, syscall.ENOTEMPTY)
				require.NoError(t, addErr)
			}
		}
		require.InDelta(t, 50, removalCount, 45, "both orders occur")
		tr.RequireConsistent()
	})
}
