package client_test

import (
	"fmt"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/poll"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/testing/testcluster/testclient"
)

func TestRenamesDoNotWaitForTheScanOfANewTenant(t *testing.T) {
	testcluster.Run(t, testcluster.Options{ShardCount: 1}, func(t *testing.T, cluster *testcluster.Cluster) {
		const fileCount, batchSize = 60_000, 1000
		ctx, admin := t.Context(), connectAdmin(t, cluster)
		for _, path := range []string{"blog/tmp", "blog/archive", "shop"} {
			require.NoError(t, admin.MkdirAll(ctx, path, 0o777))
		}
		for start := 0; start < fileCount; start += batchSize {
			files := make([]client.NewFile, batchSize)
			for index := range files {
				files[index] = client.NewFile{Name: fmt.Sprint(start + index), Mode: 0o666}
			}
			for _, created := range admin.Inodes().CreateFiles(ctx, resolveInode(t, admin, "blog/archive"), files) {
				require.NoError(t, created.Err)
			}
		}
		// Directories are scanned in the order of their inode numbers, and a new session has the highest.
		writer := testclient.Connect(t, cluster, "west")
		require.NoError(t, writer.MkdirAll(ctx, "blog/new/2027/01", 0o777))
		require.NoError(t, writer.MkdirAll(ctx, "blog/old/2026", 0o777))
		for _, path := range []string{"blog/old/2026/moved", "blog/old/2026/linked", "shop/outside"} {
			require.NoError(t, writer.WriteFile(ctx, path, nil, 0o666))
		}
		countLabels := func() (count uint64) {
			tenants, err := admin.ListTenants(ctx)
			require.NoError(t, err)
			for _, tenant := range tenants {
				count += tenant.UsedFileCount
			}
			return count
		}

		var creation sync.WaitGroup
		creation.Go(func() {
			_, err := admin.CreateTenant(ctx, "blog", "blog", client.Quota{})
			assert.NoError(t, err)
		})
		poll.Cluster.WaitUntil(t, "the scan has begun", func() bool { return countLabels() > 1000 })
		require.NoError(t, writer.WriteFile(ctx, "blog/tmp/upload", nil, 0o666))
		var calls sync.WaitGroup
		calls.Go(func() { assert.NoError(t, writer.Rename(ctx, "blog/tmp/upload", "blog/new/2027/01/upload")) })
		calls.Go(func() { assert.NoError(t, writer.Rename(ctx, "blog/old/2026/moved", "blog/tmp/moved")) })
		calls.Go(func() { assert.NoError(t, writer.Link(ctx, "blog/old/2026/linked", "blog/tmp/linked")) })
		calls.Go(func() { assert.ErrorIs(t, writer.Rename(ctx, "shop/outside", "blog/tmp/outside"), syscall.EXDEV) })
		calls.Wait()
		assert.Less(t, countLabels(), uint64(fileCount), "the calls have waited for the scan")
		creation.Wait()
		require.EqualValues(t, fileCount+11, countLabels())
		requireCleanFsck(t, cluster)
	})
}
