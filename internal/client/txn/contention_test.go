package txn_test

import (
	"context"
	"fmt"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/client/txn"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace/namespacetest"
	"github.com/kivane/kivo/internal/volume"
)

// contendedVolume has one directory in each shard.
type contendedVolume struct {
	*namespacetest.Volume
	t           *testing.T
	directories []volume.InodeID
}

func runContended(t *testing.T, test func(*contendedVolume)) {
	synctest.Test(t, func(t *testing.T) {
		const shardCount = 4
		v := &contendedVolume{Volume: namespacetest.NewVolume(t, shardCount), t: t}
		v.StartMaintenance()
		creator := v.NewClient(0, 0)
		for shard := range volume.ShardID(shardCount) {
			directory, err := creator.MakeDirectory(volume.RootInode, fmt.Sprint(shard), shard)
			require.NoError(t, err)
			v.directories = append(v.directories, directory)
		}
		test(v)
		v.WaitUntilEmpty(time.Minute, metapb.Queue_QUEUE_INTENTS)
		v.RequireConsistent()
	})
}

func (v *contendedVolume) createFile(client *namespacetest.Client, shard int, name string) (txn.Name, volume.InodeID) {
	created := txn.Name{Directory: v.directories[shard], Name: name}
	attributes, err := client.Coordinator.Create(context.Background(), created, txn.NewInode{Mode: syscall.S_IFREG})
	if err != nil {
		v.t.Errorf("creating %v: %v", created, err)
	}
	return created, volume.InodeID(attributes.GetInode())
}

// newFarClient returns a client whose operations each take at least delay.
func (v *contendedVolume) newFarClient(delay time.Duration) *namespacetest.Client {
	client := v.NewClient(0, 10*time.Millisecond)
	client.Intercept = func(volume.ShardID, *metapb.NamespaceOperation) time.Duration { return delay }
	return client
}

// requireProgress fails unless call returns within 30 s while near clients keep calling load.
func (v *contendedVolume) requireProgress(load func(client *namespacetest.Client, worker, round int) error, call func(context.Context) error) {
	loadCtx, stopLoad := context.WithCancel(v.t.Context())
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stopLoad()
	for worker := range 8 {
		client := v.NewClient(uint64(worker), 40*time.Millisecond)
		workers.Go(func() {
			for round := 0; loadCtx.Err() == nil; round++ {
				if err := load(client, worker, round); err != nil {
					v.t.Errorf("round %d of worker %d: %v", round, worker, err)
				}
			}
		})
	}
	time.Sleep(time.Second)
	ctx, cancel := context.WithTimeout(v.t.Context(), 30*time.Second)
	defer cancel()
	require.NoError(v.t, call(ctx))
}

func TestFarRenameReplacesNameThatKeepsGettingRemoteInodes(t *testing.T) {
	for targetShard := range 4 {
		runContended(t, func(v *contendedVolume) {
			target, far := txn.Name{Directory: v.directories[targetShard], Name: "target"}, v.newFarClient(300*time.Millisecond)
			source, _ := v.createFile(far, (targetShard+1)%4, "far")
			v.requireProgress(func(client *namespacetest.Client, worker, _ int) error {
				staged, _ := v.createFile(client, (targetShard+1+worker%3)%4, fmt.Sprint(worker))
				_, err := client.Coordinator.Rename(context.Background(), staged, target, 0)
				return err
			}, func(ctx context.Context) error {
				_, err := far.Coordinator.Rename(ctx, source, target, 0)
				return err
			})
		})
	}
}

// Each step of the far client takes longer than volume.RecoveryAge.
func TestFarLinkOutlastsRecoveryAndNearLinks(t *testing.T) {
	for fileShard := range 4 {
		runContended(t, func(v *contendedVolume) {
			far := v.newFarClient(1500 * time.Millisecond)
			_, file := v.createFile(far, fileShard, "file")
			link := func(ctx context.Context, client *namespacetest.Client, offset int, name string) error {
				_, err := client.Coordinator.Link(ctx, file, syscall.S_IFREG, txn.Name{Directory: v.directories[(fileShard+1+offset%3)%4], Name: name})
				return err
			}
			v.requireProgress(func(client *namespacetest.Client, worker, round int) error {
				return link(context.Background(), client, worker, fmt.Sprint(worker, "-", round))
			}, func(ctx context.Context) error { return link(ctx, far, 0, "far") })
		})
	}
}
