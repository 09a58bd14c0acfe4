package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/chunk/chunkclient"
	"github.com/kivane/kivo/internal/cluster/pki"
	"github.com/kivane/kivo/internal/node/fsck"
	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/testing/testcluster/testclient"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

func connectAdmin(t *testing.T, cluster *testcluster.Cluster) *client.Client {
	options := testclient.GetOptions(cluster, cluster.Admin())
	options.Region = "east"
	return testclient.ConnectWithOptions(t, options)
}

// createTenant makes the directory name a tenant of that name, and returns a host in west with its certificate.
func createTenant(t *testing.T, cluster *testcluster.Cluster, admin *client.Client, name string, quota client.Quota) *testcluster.Client {
	t.Helper()
	require.NoError(t, admin.MkdirAll(t.Context(), name, 0o777))
	tenant, err := admin.CreateTenant(t.Context(), name, name, quota)
	require.NoError(t, err)
	return cluster.NewClientWithIdentity("west", pki.Identity{Role: pki.RoleClient, Name: name, Tenant: volume.TenantID(tenant.ID)})
}

func requireCleanFsck(t *testing.T, cluster *testcluster.Cluster) {
	t.Helper()
	report, err := fsck.CheckCluster(t.Context(), cluster.Admin().Endpoint, "", false)
	require.NoError(t, err)
	require.Empty(t, report.Problems)
}

// findDirectoryInShard returns a subdirectory of blog whose shard isSelected accepts. Names like years spread over the shards.
func findDirectoryInShard(t *testing.T, connection *client.Client, isSelected func(volume.ShardID) bool) (string, client.Inode) {
	t.Helper()
	for year := 2000; ; year++ {
		path := fmt.Sprint("blog/", year)
		require.NoError(t, connection.MkdirAll(t.Context(), path, 0o777))
		if inode := resolveInode(t, connection, path); isSelected(volume.InodeID(inode).Shard()) {
			return path, inode
		}
	}
}

func TestTenantCertificateUsesItsTreeAsRoot(t *testing.T) {
	testcluster.Run(t, testcluster.Options{NodesPerRegion: 2}, func(t *testing.T, cluster *testcluster.Cluster) {
		ctx, admin, content := t.Context(), connectAdmin(t, cluster), bytes.Repeat([]byte("a"), 100<<10)
		require.NoError(t, admin.MkdirAll(ctx, "blog/2001/01", 0o777))
		require.NoError(t, admin.WriteFile(ctx, "blog/2001/01/old", content, 0o666))
		_, err := admin.CreateSnapshot(ctx, "before")
		require.NoError(t, err)
		host := createTenant(t, cluster, admin, "blog", client.Quota{})
		blog := testclient.ConnectWithOptions(t, testclient.GetOptions(cluster, host))

		for year := 2002; year < 2008; year++ {
			directory := fmt.Sprint("/", year)
			require.NoError(t, blog.Mkdir(ctx, directory, 0o777))
			require.NoError(t, blog.Link(ctx, "2001/01/old", directory+"/link"))
			require.NoError(t, blog.WriteFile(ctx, directory+"/new", content, 0o666))
			require.NoError(t, blog.Rename(ctx, "2001/01", directory+"/01"))
			require.NoError(t, blog.Rename(ctx, directory+"/01", "2001/01"))
		}
		_, err = admin.CreateSnapshot(ctx, "after")
		require.NoError(t, err)
		cluster.Kill("east")
		for _, path := range []string{"/../2001/01/old", "2007/new"} {
			actual, err := blog.ReadFile(ctx, path)
			require.NoError(t, err)
			assert.Equal(t, content, actual)
		}
		snapshots, err := blog.ListSnapshots(ctx)
		require.NoError(t, err)
		require.Len(t, snapshots, 1)
		saved, _, err := snapshots[0].Resolve(ctx, "/2005/new")
		require.NoError(t, err)
		actual := make([]byte, len(content))
		_, err = snapshots[0].OpenFile(&saved.Description).ReadAt(ctx, actual, 0)
		require.NoError(t, err)
		assert.Equal(t, content, actual)
		usage, err := blog.Inodes().GetTenantUsage(ctx, blog.Inodes().GetRoot())
		require.NoError(t, err)
		assert.Equal(t, &client.TenantUsage{UsedSize: 7 * uint64(len(content)), UsedFileCount: 16}, usage)
		cluster.Start("east")
		cluster.WaitUntilHealthy()
		requireCleanFsck(t, cluster)
	})
}

