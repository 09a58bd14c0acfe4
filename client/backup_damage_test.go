package client_test

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/mountapi"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/tools/backup"
	"github.com/kivane/kivo/internal/tools/backup/objectstore/storetest"
	"github.com/kivane/kivo/internal/tools/backup/repository"
	"github.com/kivane/kivo/internal/tools/snapshotdiff"
	"github.com/kivane/kivo/internal/tools/transfer"
	"github.com/kivane/kivo/internal/volume"
)

// backupSource is a volume whose tree blog gets damaged. Its directories blog, outer and outer/inner are in three shards.
type backupSource struct {
	t                  *testing.T
	cluster            *testcluster.Cluster
	admin              *client.Client
	repository         *repository.Repository
	blog, outer, inner client.Inode
	// label is that of blog.
	label uint64
	// contents has each file, by path.
	contents map[string][]byte
}

func runWithBackupSource(t *testing.T, options testcluster.Options, test func(t *testing.T, source *backupSource)) {
	t.Parallel()
	testcluster.Run(t, options, func(t *testing.T, cluster *testcluster.Cluster) {
		admin := connectAdmin(t, cluster)
		source := &backupSource{t: t, cluster: cluster, admin: admin, repository: repository.New(storetest.NewMemory(), nil)}
		source.label = uint64(createTenant(t, cluster, admin, "blog", client.Quota{}).Credentials.Identity().Tenant)
		source.blog = resolveInode(t, admin, "blog")
		getShard := func(inode client.Inode) volume.ShardID { return volume.InodeID(inode).Shard() }
		outerPath, outer := findDirectoryInShard(t, admin, func(shard volume.ShardID) bool { return shard != getShard(source.blog) && shard != 0 })
		innerPath, inner := findDirectoryInShard(t, admin, func(shard volume.ShardID) bool {
			return shard != getShard(source.blog) && shard != getShard(outer) && shard != 0
		})
		require.NoError(t, errors.Join(admin.Rename(t.Context(), outerPath, "blog/outer"), admin.Rename(t.Context(), innerPath, "blog/outer/inner")))
		source.outer, source.inner, source.contents = outer, inner, map[string][]byte{}
		for _, path := range []string{"other", "blog/outer/small", "blog/outer/neighbour", "blog/outer/inner/file"} {
			source.writeFile(path, 20<<10)
		}
		source.writeFile("blog/outer/large", 1<<20+1)
		test(t, source)
	})
}

func (source *backupSource) writeFile(path string, size int) {
	source.contents[path] = bytes.Repeat([]byte(path), size/len(path)+1)[:size]
	require.NoError(source.t, source.admin.WriteFile(source.t.Context(), path, source.contents[path], 0o644))
}

// commitInShard commits a transaction only in the shard of inode.
func (source *backupSource) commitInShard(inode client.Inode, steps ...*metapb.EntryStep) {
	raw := openRawStream(source.t, source.cluster.Admin())
	id := &metapb.TransactionID{Session: raw.opened.Token.Session, Number: 1}
	prepared := raw.execute(inode, newRawTransaction(&metapb.Transaction{Id: id, Entries: steps, Tenant: source.label}))
	require.NoError(source.t, prepared.Result.Namespace.GetError())
	resolution := &metapb.NamespaceOperation_Resolution{Resolution: &metapb.Resolution{Id: id, IsCommitted: true}}
	raw.execute(inode, metapb.NewOperation(&metapb.NamespaceOperation{Kind: resolution}))
}

// writeMissingChunk overwrites the start of the file at path with a chunk that is never uploaded.
func (source *backupSource) writeMissingChunk(path string, length uint32) {
	file, raw := resolveInode(source.t, source.admin, path), openRawStream(source.t, source.cluster.Admin())
	chunk := &metapb.ChunkReference{Session: raw.opened.Token.Session, Counter: 1, Size: 8 << 10, Inode: uint64(file)}
	written := raw.execute(file, newRawWrite(&metapb.Write{Inode: uint64(file), Extents: []*metapb.Extent{{Length: length, Chunk: chunk}}}))
	require.NoError(source.t, written.Result.Namespace.GetError())
}

