package client_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/testing/testcluster"
)

func TestRemovalOfALockedFileCommitsTheChangesOfOtherFiles(t *testing.T) {
	removals := map[string]func(holder, other *testClient) error{
		"unlink":      func(holder, _ *testClient) error { return holder.Remove(holder.t.Context(), "lock") },
		"rename":      func(holder, _ *testClient) error { return holder.Rename(holder.t.Context(), "lock", "old") },
		"replacement": func(holder, _ *testClient) error { return holder.Rename(holder.t.Context(), "spare", "lock") },
		"replacement under a name that was absent": func(holder, other *testClient) error {
			holder.requireAbsent("moved")
			require.NoError(other.t, other.Rename(other.t.Context(), "lock", "moved"))
			return holder.Rename(holder.t.Context(), "spare", "moved")
		},
		"replacement under a name that had another file": func(holder, other *testClient) error {
			holder.stat("unrelated")
			require.NoError(other.t, other.Rename(other.t.Context(), "lock", "unrelated"))
			return holder.Rename(holder.t.Context(), "spare", "unrelated")
		},
		"unlink under a name that was absent": func(holder, other *testClient) error {
			holder.requireAbsent("moved")
			require.NoError(other.t, other.Rename(other.t.Context(), "lock", "moved"))
			return holder.Remove(holder.t.Context(), "moved")
		},
	}
	for name, remove := range removals {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
				holder, other := connectClient(t, cluster, "west"), connectClient(t, cluster, "east")
				for _, file := range []string{"lock", "spare", "unrelated", "counter"} {
					other.save(file, nil)
				}
				holder.openLocked("lock")
				counter := holder.open("counter", os.O_RDWR)
				writeAll(t, counter, []byte("1"))
				require.True(t, holder.Inodes().HasBufferedData(counter.Handle().Inode()))
				require.NoError(t, remove(holder, other))
				require.False(t, holder.Inodes().HasBufferedData(counter.Handle().Inode()))
			})
		})
	}
}

// A mount makes these calls under the kernel's lock of all its renames, after it has looked both names up.
func TestClaimOfAClientWithALockReadsNoNameAgain(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		startBusySpool(t, cluster)
		claimer, producer := connectClient(t, cluster, "europe"), connectClient(t, cluster, "west")
		producer.save("lock", nil)
		claimer.openLocked("lock")
		// No consumer lists tmp, and its names are as transient as those of new.
		producer.save("spool/tmp/job", nil)
		source, target := claimer.stat("spool/tmp").Inode, claimer.stat("spool/cur").Inode
		claimer.stat("spool/tmp/job")
		claimer.requireAbsent("spool/cur/job")
		require.Equal(t, 1, claimer.countRequests(func() {
			require.NoError(t, claimer.Inodes().Rename(t.Context(), source, "job", target, "job", 0))
		}))
	})
}