func TestTenantBoundaryHoldsUntilDeletion(t *testing.T) {
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		ctx, admin := t.Context(), connectAdmin(t, cluster)
		host := createTenant(t, cluster, admin, "blog", client.Quota{})
		createTenant(t, cluster, admin, "shop", client.Quota{})
		blog := testclient.ConnectForFaults(t, testclient.GetOptions(cluster, host))
		require.NoError(t, admin.WriteFile(ctx, "outside", nil, 0o666))
		for shard := range volume.ShardID(2) {
			directory, _ := findDirectoryInShard(t, admin, func(other volume.ShardID) bool { return other == shard })
			require.NoError(t, admin.WriteFile(ctx, directory+"/file", nil, 0o666))
			for _, target := range []string{"shop/file", "file"} {
				assert.ErrorIs(t, admin.Rename(ctx, directory+"/file", target), syscall.EXDEV)
				assert.ErrorIs(t, admin.Link(ctx, directory+"/file", target), syscall.EXDEV)
				assert.ErrorIs(t, admin.Rename(ctx, directory, target), syscall.EXDEV)
			}
			assert.ErrorIs(t, admin.Link(ctx, "outside", directory+"/link"), syscall.EXDEV)
			assert.ErrorIs(t, admin.Rename(ctx, "shop", directory+"/shop"), syscall.EXDEV)
		}
		assert.ErrorIs(t, admin.Remove(ctx, "shop"), syscall.EBUSY)
		require.NoError(t, admin.Mkdir(ctx, "sites", 0o777))
		require.NoError(t, admin.Rename(ctx, "shop", "sites/shop"))

		for path, message := range map[string]string{
			"sites": `"/sites/shop" belongs to tenant "shop"`, "blog/2000": `belongs to tenant "blog"`, "blog": "already the root", "/": "root of the volume",
			"outside": "not a directory", "missing": "no such file",
		} {
			_, err := admin.CreateTenant(ctx, "other", path, client.Quota{})
			assert.ErrorContains(t, err, message)
		}
		require.NoError(t, admin.Rename(ctx, "outside", "sites/outside"), "a failed creation leaves no boundary")
		tenants, err := admin.ListTenants(ctx)
		require.NoError(t, err)
		require.Len(t, tenants, 2)
		assert.Equal(t, "/sites/shop", tenants[1].Path)

		require.NoError(t, admin.DeleteTenant(ctx, tenants[0]))
		assert.Error(t, blog.Mkdir(ctx, "late", 0o777))
		require.NoError(t, admin.Rename(ctx, "blog/2000", "sites/2000"))
		_, err = admin.CreateTenant(ctx, "blog", "blog", client.Quota{})
		require.NoError(t, err)
		_, err = client.Connect(ctx, testclient.GetOptions(cluster, host))
		assert.ErrorContains(t, err, `the tenant of certificate "blog" does not exist`)
		requireCleanFsck(t, cluster)
	})
}

func newRawTransaction(transaction *metapb.Transaction) *metapb.Operation {
	return metapb.NewOperation(&metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_Transaction{Transaction: transaction}})
}