func newDirectoryLink(directory client.Inode, name string, inode client.Inode) *metapb.EntryStep {
	return &metapb.EntryStep{Directory: uint64(directory), Name: []byte(name), Inode: uint64(inode), Type: syscall.S_IFDIR}
}

func newUnlink(directory client.Inode, name string, inode client.Inode) *metapb.EntryStep {
	return &metapb.EntryStep{Directory: uint64(directory), Name: []byte(name), ExpectedInode: uint64(inode)}
}

// requireBackup checks that a new backup, its verification and its restore each name exactly damagedPaths, and that the restore has every other file.
func (source *backupSource) requireBackup(options backup.CreateOptions, damagedPaths ...string) {
	t, ctx := source.t, source.t.Context()
	var omitted, unverified, unrestored []string
	options.OnDamage = func(path string, _ error) { omitted = append(omitted, path) }
	created, err := backup.Create(ctx, source.admin, source.repository, options, &backup.Progress{})
	require.NotNil(t, created, "%v", err)
	isDamaged := len(damagedPaths) > 0
	require.Equal(t, []bool{isDamaged, isDamaged, isDamaged}, []bool{err != nil, errors.Is(err, backup.ErrIncomplete), created.IsIncomplete}, "%v", err)
	require.ElementsMatch(t, damagedPaths, omitted)

	_, err = backup.Prune(ctx, source.repository, backup.PruneOptions{KeepCount: 1}, &backup.Progress{})
	require.NoError(t, err)
	reader, err := backup.Open(ctx, source.repository, backup.LatestName)
	require.NoError(t, err)
	err = reader.Verify(ctx, &backup.Progress{}, func(path string, _ error) { unverified = append(unverified, path) })
	require.Equal(t, isDamaged, err != nil)
	require.ElementsMatch(t, damagedPaths, unverified)

	outputDirectory := filepath.Join(t.TempDir(), "restored")
	onFailure := func(path string, _ error) { unrestored = append(unrestored, strings.TrimPrefix(path, reader.Name+":")) }
	_ = transfer.ExtractBackup(ctx, reader, "/", outputDirectory, transfer.Options{Parallelism: 4, OnFailure: onFailure}, &transfer.Progress{})
	var expectedFailures []string
	for _, path := range damagedPaths {
		if strings.HasPrefix(path, "/") {
			expectedFailures = append(expectedFailures, path)
		}
	}
	require.ElementsMatch(t, expectedFailures, unrestored)
	restored := map[string][]byte{}
	require.NoError(t, fs.WalkDir(os.DirFS(outputDirectory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			restored[path], err = os.ReadFile(filepath.Join(outputDirectory, path))
		}
		return err
	}))
	require.Len(t, restored, len(source.contents))
	for path, expected := range source.contents {
		require.True(t, bytes.Equal(expected, restored[path]), path)
	}
}

