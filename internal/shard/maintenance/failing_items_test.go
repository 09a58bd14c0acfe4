package maintenance_test

import (
	"context"
	"fmt"
	"log/slog"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/maintenance"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace/namespacetest"
	"github.com/kivane/kivo/internal/volume"
)

const unavailableShard volume.ShardID = 2

// partialOutage is a volume in which no command reaches unavailableShard.
type partialOutage struct{ *namespacetest.Volume }

func (shards partialOutage) Execute(ctx context.Context, id volume.ShardID, command *metapb.NamespaceCommand) (*metapb.NamespaceCommandResult, error) {
	if id == unavailableShard {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return shards.Volume.Execute(ctx, id, command)
}

func TestFailingItemsBlockNoLaterOnes(t *testing.T) {
	for _, queue := range []metapb.Queue{metapb.Queue_QUEUE_INTENTS, metapb.Queue_QUEUE_OUTCOMES} {
		t.Run(queue.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				// This exceeds one batch.
				const failingCount = 600
				v := namespacetest.NewVolume(t, 3)
				client := v.NewClient(0, 0)
				for number := range failingCount + 1 {
					shard := unavailableShard
					if number == failingCount {
						shard = 1
					}
					inode, _ := client.NewInode(t.Context(), shard)
					submitCreation(t, client, fmt.Sprint(number), inode, queue == metapb.Queue_QUEUE_OUTCOMES)
				}
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				// Only shard 0 is led, so the other shards do not resolve its items.
				maintenance.Run(ctx, maintenance.Config{ShardCount: 3, Shards: rootLeader{partialOutage{v}}, Logger: slog.New(slog.DiscardHandler)})
				require.EqualValues(t, failingCount, namespace.GetUsage(v.GetStore(0)).QueueLengths[queue])
			})
		})
	}
}

type rootLeader struct{ maintenance.Shards }

func (rootLeader) IsLeader(id volume.ShardID) bool { return id == 0 }

// submitCreation prepares the creation of a directory in both of its shards.
func submitCreation(t *testing.T, client *namespacetest.Client, name string, inode volume.InodeID, isResolved bool) {
	transaction := &metapb.Transaction{
		Id:       &metapb.TransactionID{Session: uint64(client.SessionID()), Number: uint64(inode)},
		Entries:  []*metapb.EntryStep{{Directory: root, Name: []byte(name), Inode: uint64(inode), Type: syscall.S_IFDIR}},
		NewInode: &metapb.Attributes{Inode: uint64(inode), Mode: syscall.S_IFDIR},
	}
	operations := []*metapb.NamespaceOperation{{Kind: &metapb.NamespaceOperation_Transaction{Transaction: transaction}}}
	if isResolved {
		operations = append(operations, &metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_Resolution{Resolution: &metapb.Resolution{Id: transaction.Id, IsCommitted: true}}})
	}
	for _, operation := range operations {
		for _, shard := range []volume.ShardID{0, inode.Shard()} {
			_, err := client.Execute(shard, operation)
			require.NoError(t, err)
		}
	}
}