func TestTenantCertificateReachesNoForeignInode(t *testing.T) {
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		ctx, admin := t.Context(), connectAdmin(t, cluster)
		host := createTenant(t, cluster, admin, "blog", client.Quota{})
		shopHost := createTenant(t, cluster, admin, "shop", client.Quota{})
		require.NoError(t, admin.WriteFile(ctx, "shop/secret", bytes.Repeat([]byte("s"), 100<<10), 0o666))
		shop, secret := resolveInode(t, admin, "shop"), resolveInode(t, admin, "shop/secret")
		_, near := findDirectoryInShard(t, admin, func(shard volume.ShardID) bool { return shard == volume.InodeID(secret).Shard() })
		farPath, far := findDirectoryInShard(t, admin, func(shard volume.ShardID) bool { return shard != volume.InodeID(secret).Shard() })
		_, err := admin.CreateSnapshot(ctx, "all")
		require.NoError(t, err)
		raw := openRawStream(t, host)
		newNumber := func(directory client.Inode) uint64 {
			return uint64(volume.NewInodeID(volume.InodeID(directory).Shard(), raw.opened.InodeRange, uint32(raw.sequence)))
		}

		for _, request := range []*metapb.Request{
			{Kind: &metapb.Request_Lookup{Lookup: &metapb.Lookup{Directory: uint64(shop), Name: []byte("secret")}}},
			{Kind: &metapb.Request_GetInode{GetInode: &metapb.GetInode{Inode: uint64(secret), IsWatch: true}}},
			{Kind: &metapb.Request_ReadDirectory{ReadDirectory: &metapb.ReadDirectory{Directory: uint64(shop)}}},
			{Kind: &metapb.Request_GetExtents{GetExtents: &metapb.GetExtents{Inode: uint64(secret)}}},
			{Kind: &metapb.Request_AcquireWriteLease{AcquireWriteLease: &metapb.AcquireWriteLease{Inode: uint64(secret)}}},
			{Kind: &metapb.Request_Operation{Operation: newRawLock(secret, metapb.LockMode_LOCK_MODE_EXCLUSIVE)}},
			{Kind: &metapb.Request_Operation{Operation: newRawWrite(&metapb.Write{Inode: uint64(secret), TruncateSize: new(uint64(0))})}},
		} {
			response := raw.call(secret, request)
			assert.Equal(t, uint32(syscall.ESTALE), response.Errno, "%v", request)
			assert.Empty(t, response.Inodes)
			assert.Empty(t, response.Names)
		}
		create := &metapb.Create{Directory: uint64(near), Name: []byte("new")}
		assert.Equal(t, metapb.Status_STATUS_INVALID, raw.execute(near, newRawWrite(&metapb.Write{Inode: uint64(secret) + 1, Create: create})).Status)
		require.NoError(t, raw.execute(near, newRawWrite(&metapb.Write{Inode: newNumber(near), Create: create})).Result.Namespace.GetError())

		// The client prepares a link in its own directory's shard, and commits it without the vote of the file's shard.
		id := &metapb.TransactionID{Session: raw.opened.Token.Session, Number: 1}
		link := &metapb.EntryStep{Directory: uint64(far), Name: []byte("link"), Inode: uint64(secret), Type: syscall.S_IFREG}
		label := uint64(host.Credentials.Identity().Tenant)
		prepared := raw.execute(far, newRawTransaction(&metapb.Transaction{Id: id, Entries: []*metapb.EntryStep{link}, Tenant: label}))
		assert.Equal(t, syscall.ENOENT, prepared.Result.Namespace.GetError())
		resolution := &metapb.NamespaceOperation_Resolution{Resolution: &metapb.Resolution{Id: id, IsCommitted: true}}
		raw.execute(far, metapb.NewOperation(&metapb.NamespaceOperation{Kind: resolution}))
		entries, err := admin.ReadDir(ctx, farPath)
		require.NoError(t, err)
		assert.Empty(t, entries)

		// The client asks the shard of a new directory for another tenant's label.
		id.Number++
		template := &metapb.Attributes{Inode: newNumber(near), Mode: syscall.S_IFDIR}
		step := &metapb.EntryStep{Directory: uint64(far), Name: []byte("directory"), Inode: template.Inode, Type: syscall.S_IFDIR}
		mkdir := &metapb.Transaction{Id: id, Entries: []*metapb.EntryStep{step}, NewInode: template, Tenant: uint64(shopHost.Credentials.Identity().Tenant)}
		assert.Equal(t, syscall.EXDEV, raw.execute(near, newRawTransaction(mkdir)).Result.Namespace.GetError())

		connection := dialNode(t, host, 1)
		described, err := metapb.NewBulkReadClient(connection).DescribeEntries(ctx,
			&metapb.DescribeRequest{Directory: uint64(shop), Names: [][]byte{[]byte("secret"), []byte("absent")}})
		require.NoError(t, err)
		assert.Zero(t, described.Descriptions[0].SizeVT()+described.Descriptions[1].SizeVT())
		list, err := controlpb.NewSnapshotsClient(connection).ListSnapshots(ctx, &controlpb.ListSnapshotsRequest{})
		require.NoError(t, err)
		snapshot, reads := list.Snapshots[0].Id, metapb.NewSnapshotReadClient(connection)
		listing, err := reads.ListDirectory(ctx, &metapb.SnapshotListRequest{Snapshot: snapshot, Directory: uint64(shop)})
		require.NoError(t, err)
		assert.Empty(t, listing.Entries)
		found, err := reads.LookupNames(ctx, &metapb.SnapshotLookupRequest{Snapshot: snapshot, Directory: uint64(shop), Names: [][]byte{[]byte("secret")}})
		require.NoError(t, err)
		assert.Empty(t, found.Entries)
		extents, err := reads.GetExtents(ctx, &metapb.SnapshotExtentsRequest{Snapshot: snapshot, Inode: uint64(secret)})
		require.NoError(t, err)
		assert.Empty(t, extents.Extents)
		described, err = reads.DescribeInodes(ctx, &metapb.SnapshotInodesRequest{Snapshot: snapshot, Inodes: []uint64{uint64(secret)}})
		require.NoError(t, err)
		assert.Nil(t, described.Descriptions[0].Attributes)
		_, err = metapb.NewOwnershipClient(connection).GetOwner(ctx, &metapb.GetOwnerRequest{Inode: uint64(secret)})
		assert.Equal(t, codes.PermissionDenied, status.Code(err))

		// The reference has the other tenant's valid ticket.
		request := &metapb.Request{Kind: &metapb.Request_GetInode{GetInode: &metapb.GetInode{Inode: uint64(secret)}}}
		reference := openRawStream(t, shopHost).call(secret, request).Inodes[0].Extents[0].Chunk
		for caller, expected := range map[*testcluster.Client]error{shopHost: nil, host: chunkclient.ErrUnauthorized} {
			getMap := cluster.Node("west-node-0").ClusterMap.Get
			pool := transport.NewPool(caller.Endpoint, getMap)
			chunks := chunkclient.New(chunkclient.Config{Region: 1, ClusterMap: getMap, Pool: pool, Logger: cluster.Logger})
			_, err := chunks.Read(ctx, reference, 0, 1)
			assert.ErrorIs(t, err, expected)
			chunks.Close()
			pool.Close()
		}
		requireCleanFsck(t, cluster)
	})
}

