package client_test

import (
	"fmt"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/testing/testcluster/testclient"
	"github.com/kivane/kivo/internal/volume"
)

func requireUsedSize(t *testing.T, admin *client.Client, expected uint64) {
	t.Helper()
	time.Sleep(time.Second) // Virtual time, in which the nearest replicas apply the last change.
	usage, err := admin.Inodes().GetTenantUsage(t.Context(), resolveInode(t, admin, "blog"))
	require.NoError(t, err)
	require.Equal(t, expected, usage.UsedSize)
}

func TestOverwriteKeepsItsQuotaUntilRelease(t *testing.T) {
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		const limit = 4 << 20
		ctx, admin := t.Context(), connectAdmin(t, cluster)
		host := createTenant(t, cluster, admin, "blog", client.Quota{Size: limit})
		blog := testclient.ConnectWithOptions(t, testclient.GetOptions(cluster, host))
		require.NoError(t, blog.WriteFile(ctx, "dump", make([]byte, limit), 0o666))

		file, err := blog.OpenFile(ctx, "dump", os.O_WRONLY|os.O_TRUNC, 0)
		require.NoError(t, err)
		require.NoError(t, file.Sync())
		time.Sleep(time.Minute)
		assert.ErrorIs(t, admin.WriteFile(ctx, "blog/rival", []byte("a"), 0o666), syscall.EDQUOT)
		_, err = file.Write(make([]byte, limit-100))
		require.NoError(t, err)
		require.NoError(t, file.Sync())
		requireCleanFsck(t, cluster)
		require.NoError(t, file.Close())
		require.NoError(t, admin.WriteFile(ctx, "blog/rival", make([]byte, 100), 0o666), "the rest is free after the release")
		requireUsedSize(t, admin, limit)

		for range 5 {
			require.NoError(t, blog.WriteFile(ctx, "dump", make([]byte, 1000), 0o666))
		}
		requireUsedSize(t, admin, 1100)
		requireCleanFsck(t, cluster)
	})
}

func TestDescriptorHoldsOnlyItsOwnReservation(t *testing.T) {
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		const size = 2 << 20
		ctx, admin := t.Context(), connectAdmin(t, cluster)
		blog := testclient.ConnectWithOptions(t, testclient.GetOptions(cluster, createTenant(t, cluster, admin, "blog", client.Quota{Size: 4 * size})))
		requireSizeAfterTruncation := func(expected uint64) {
			t.Helper()
			require.NoError(t, blog.WriteFile(ctx, "log", nil, 0o666))
			requireUsedSize(t, admin, expected)
		}
		require.NoError(t, blog.WriteFile(ctx, "log", make([]byte, size), 0o666))
		handle, _, err := blog.Inodes().Open(ctx, resolveInode(t, blog, "log"), os.O_WRONLY)
		require.NoError(t, err)
		defer handle.Release()

		require.NoError(t, handle.Truncate(ctx, 0))
		require.NoError(t, handle.Sync(ctx))
		requireSizeAfterTruncation(size)
		for range 2 { // The first append ends the overwrite. The second has only its own reservation.
			require.NoError(t, handle.AdmitAppend(ctx, size))
			require.NoError(t, handle.Append(ctx, make([]byte, size)))
			require.NoError(t, handle.Sync(ctx))
			requireSizeAfterTruncation(0)
		}
		requireCleanFsck(t, cluster)
	})
}

func TestReservationEndsWithItsSession(t *testing.T) {
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		const limit = 4 << 20
		ctx, admin := t.Context(), connectAdmin(t, cluster)
		host := createTenant(t, cluster, admin, "blog", client.Quota{Size: limit})
		blog := testclient.ConnectWithOptions(t, testclient.GetOptions(cluster, host))
		require.NoError(t, blog.WriteFile(ctx, "dump", make([]byte, limit), 0o666))
		file, err := blog.OpenFile(ctx, "dump", os.O_WRONLY|os.O_TRUNC, 0)
		require.NoError(t, err)
		require.NoError(t, file.Sync())
		requireUsedSize(t, admin, limit)
		require.NoError(t, blog.Close(ctx))
		time.Sleep(2 * volume.SessionTerm)
		requireUsedSize(t, admin, 0)
		requireCleanFsck(t, cluster)
	})
}

func TestLargeAppendsOfManyClientsStopAtLimit(t *testing.T) {
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		const appendSize, fittingCount = 3 << 20, 2
		ctx, admin := t.Context(), connectAdmin(t, cluster)
		createTenant(t, cluster, admin, "blog", client.Quota{Size: fittingCount * appendSize})
		require.NoError(t, admin.WriteFile(ctx, "blog/log", nil, 0o666))
		var admitted []*client.Handle
		for _, region := range []string{"east", "west", "europe"} {
			connection := testclient.Connect(t, cluster, region)
			handle, _, err := connection.Inodes().Open(ctx, resolveInode(t, connection, "blog/log"), os.O_WRONLY)
			require.NoError(t, err)
			defer handle.Release()
			if err = handle.AdmitAppend(ctx, appendSize); len(admitted) == fittingCount {
				require.ErrorIs(t, err, syscall.EDQUOT)
			} else {
				require.NoError(t, err)
				admitted = append(admitted, handle)
			}
		}
		for _, handle := range admitted {
			require.NoError(t, handle.Append(ctx, make([]byte, appendSize)))
			require.NoError(t, handle.Sync(ctx))
		}
		requireUsedSize(t, admin, fittingCount*appendSize)
		requireCleanFsck(t, cluster)
	})
}

