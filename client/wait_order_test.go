package client_test

import (
	"context"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/volume"
)

// These tests check "The order of waits" in docs/design/write-leases.md, in virtual time.

// The holder of a recalled pin calls CommitBuffered, so that must not wait for a call that needs a right.
func TestCommitBufferedWaitsForNoCallThatNeedsARight(t *testing.T) {
	for name, change := range map[string]func(context.Context, *testClient, client.Inode) error{
		"create": func(ctx context.Context, c *testClient, directory client.Inode) error {
			handle, _, err := c.Inodes().Create(ctx, directory, "new", os.O_WRONLY|os.O_EXCL, client.NewInode{Mode: 0o644})
			if err == nil {
				handle.Release()
			}
			return err
		},
		"chmod": func(ctx context.Context, c *testClient, directory client.Inode) error {
			_, err := c.Inodes().SetAttributes(ctx, directory, client.AttributeChange{Mode: new(uint32(0o700))})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
				owner, holder, ctx := connectClient(t, cluster, "europe"), connectClient(t, cluster, "west"), t.Context()
				require.NoError(t, owner.Mkdir(ctx, "directory", 0o755))
				// This reserves inode numbers, and takes no right to the directory.
				holder.save("file", nil)
				directory := holder.stat("directory").Inode
				cluster.Partition("europe")
				outcome := make(chan error, 1)
				go func() { outcome <- change(ctx, holder, directory) }()
				time.Sleep(200 * time.Millisecond)
				startTime := time.Now()
				require.NoError(t, holder.Inodes().CommitBuffered(ctx))
				require.Zero(t, time.Since(startTime), "CommitBuffered has waited for the call")
				require.Empty(t, outcome, "the call has needed no right")
				cluster.Heal("all")
				require.NoError(t, <-outcome)
			})
		})
	}
}

// A commit that the shard refuses for its expired lease takes another lease, to recall pins.
func TestRefusedCommitDelaysNoOtherWriter(t *testing.T) {
	for name, hasLaterWrite := range map[string]bool{"alone": false, "before a write under a later lease": true} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
				silent, appender := connectClient(t, cluster, "europe"), connectClient(t, cluster, "east")
				appender.save("file", []byte("old"))
				truncated, appended := silent.open("file", os.O_WRONLY|os.O_TRUNC), appender.open("file", os.O_WRONLY|os.O_APPEND)
				appendRecord := func() {
					writeAll(t, appended, []byte("record"))
					require.NoError(t, appended.Sync())
				}
				cluster.Partition(silent.host.Name)
				appendRecord()
				var calls sync.WaitGroup
				if hasLaterWrite {
					// The write is lost with the truncation, or refused after that loss.
					calls.Go(func() { _, _ = truncated.Write([]byte("later")) })
				}
				calls.Go(func() { assert.Equal(t, syscall.EIO, client.GetErrno(truncated.Sync())) })
				cluster.Heal("all")
				for endTime := time.Now().Add(3 * volume.LeaseTerm); time.Now().Before(endTime); {
					startTime := time.Now()
					appendRecord()
					require.Less(t, time.Since(startTime), time.Second)
				}
				calls.Wait()
			})
		})
	}
}