func TestTenantCreationLabelsTreeInUseThroughLeaderLoss(t *testing.T) {
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		const directoryCount, moverCount = 6, 3
		ctx := t.Context()
		options := testclient.GetOptions(cluster, cluster.Admin())
		options.Region = "west"
		admin := testclient.ConnectWithOptions(t, options)
		getDirectory := func(index int) string { return fmt.Sprintf("site/%d/%02d/%02d", 2000+index, index, index) }
		for index := range directoryCount {
			require.NoError(t, admin.MkdirAll(ctx, getDirectory(index), 0o777))
		}
		moveCtx, stopMoves := context.WithCancel(ctx)
		var movers sync.WaitGroup
		for mover := range moverCount {
			connection, random := testclient.Connect(t, cluster, "europe"), rand.New(rand.NewPCG(uint64(mover), 0))
			position, name := mover, fmt.Sprint("/moved-", mover)
			require.NoError(t, connection.MkdirAll(ctx, getDirectory(position)+name+"/2020", 0o777))
			movers.Go(func() {
				for step := 0; moveCtx.Err() == nil; step++ {
					next := (position + 1 + random.IntN(directoryCount-1)) % directoryCount
					assert.NoError(t, connection.Rename(ctx, getDirectory(position)+name, getDirectory(next)+name))
					position = next
					directory := fmt.Sprint(getDirectory(position), name, "/2020/", 10+step)
					assert.NoError(t, connection.Mkdir(ctx, directory, 0o777))
					assert.NoError(t, connection.WriteFile(ctx, directory+"/file", []byte("content"), 0o666))
				}
			})
		}
		movers.Go(func() {
			for ; moveCtx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				if tenants, _ := admin.ListTenants(moveCtx); len(tenants) > 0 && tenants[0].UsedFileCount > 1 {
					cluster.Kill("east")
					return
				}
			}
		})
		_, err := admin.CreateTenant(ctx, "site", "site", client.Quota{})
		stopMoves()
		movers.Wait()
		require.NoError(t, err)
		require.Nil(t, cluster.Node("east-node-0"))
		cluster.Start("east")
		cluster.WaitUntilHealthy()

		var expected client.TenantUsage
		require.NoError(t, fs.WalkDir(admin.FS(ctx), "site", func(_ string, entry fs.DirEntry, err error) error {
			if expected.UsedFileCount++; err == nil && !entry.IsDir() {
				expected.UsedSize += uint64(len("content"))
			}
			return err
		}))
		usage, err := admin.Inodes().GetTenantUsage(ctx, resolveInode(t, admin, "site"))
		require.NoError(t, err)
		assert.Equal(t, &expected, usage)
		requireCleanFsck(t, cluster)
	})
}

