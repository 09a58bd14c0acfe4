package client_test

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/node/fsck"
	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/tools/linkrepair"
	"github.com/kivane/kivo/internal/volume"
)

// faultyTenant commits parts of transactions with the certificate of the tenant blog.
type faultyTenant struct {
	*rawStream
	cluster *testcluster.Cluster
	admin   *client.Client
	control controlpb.ControlClient
	label   uint64
}

func runWithFaultyTenant(t *testing.T, test func(t *testing.T, faulty *faultyTenant)) {
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		admin := connectAdmin(t, cluster)
		host := createTenant(t, cluster, admin, "blog", client.Quota{})
		createTenant(t, cluster, admin, "shop", client.Quota{})
		require.NoError(t, admin.WriteFile(t.Context(), "shop/order", []byte("order"), 0o666))
		control := controlpb.NewControlClient(dialNode(t, host, 1))
		test(t, &faultyTenant{openRawStream(t, host), cluster, admin, control, uint64(host.Credentials.Identity().Tenant)})
	})
}

// commitPart returns the error of the prepare in the shard of inode, and commits there regardless.
func (faulty *faultyTenant) commitPart(inode uint64, template *metapb.Attributes, steps ...*metapb.EntryStep) error {
	_, err := faulty.control.RenewSession(faulty.t.Context(), &controlpb.RenewSessionRequest{
		Token: faulty.opened.Token, Build: &controlpb.ClientBuild{SupportedVersion: uint32(volume.LatestClusterVersion)},
	})
	require.NoError(faulty.t, err)
	id := &metapb.TransactionID{Session: faulty.opened.Token.Session, Number: faulty.sequence + 1}
	transaction := &metapb.Transaction{Id: id, Entries: steps, NewInode: template, Tenant: faulty.label}
	prepared := faulty.execute(client.Inode(inode), newRawTransaction(transaction))
	resolution := &metapb.NamespaceOperation_Resolution{Resolution: &metapb.Resolution{Id: id, IsCommitted: true}}
	faulty.execute(client.Inode(inode), metapb.NewOperation(&metapb.NamespaceOperation{Kind: resolution}))
	return prepared.Result.Namespace.GetError()
}

func (faulty *faultyTenant) newInodeNumber(shard volume.ShardID) uint64 {
	return uint64(volume.NewInodeID(shard, faulty.opened.InodeRange, uint32(faulty.sequence+1)))
}

// makeDirectoryOutside returns a subdirectory of blog that is in none of the shards of inodes.
func (faulty *faultyTenant) makeDirectoryOutside(inodes ...uint64) (string, uint64) {
	path, directory := findDirectoryInShard(faulty.t, faulty.admin, func(shard volume.ShardID) bool {
		for _, inode := range inodes {
			if volume.InodeID(inode).Shard() == shard {
				return false
			}
		}
		return true
	})
	return path, uint64(directory)
}

// requireRepair checks that fsck finds damage, that a repair leaves none, and returns the paths that blog has then.
func (faulty *faultyTenant) requireRepair() (paths []string) {
	t, ctx, endpoint := faulty.t, faulty.t.Context(), faulty.cluster.Admin().Endpoint
	report, err := fsck.CheckCluster(ctx, endpoint, "", false)
	require.NoError(t, err)
	require.NotEmpty(t, report.Problems)
	report, err = linkrepair.Run(ctx, endpoint, false, func(change string) { t.Log(change) })
	require.NoError(t, err)
	require.Empty(t, report.Problems)
	require.NoError(t, fs.WalkDir(faulty.admin.FS(ctx), ".", func(path string, _ fs.DirEntry, err error) error {
		if strings.HasPrefix(path, "blog/") {
			paths = append(paths, path)
		} else {
			assert.Contains(t, []string{".", "blog", "shop", "shop/order"}, path)
		}
		return err
	}))
	return paths
}