func TestBackupOfDamagedVolumeHasAllOtherPaths(t *testing.T) {
	for name, test := range map[string]struct {
		damage       func(s *backupSource)
		damagedPaths []string
		// lostPrefixes start the paths of the files that the backup lacks.
		lostPrefixes []string
	}{
		"cycle": {func(s *backupSource) {
			s.commitInShard(s.inner, newDirectoryLink(s.inner, "ancestor", s.outer))
			s.commitInShard(s.inner, newDirectoryLink(s.inner, "root", client.RootInode))
		}, []string{"/blog/outer/inner/ancestor", "/blog/outer/inner/root"}, nil},
		"second name of a directory": {func(s *backupSource) {
			s.commitInShard(s.outer, newDirectoryLink(s.outer, "second", s.inner))
		}, []string{"/blog/outer/second"}, nil},
		"entry without an inode": {func(s *backupSource) {
			s.commitInShard(s.outer, newDirectoryLink(s.outer, "absent", s.inner+1000))
			s.commitInShard(s.outer, newDirectoryLink(s.outer, "no-shard", client.Inode(volume.NewInodeID(100, 1, 1))))
		}, []string{"/blog/outer/absent", "/blog/outer/no-shard"}, nil},
		"removed inode whose parent is unchanged": {func(s *backupSource) {
			require.NoError(s.t, s.admin.Remove(s.t.Context(), "blog/outer/inner/file"))
			s.commitInShard(s.inner, newUnlink(s.outer, "inner", s.inner))
		}, []string{"/blog/outer/inner"}, []string{"blog/outer/inner/"}},
		"directory below itself whose former parent is unchanged": {func(s *backupSource) {
			for _, participant := range []client.Inode{s.outer, s.inner} {
				s.commitInShard(participant, newUnlink(s.blog, "outer", s.outer), newDirectoryLink(s.inner, "outer", s.outer))
			}
		}, []string{"/blog/outer"}, []string{"blog/outer/"}},
		"missing chunks": {func(s *backupSource) {
			s.writeMissingChunk("blog/outer/small", 10)
			s.writeMissingChunk("blog/outer/large", 8<<10)
		}, []string{"/blog/outer/large", "/blog/outer/small"}, []string{"blog/outer/large", "blog/outer/small"}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithBackupSource(t, testcluster.Options{}, func(t *testing.T, source *backupSource) {
				source.requireBackup(backup.CreateOptions{})
				before, err := source.admin.CreateSnapshot(t.Context(), "before")
				require.NoError(t, err)
				test.damage(source)
				for path := range source.contents {
					for _, prefix := range test.lostPrefixes {
						if strings.HasPrefix(path, prefix) {
							delete(source.contents, path)
						}
					}
				}
				source.requireBackup(backup.CreateOptions{}, test.damagedPaths...)
				source.writeFile("other", 100)
				source.requireBackup(backup.CreateOptions{}, test.damagedPaths...)
				source.requireBackup(backup.CreateOptions{IsFull: true}, test.damagedPaths...)
				catalog, err := source.repository.ReadCatalog(t.Context())
				require.NoError(t, err)
				require.Len(t, catalog.Backups, 2)
				require.False(t, catalog.Backups[0].IsIncomplete, "a prune keeps the newest complete backup")

				after, err := source.admin.CreateSnapshot(t.Context(), "after")
				require.NoError(t, err)
				changes, err := snapshotdiff.Compare(t.Context(), before, after)
				require.NoError(t, err)
				require.Contains(t, changes, snapshotdiff.Change{Kind: snapshotdiff.Modified, Path: "/other"})
			})
		})
	}
}

func TestIncrementalBackupNamesUnchangedEntryOfDeletedFile(t *testing.T) {
	// Either a backup has the entry that no link count includes, or the entry loses its link later.
	for name, isExcessEntry := range map[string]bool{"excess entry": true, "removed link": false} {
		t.Run(name, func(t *testing.T) {
			runWithBackupSource(t, testcluster.Options{}, func(t *testing.T, source *backupSource) {
				const firstPath, secondPath = "blog/outer/inner/file", "blog/outer/second"
				file := resolveInode(t, source.admin, firstPath)
				source.requireBackup(backup.CreateOptions{})
				if isExcessEntry {
					source.commitInShard(source.outer, &metapb.EntryStep{Directory: uint64(source.outer), Name: []byte("second"), Inode: uint64(file), Type: syscall.S_IFREG})
				} else {
					require.NoError(t, source.admin.Link(t.Context(), firstPath, secondPath))
				}
				source.contents[secondPath] = source.contents[firstPath]
				source.requireBackup(backup.CreateOptions{})

				if !isExcessEntry {
					source.commitInShard(file, newUnlink(source.outer, "second", file))
				}
				require.NoError(t, source.admin.Remove(t.Context(), firstPath))
				delete(source.contents, firstPath)
				delete(source.contents, secondPath)
				source.requireBackup(backup.CreateOptions{}, "/"+secondPath)
			})
		})
	}
}