// writeUntilFull appends blocks to a new file until a write fails with EDQUOT, and checks that the file has every accepted byte.
func writeUntilFull(t *testing.T, connection *client.Client, path string, blockSize int) (writtenSize int64) {
	file, err := connection.OpenFile(t.Context(), path, os.O_WRONLY|os.O_CREATE, 0o666)
	if !assert.NoError(t, err) {
		return 0
	}
	for block := make([]byte, blockSize); err == nil; {
		var count int
		count, err = file.Write(block)
		writtenSize += int64(count)
	}
	assert.ErrorIs(t, err, syscall.EDQUOT)
	assert.NoError(t, file.Close())
	info, err := connection.Stat(t.Context(), path)
	if assert.NoError(t, err) {
		assert.Equal(t, writtenSize, info.Size())
	}
	return writtenSize
}

func TestQuotaFailsWritesAndLosesNone(t *testing.T) {
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		const limit, blockSize, allowance = 8 << 20, 64 << 10, 1 << 20
		ctx, admin := t.Context(), connectAdmin(t, cluster)
		host := createTenant(t, cluster, admin, "blog", client.Quota{Size: limit})
		blog := testclient.ConnectWithOptions(t, testclient.GetOptions(cluster, host))
		assert.EqualValues(t, limit, writeUntilFull(t, blog, "alone", blockSize), "one writer gets exactly the quota")

		file, err := blog.OpenFile(ctx, "alone", os.O_WRONLY, 0)
		require.NoError(t, err)
		_, err = file.WriteAt(make([]byte, blockSize), 0)
		require.NoError(t, err, "an overwrite needs no quota")
		assert.ErrorIs(t, file.Truncate(limit+1), syscall.EDQUOT)
		_, err = file.WriteAt([]byte("a"), 1<<40)
		assert.ErrorIs(t, err, syscall.EDQUOT)
		require.NoError(t, file.Truncate(0))
		require.NoError(t, file.Close())

		cluster.Kill("east")
		var writers sync.WaitGroup
		sizes := make([]int64, 3)
		for index := range sizes {
			writer := testclient.Connect(t, cluster, []string{"west", "europe"}[index%2])
			directory, _ := findDirectoryInShard(t, writer, func(shard volume.ShardID) bool { return int(shard) == index })
			writers.Go(func() { sizes[index] = writeUntilFull(t, writer, directory+"/file", blockSize) })
		}
		writers.Wait()
		total := sizes[0] + sizes[1] + sizes[2]
		assert.Greater(t, total, int64(limit-limit/16))
		assert.LessOrEqual(t, total, int64(limit+len(sizes)*allowance))

		tenant, err := admin.FindTenant(ctx, "blog")
		require.NoError(t, err)
		tenant, err = admin.SetQuota(ctx, tenant, client.Quota{Size: uint64(total) + allowance})
		require.NoError(t, err)
		assert.EqualValues(t, total, tenant.UsedSize)
		assert.EqualValues(t, allowance, writeUntilFull(t, blog, "raised", blockSize))
		cluster.Start("east")
		cluster.WaitUntilHealthy()
		requireCleanFsck(t, cluster)
	})
}