// requireCompleteRemoval checks that deleting every name of blog frees all of its inodes.
func (faulty *faultyTenant) requireCompleteRemoval() {
	t, ctx, admin := faulty.t, faulty.t.Context(), faulty.admin
	entries, err := admin.ReadDir(ctx, "blog")
	require.NoError(t, err)
	for _, entry := range entries {
		require.NoError(t, admin.RemoveAll(ctx, "blog/"+entry.Name()))
	}
	root := resolveInode(t, admin, "blog")
	require.Eventually(t, func() bool {
		usage, err := admin.Inodes().GetTenantUsage(ctx, root)
		return err == nil && *usage == client.TenantUsage{UsedFileCount: 1}
	}, 5*time.Minute, time.Second)
	requireCleanFsck(t, faulty.cluster)
	content, err := admin.ReadFile(ctx, "shop/order")
	require.NoError(t, err)
	assert.Equal(t, "order", string(content))
}

func newAddition(directory uint64, name string, inode uint64, fileType uint32) *metapb.EntryStep {
	return &metapb.EntryStep{Directory: directory, Name: []byte(name), Inode: inode, Type: fileType}
}

func newRemoval(directory uint64, name string, inode uint64) *metapb.EntryStep {
	return &metapb.EntryStep{Directory: directory, Name: []byte(name), ExpectedInode: inode}
}

func TestNodesRefuseEntriesThatTheyCanDisprove(t *testing.T) {
	runWithFaultyTenant(t, func(t *testing.T, faulty *faultyTenant) {
		require.NoError(t, faulty.admin.WriteFile(t.Context(), "blog/file", nil, 0o666))
		root, file := uint64(resolveInode(t, faulty.admin, "blog")), uint64(resolveInode(t, faulty.admin, "blog/file"))
		_, far := faulty.makeDirectoryOutside(root)
		unused := faulty.newInodeNumber(volume.InodeID(root).Shard())

		assert.Equal(t, syscall.ENOENT, faulty.commitPart(far, nil, newAddition(far, "dangling", unused, syscall.S_IFREG)))
		assert.Equal(t, syscall.ENOENT, faulty.commitPart(far, nil, newAddition(far, "mistyped", file, syscall.S_IFLNK)))
		assert.Equal(t, syscall.EBUSY, faulty.commitPart(far, nil, newAddition(far, "cycle", root, syscall.S_IFDIR)))
		assert.Equal(t, syscall.EBUSY, faulty.commitPart(far, nil, newRemoval(root, "any", root), newAddition(far, "cycle", root, syscall.S_IFDIR)))
		assert.Equal(t, syscall.EPERM, faulty.commitPart(root, nil, newAddition(root, "second", far, syscall.S_IFDIR)))
		requireCleanFsck(t, faulty.cluster)
	})
}

func TestRepairRemovesDanglingEntryAndSecondEntryOfAncestor(t *testing.T) {
	runWithFaultyTenant(t, func(t *testing.T, faulty *faultyTenant) {
		root := uint64(resolveInode(t, faulty.admin, "blog"))
		outerPath, outer := faulty.makeDirectoryOutside(root)
		innerPath, inner := faulty.makeDirectoryOutside(root, outer)
		require.NoError(t, faulty.admin.Rename(t.Context(), innerPath, outerPath+"/inner"))
		template := &metapb.Attributes{Inode: faulty.newInodeNumber(volume.InodeID(root).Shard()), Mode: syscall.S_IFDIR}
		require.NoError(t, faulty.commitPart(inner, template, newAddition(inner, "dangling", template.Inode, syscall.S_IFDIR)))
		require.NoError(t, faulty.commitPart(inner, nil, newRemoval(root, "any", outer), newAddition(inner, "cycle", outer, syscall.S_IFDIR)))

		paths := faulty.requireRepair()
		assert.Contains(t, paths, outerPath+"/inner")
		assert.NotRegexp(t, "dangling|cycle|lost", strings.Join(paths, " "))
		faulty.requireCompleteRemoval()
	})
}