func TestSpaceOfAnotherShardIsUsableAtOnce(t *testing.T) {
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		const limit = 1 << 30
		ctx, admin := t.Context(), connectAdmin(t, cluster)
		blog := testclient.ConnectWithOptions(t, testclient.GetOptions(cluster, createTenant(t, cluster, admin, "blog", client.Quota{Size: limit})))
		var paths []string
		for index := range 2 {
			directory, _ := findDirectoryInShard(t, blog, func(shard volume.ShardID) bool { return int(shard) == index })
			paths = append(paths, directory+"/file")
			require.NoError(t, blog.WriteFile(ctx, paths[index], nil, 0o666))
		}
		require.NoError(t, blog.Truncate(ctx, paths[0], 1000))
		assert.ErrorIs(t, blog.Truncate(ctx, paths[1], limit), syscall.EDQUOT)
		require.NoError(t, blog.Truncate(ctx, paths[0], 0))
		require.NoError(t, blog.Truncate(ctx, paths[1], limit))
	})
}

func TestAppendPastSizeLimitFailsItsOwnCall(t *testing.T) {
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		ctx, writer, other := t.Context(), testclient.Connect(t, cluster, "east"), testclient.Connect(t, cluster, "west")
		for name, extend := range map[string]func(*client.File, string) error{
			"descriptor":   func(file *client.File, _ string) error { return file.Truncate(volume.MaxFileSize - 1) },
			"path":         func(_ *client.File, name string) error { return writer.Truncate(ctx, name, volume.MaxFileSize-1) },
			"other client": func(_ *client.File, name string) error { return other.Truncate(ctx, name, volume.MaxFileSize-1) },
		} {
			file, err := writer.OpenFile(ctx, name, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o666)
			require.NoError(t, err)
			_, err = file.Write([]byte("a"))
			require.NoError(t, err)
			require.NoError(t, extend(file, name))
			_, err = file.Write([]byte("ab"))
			assert.ErrorIs(t, err, syscall.EFBIG, name)
			_, err = file.Write([]byte("a"))
			assert.NoError(t, err, name)
			assert.NoError(t, file.Close(), name)
		}
	})
}

func TestReplacementGetsOnlyQuotaOfReplacedFile(t *testing.T) {
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		const limit = 4 << 20
		ctx, admin := t.Context(), connectAdmin(t, cluster)
		createTenant(t, cluster, admin, "blog", client.Quota{Size: limit})
		for _, path := range []string{"outside", "blog/inside", "blog/copy"} {
			require.NoError(t, admin.WriteFile(ctx, path, nil, 0o666))
		}
		require.NoError(t, admin.Truncate(ctx, "outside", limit))
		require.NoError(t, admin.Truncate(ctx, "blog/inside", limit))
		handle, _, err := admin.Inodes().Open(ctx, resolveInode(t, admin, "blog/copy"), os.O_WRONLY)
		require.NoError(t, err)
		defer handle.Release()
		assert.ErrorIs(t, handle.ExtendReplacement(ctx, limit, resolveInode(t, admin, "outside")), syscall.EDQUOT)
		assert.ErrorIs(t, handle.ExtendReplacement(ctx, 2*limit, resolveInode(t, admin, "blog/inside")), syscall.EDQUOT)
		assert.NoError(t, handle.ExtendReplacement(ctx, limit, resolveInode(t, admin, "blog/inside")))
	})
}

func TestConcurrentCreationsOfTenantKeepBothLimits(t *testing.T) {
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		ctx, admin := t.Context(), connectAdmin(t, cluster)
		var creators sync.WaitGroup
		expected := map[string]string{}
		for index := range 6 {
			name, path := fmt.Sprint("site-", index), fmt.Sprintf("/sites/%d/site-%d", index%2, index)
			expected[name] = path
			require.NoError(t, admin.MkdirAll(ctx, path, 0o777))
			for _, quota := range []client.Quota{{Size: 1 << 30}, {FileCount: 100}} {
				creators.Go(func() {
					_, err := admin.CreateTenant(ctx, name, path, quota)
					assert.NoError(t, err)
				})
			}
		}
		creators.Wait()
		tenants, err := admin.ListTenants(ctx)
		require.NoError(t, err)
		require.Len(t, tenants, len(expected))
		for _, tenant := range tenants {
			assert.Equal(t, client.Quota{Size: 1 << 30, FileCount: 100}, tenant.Quota)
			assert.Equal(t, expected[tenant.Name], tenant.Path)
		}
	})
}