func TestQuotaRefusesNoBufferedWrite(t *testing.T) {
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		const offset = 1 << 40
		ctx, admin := t.Context(), connectAdmin(t, cluster)
		blog := testclient.ConnectWithOptions(t, testclient.GetOptions(cluster, createTenant(t, cluster, admin, "blog", client.Quota{})))
		tenant, err := admin.FindTenant(ctx, "blog")
		require.NoError(t, err)
		file, err := blog.OpenFile(ctx, "file", os.O_WRONLY|os.O_CREATE, 0o666)
		require.NoError(t, err)
		require.NoError(t, file.Sync())
		_, err = file.WriteAt([]byte("a"), offset)
		require.NoError(t, err)
		_, err = admin.SetQuota(ctx, tenant, client.Quota{Size: 1 << 20})
		require.NoError(t, err)
		require.NoError(t, file.Close())
		info, err := admin.Stat(ctx, "blog/file")
		require.NoError(t, err)
		assert.EqualValues(t, offset+1, info.Size())
	})
}

func TestQuotaReachesOpenFile(t *testing.T) {
	for name, previous := range map[string]client.Quota{"set": {}, "lowered": {Size: 100 << 30}} {
		t.Run(name, func(t *testing.T) {
			testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
				const limit = 1 << 20
				ctx, admin := t.Context(), connectAdmin(t, cluster)
				blog := testclient.ConnectWithOptions(t, testclient.GetOptions(cluster, createTenant(t, cluster, admin, "blog", previous)))
				tenant, err := admin.FindTenant(ctx, "blog")
				require.NoError(t, err)
				file, err := blog.OpenFile(ctx, "file", os.O_WRONLY|os.O_CREATE, 0o666)
				require.NoError(t, err)
				_, err = file.WriteAt([]byte("a"), 0)
				require.NoError(t, err)
				require.NoError(t, file.Sync())
				_, err = admin.SetQuota(ctx, tenant, client.Quota{Size: limit})
				require.NoError(t, err)
				time.Sleep(200 * time.Millisecond) // Virtual time, in which every region applies the limit.
				_, err = file.WriteAt([]byte("a"), limit)
				assert.ErrorIs(t, err, syscall.EDQUOT)
				_, err = file.WriteAt([]byte("a"), limit-1)
				require.NoError(t, err)
				require.NoError(t, file.Close())
				info, err := admin.Stat(ctx, "blog/file")
				require.NoError(t, err)
				assert.EqualValues(t, limit, info.Size())
			})
		})
	}
}