func TestRepairReattachesUnreachableCycle(t *testing.T) {
	runWithFaultyTenant(t, func(t *testing.T, faulty *faultyTenant) {
		root := uint64(resolveInode(t, faulty.admin, "blog"))
		outerPath, outer := faulty.makeDirectoryOutside(root)
		innerPath, inner := faulty.makeDirectoryOutside(root, outer)
		require.NoError(t, faulty.admin.WriteFile(t.Context(), innerPath+"/file", []byte("content"), 0o666))
		require.NoError(t, faulty.admin.Rename(t.Context(), innerPath, outerPath+"/inner"))
		// Every participant commits this move, which lacks its parent checks.
		for _, participant := range []uint64{root, inner, outer} {
			require.NoError(t, faulty.commitPart(participant, nil,
				newRemoval(root, strings.TrimPrefix(outerPath, "blog/"), outer), newAddition(inner, "outer", outer, syscall.S_IFDIR)))
		}

		assert.Regexp(t, `blog/lost\+found\.\S+/file`, strings.Join(faulty.requireRepair(), " "))
		faulty.requireCompleteRemoval()
	})
}

func TestRepairUndoesRandomPartialCommits(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runWithFaultyTenant(t, func(t *testing.T, faulty *faultyTenant) {
				ctx, admin, random := t.Context(), faulty.admin, rand.New(rand.NewPCG(seed, 0))
				root := uint64(resolveInode(t, admin, "blog"))
				directories := []uint64{root, uint64(resolveInode(t, admin, "shop")), uint64(volume.NewInodeID(100, 1, 1))}
				// Each step describes an entry that may exist.
				var entries []*metapb.EntryStep
				for year := 2000; year < 2006; year++ {
					path := fmt.Sprint("blog/", year)
					require.NoError(t, admin.Mkdir(ctx, path, 0o777))
					require.NoError(t, admin.WriteFile(ctx, path+"/file", []byte("content"), 0o666))
					directory, file := uint64(resolveInode(t, admin, path)), uint64(resolveInode(t, admin, path+"/file"))
					directories = append(directories, directory)
					entries = append(entries, newAddition(root, fmt.Sprint(year), directory, syscall.S_IFDIR), newAddition(directory, "file", file, syscall.S_IFREG))
				}
				for index := range 80 {
					entry := entries[random.IntN(len(entries))]
					removal := newRemoval(entry.Directory, string(entry.Name), entry.Inode)
					addition := newAddition(directories[random.IntN(len(directories))], fmt.Sprint(index), entry.Inode, entry.Type)
					steps := [][]*metapb.EntryStep{{removal, addition}, {removal, addition}, {addition}, {removal}}[random.IntN(4)]
					for _, participant := range []uint64{removal.Directory, addition.Directory, entry.Inode} {
						if random.IntN(3) > 0 && volume.InodeID(participant).Shard() != 100 && faulty.commitPart(participant, nil, steps...) == nil {
							entries = append(entries, addition)
						}
					}
				}
				faulty.requireRepair()
				faulty.requireCompleteRemoval()
			})
		})
	}
}

func TestChunkThatWasNeverUploadedEndsWithItsFile(t *testing.T) {
	runWithFaultyTenant(t, func(t *testing.T, faulty *faultyTenant) {
		const size = 100 << 10
		require.NoError(t, faulty.admin.WriteFile(t.Context(), "blog/file", nil, 0o666))
		file := resolveInode(t, faulty.admin, "blog/file")
		chunk := &metapb.ChunkReference{Session: faulty.opened.Token.Session, Counter: 1, Size: size, Inode: uint64(file)}
		chunkOfAbsentGroup := &metapb.ChunkReference{Session: chunk.Session, Counter: 2, Size: size, Inode: uint64(file), PlacementGroup: 1 << 20}
		write := &metapb.Write{Inode: uint64(file), Appends: []*metapb.Extent{{Length: size, Chunk: chunk}, {Length: size, Chunk: chunkOfAbsentGroup}}}
		require.NoError(t, faulty.execute(file, newRawWrite(write)).Result.Namespace.GetError())
		report, err := fsck.CheckCluster(t.Context(), faulty.cluster.Admin().Endpoint, "", false)
		require.NoError(t, err)
		require.Len(t, report.Problems, 2)
		assert.EqualValues(t, file, report.Problems[0].Inode)
		faulty.requireCompleteRemoval()
		faulty.cluster.WaitUntilHealthy()
	})
}