func TestBackupIsCompleteAfterRepair(t *testing.T) {
	runWithBackupSource(t, testcluster.Options{}, func(t *testing.T, source *backupSource) {
		// Only the entry moves, and later only the inode.
		move := []*metapb.EntryStep{newUnlink(source.outer, "inner", source.inner), newDirectoryLink(source.blog, "inner", source.inner)}
		source.commitInShard(source.outer, move...)
		source.commitInShard(source.blog, move...)
		source.writeMissingChunk("blog/outer/large", 8<<10)
		content := source.contents["blog/outer/inner/file"]
		delete(source.contents, "blog/outer/inner/file")
		delete(source.contents, "blog/outer/large")
		source.requireBackup(backup.CreateOptions{}, "/blog/inner", "/blog/outer/large")

		source.commitInShard(source.inner, move...)
		source.contents["blog/inner/file"] = content
		source.writeFile("blog/outer/large", 1<<20+1)
		source.requireBackup(backup.CreateOptions{})
	})
}

func TestBackupNamesTenantWhoseRootIsUnreachable(t *testing.T) {
	runWithBackupSource(t, testcluster.Options{}, func(t *testing.T, source *backupSource) {
		// The tenant's root gets a parent that does not exist.
		source.label = 0
		source.commitInShard(source.blog, newUnlink(client.RootInode, "blog", source.blog), newDirectoryLink(source.inner+1000, "blog", source.blog))
		damagedPaths := []string{"<tenant blog>"}
		if volume.InodeID(source.blog).Shard() != volume.RootInode.Shard() {
			damagedPaths = append(damagedPaths, "/blog")
		}
		source.contents = map[string][]byte{"other": source.contents["other"]}
		source.requireBackup(backup.CreateOptions{}, damagedPaths...)
	})
}

func TestSnapshotRestoreEndsAtCycle(t *testing.T) {
	runWithBackupSource(t, testcluster.Options{}, func(t *testing.T, source *backupSource) {
		source.commitInShard(source.inner, newDirectoryLink(source.inner, "ancestor", source.outer))
		_, err := source.admin.CreateSnapshot(t.Context(), "damaged")
		require.NoError(t, err)
		var failedPaths []string
		options := transfer.Options{
			Connect:     func(context.Context, *mountapi.Location) (*client.Client, error) { return source.admin, nil },
			Parallelism: 4, OnFailure: func(path string, _ error) { failedPaths = append(failedPaths, path) },
		}
		require.Error(t, transfer.Restore(t.Context(), "damaged", "/blog", "/copy", options, &transfer.Progress{}))
		require.Equal(t, []string{"damaged:/blog/outer/inner/ancestor"}, failedPaths)
		content, err := source.admin.ReadFile(t.Context(), "copy/outer/inner/file")
		require.NoError(t, err)
		require.Equal(t, source.contents["blog/outer/inner/file"], content)
	})
}

func TestBackupWaitsForUnreachableChunks(t *testing.T) {
	var stall segmentStall
	runWithBackupSource(t, testcluster.Options{WrapFS: stall.wrapFS}, func(t *testing.T, source *backupSource) {
		defer stall.isActive.Store(false)
		stall.isActive.Store(true)
		// The clock is virtual, and a chunk client gives up after a minute.
		ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
		defer cancel()
		created, err := backup.Create(ctx, source.admin, source.repository, backup.CreateOptions{}, &backup.Progress{})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Nil(t, created)
		time.AfterFunc(5*time.Second, func() { stall.isActive.Store(false) })
		source.requireBackup(backup.CreateOptions{})
	})
}