func TestQuotaLimitsFilesUntilTheyAreCollected(t *testing.T) {
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		const limit = 20
		ctx, admin := t.Context(), connectAdmin(t, cluster)
		createTenant(t, cluster, admin, "blog", client.Quota{FileCount: limit})
		for index := range limit - 1 {
			if path := fmt.Sprint("blog/", 2000+index); index%2 == 0 {
				require.NoError(t, admin.WriteFile(ctx, path, nil, 0o666))
			} else {
				require.NoError(t, admin.Mkdir(ctx, path, 0o777))
			}
		}
		time.Sleep(time.Second) // The shards learn that the others have used their shares.
		assert.ErrorIs(t, admin.WriteFile(ctx, "blog/file", nil, 0o666), syscall.EDQUOT)
		assert.ErrorIs(t, admin.Mkdir(ctx, "blog/2030", 0o777), syscall.EDQUOT)
		assert.ErrorIs(t, admin.Symlink(ctx, "target", "blog/link"), syscall.EDQUOT)
		require.NoError(t, admin.WriteFile(ctx, "blog/2000", []byte("content"), 0o666))
		require.NoError(t, admin.Rename(ctx, "blog/2000", "blog/2001/moved"))
		require.NoError(t, admin.Remove(ctx, "blog/2003"))
		err := error(syscall.EDQUOT)
		for deadline := time.Now().Add(time.Minute); errors.Is(err, syscall.EDQUOT) && time.Now().Before(deadline); time.Sleep(time.Second) {
			err = admin.WriteFile(ctx, "blog/file", nil, 0o666)
		}
		require.NoError(t, err)
	})
}

func TestConcurrentCreatesStopNearFileLimit(t *testing.T) {
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		const limit = 1500
		ctx, admin := t.Context(), connectAdmin(t, cluster)
		createTenant(t, cluster, admin, "blog", client.Quota{FileCount: limit})
		require.NoError(t, admin.Mkdir(ctx, "blog/uploads", 0o777))
		time.Sleep(time.Second) // The creator's region takes the directory, so that it can accept creates.
		var creators sync.WaitGroup
		for index := range 2 * limit {
			creators.Go(func() {
				if err := admin.WriteFile(ctx, fmt.Sprint("blog/uploads/", index), nil, 0o666); err != nil {
					assert.ErrorIs(t, err, syscall.EDQUOT)
				}
			})
		}
		creators.Wait()
		usage, err := admin.Inodes().GetTenantUsage(ctx, resolveInode(t, admin, "blog"))
		require.NoError(t, err)
		assert.InDelta(t, limit, usage.UsedFileCount, limit/10, "a share may shrink while accepted creates are in flight")
	})
}

func TestQuotaAddsNoTripToSave(t *testing.T) {
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		ctx, admin := t.Context(), connectAdmin(t, cluster)
		createTenant(t, cluster, admin, "limited", client.Quota{Size: 1 << 30, FileCount: 1 << 20})
		require.NoError(t, admin.Mkdir(ctx, "plain", 0o777))
		durations := map[string]time.Duration{}
		for index := range 20 {
			for _, directory := range []string{"plain", "limited"} {
				start := time.Now()
				require.NoError(t, admin.WriteFile(ctx, fmt.Sprint(directory, "/", index%10), make([]byte, 150<<10), 0o666))
				durations[directory] += time.Since(start)
			}
		}
		assert.InEpsilon(t, durations["plain"], durations["limited"], 0.05)
	})
}

func TestClientThatIgnoresItsAllowanceWaitsAtOverdraftLimit(t *testing.T) {
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		const limit, maxOverdraft = 1 << 20, 4 << 30
		ctx, admin := t.Context(), connectAdmin(t, cluster)
		host := createTenant(t, cluster, admin, "blog", client.Quota{Size: limit})
		require.NoError(t, admin.WriteFile(ctx, "blog/file", nil, 0o666))
		raw, file := openRawStream(t, host), resolveInode(t, admin, "blog/file")
		grow := func(size uint64) error {
			write := &metapb.Write{Inode: uint64(file), TruncateSize: &size, Fence: &metapb.WriteFence{Token: 1 << 60, IsBuffered: true}}
			return raw.execute(file, newRawWrite(write)).Result.Namespace.GetError()
		}
		require.NoError(t, grow(maxOverdraft))
		result := make(chan error, 1)
		go func() { result <- grow(maxOverdraft + limit + 1) }()
		time.Sleep(volume.SessionTerm / 2) // Virtual time, in which the shares are divided again.
		require.Empty(t, result)
		usage, err := admin.Inodes().GetTenantUsage(ctx, file)
		require.NoError(t, err)
		assert.EqualValues(t, maxOverdraft, usage.UsedSize)

		tenant, err := admin.FindTenant(ctx, "blog")
		require.NoError(t, err)
		_, err = admin.SetQuota(ctx, tenant, client.Quota{Size: 2 * maxOverdraft})
		require.NoError(t, err)
		assert.NoError(t, <-result, "the write is delayed and not lost")
	})
}

func TestRollbackOfTruncationCannotExceedQuota(t *testing.T) {
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		const limit, chunkSize = 1 << 30, 100 << 10
		ctx, admin := t.Context(), connectAdmin(t, cluster)
		host := createTenant(t, cluster, admin, "blog", client.Quota{Size: limit})
		require.NoError(t, admin.WriteFile(ctx, "blog/first", nil, 0o666))
		require.NoError(t, admin.WriteFile(ctx, "blog/second", nil, 0o666))
		raw, first, second := openRawStream(t, host), resolveInode(t, admin, "blog/first"), resolveInode(t, admin, "blog/second")
		execute := func(write *metapb.Write) error {
			return raw.execute(client.Inode(write.Inode), newRawWrite(write)).Result.Namespace.GetError()
		}
		require.NoError(t, execute(&metapb.Write{Inode: uint64(first), TruncateSize: new(uint64(limit))}))
		chunk := &metapb.ChunkReference{Session: raw.opened.Token.Session, Counter: 1, Size: chunkSize, Inode: uint64(first)}
		require.NoError(t, execute(&metapb.Write{
			Inode: uint64(first), TruncateSize: new(uint64(0)),
			Extents: []*metapb.Extent{{Length: chunkSize, Chunk: chunk}}, UnconfirmedChunks: []*metapb.ChunkReference{chunk},
		}))
		assert.Equal(t, syscall.EDQUOT, execute(&metapb.Write{Inode: uint64(second), TruncateSize: new(uint64(limit - chunkSize))}))
		requireCleanFsck(t, cluster)
	})
}

func TestFirstLimitIsExceededByAtMostOneAllowance(t *testing.T) {
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		const allowance, stride = 128 << 20, 16 << 20
		ctx, admin := t.Context(), connectAdmin(t, cluster)
		blog := testclient.ConnectWithOptions(t, testclient.GetOptions(cluster, createTenant(t, cluster, admin, "blog", client.Quota{})))
		file, err := blog.OpenFile(ctx, "file", os.O_WRONLY|os.O_CREATE, 0o666)
		require.NoError(t, err)
		require.NoError(t, file.Sync())
		inode := resolveInode(t, admin, "blog/file")
		for size := int64(stride); size <= 4*allowance; size += stride {
			_, err = file.WriteAt([]byte("a"), size-1)
			require.NoError(t, err)
		}
		usage, err := admin.Inodes().GetTenantUsage(ctx, inode)
		require.NoError(t, err)
		assert.GreaterOrEqual(t, usage.UsedSize, uint64(3*allowance), "a limit that is set now meets at most one allowance of buffered growth")
		require.NoError(t, file.Close())
	})
}
