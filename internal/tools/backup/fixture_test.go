package backup_test

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/mountapi"
	"github.com/kivane/kivo/internal/pb/backuppb"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/testing/testcluster/testclient"
	"github.com/kivane/kivo/internal/tools/backup"
	"github.com/kivane/kivo/internal/tools/backup/objectstore/storetest"
	"github.com/kivane/kivo/internal/tools/backup/repository"
	"github.com/kivane/kivo/internal/tools/transfer"
)

type fixture struct {
	t      *testing.T
	admin  *client.Client
	store  *storetest.Memory
	key    *repository.Key
	random *rand.Rand
}

func connectAdmin(t *testing.T, cluster *testcluster.Cluster) *client.Client {
	options := testclient.GetOptions(cluster, cluster.Admin())
	options.Region = "east"
	return testclient.ConnectWithOptions(t, options)
}

func newKey(t *testing.T) *repository.Key {
	keyPath := filepath.Join(t.TempDir(), "key")
	require.NoError(t, repository.WriteNewKey(keyPath))
	key, err := repository.LoadKey(keyPath)
	require.NoError(t, err)
	return key
}

func runFixture(t *testing.T, test func(*testing.T, *fixture)) {
	t.Parallel()
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		test(t, &fixture{t: t, admin: connectAdmin(t, cluster), store: storetest.NewMemory(), key: newKey(t), random: rand.New(rand.NewPCG(1, 2))})
	})
}

// startOtherCluster returns a client of a new cluster with fewer shards.
func (f *fixture) startOtherCluster() *client.Client {
	cluster := testcluster.Start(f.t, testcluster.Options{ShardCount: 2})
	cluster.WaitUntilHealthy()
	return connectAdmin(f.t, cluster)
}

func (f *fixture) openRepository(store *storetest.Memory) *repository.Repository {
	return repository.New(store, f.key)
}

func (f *fixture) makeData(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(f.random.Uint32()), byte(f.random.Uint32()), byte(f.random.Uint32())}).Read(data)
	return data
}

func (f *fixture) writeAt(name string, offset int64, size int) error {
	file, err := f.admin.OpenFile(f.t.Context(), name, os.O_WRONLY|os.O_CREATE, 0o640)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(f.makeData(size), offset)
	return errors.Join(err, file.Close())
}

func (f *fixture) setXattr(name string, value []byte) error {
	found, err := f.admin.Resolve(f.t.Context(), name)
	if err != nil {
		return err
	}
	return f.admin.Inodes().SetXattr(f.t.Context(), found.Inode, "user.\xfe", value, 0)
}

// fillVolume creates every kind of inode.
func (f *fixture) fillVolume() {
	ctx, inodes := f.t.Context(), f.admin.Inodes()
	_, fifoErr := inodes.MakeNode(ctx, client.RootInode, "fifo", client.NewInode{Mode: syscall.S_IFIFO | 0o600, UID: 7})
	_, deviceErr := inodes.MakeNode(ctx, client.RootInode, "device", client.NewInode{Mode: syscall.S_IFCHR | 0o660, Device: 0x0103})
	require.NoError(f.t, errors.Join(fifoErr, deviceErr,
		f.admin.MkdirAll(ctx, "a/b/c", 0o750), f.admin.Mkdir(ctx, "wide", 0o755), f.admin.Mkdir(ctx, "empty", 0o700),
		f.writeAt("a/large", 0, 9<<20), f.writeAt("a/b/medium", 0, 300<<10), f.writeAt("a/b/c/\xff\n", 0, 1), f.writeAt("a/none", 0, 0),
		f.writeAt("sparse", 1<<40, 5000), f.writeAt("sparse", 10, 10), f.admin.Truncate(ctx, "sparse", 1<<41), f.writeAt("a/gap", 500<<10, 100),
		f.admin.Link(ctx, "a/b/medium", "wide/link"), f.admin.Link(ctx, "a/b/medium", "a/b/c/link"), f.admin.Link(ctx, "fifo", "a/fifo"),
		f.admin.Symlink(ctx, "../\xfdmissing", "a/symlink"), f.admin.Lchown(ctx, "a/symlink", 5, 6),
		f.admin.Chown(ctx, "a/gap", 1000, 2000), f.admin.Chmod(ctx, "a/gap", os.ModeSetuid|0o755), f.admin.Chmod(ctx, "a/b", os.ModeSetgid|0o775),
		f.setXattr("/", []byte("root")), f.setXattr("a/large", f.makeData(64<<10)), f.setXattr("a/none", nil),
		inodes.SetXattr(ctx, f.resolve("empty"), "trusted.kivo.csi.capacity", []byte("1"), 0),
		f.admin.Chtimes(ctx, "a/none", time.Unix(1, 2), time.Unix(-86400, 123456789)),
	))
	files := make([]client.NewFile, 600)
	for index := range files {
		files[index] = client.NewFile{Name: fmt.Sprint("file", index), Data: f.makeData(index * 8), Mode: 0o644, AccessTime: time.Unix(3, 0), ModifyTime: time.Unix(4, 0)}
	}
	for _, outcome := range inodes.CreateFiles(ctx, f.resolve("wide"), files) {
		require.NoError(f.t, outcome.Err)
	}
}

func (f *fixture) resolve(name string) client.Inode {
	found, err := f.admin.Resolve(f.t.Context(), name)
	require.NoError(f.t, err)
	return found.Inode
}

func (f *fixture) createBackup(options backup.CreateOptions) (*backuppb.Backup, *backup.Progress) {
	progress := &backup.Progress{}
	created, err := backup.Create(f.t.Context(), f.admin, f.openRepository(f.store), options, progress)
	require.NoError(f.t, err)
	return created, progress
}

func (f *fixture) prune(store *storetest.Memory, keepCount int) (backup.PruneResult, error) {
	return backup.Prune(f.t.Context(), f.openRepository(store), backup.PruneOptions{KeepCount: keepCount}, &backup.Progress{})
}

func (f *fixture) openBackup(store *storetest.Memory, name string) *backup.Reader {
	reader, err := backup.Open(f.t.Context(), f.openRepository(store), name)
	require.NoError(f.t, err)
	return reader
}

// restore returns the paths that failed, sorted.
func (f *fixture) restore(reader *backup.Reader, connection *client.Client) (failedPaths []string, _ error) {
	options := transfer.Options{
		Connect: func(context.Context, *mountapi.Location) (*client.Client, error) { return connection, nil }, Parallelism: 16,
		OnFailure: func(failedPath string, _ error) { failedPaths = append(failedPaths, failedPath[len(reader.Name)+1:]) },
	}
	err := transfer.RestoreBackup(f.t.Context(), reader, "/", "", options, &transfer.Progress{})
	slices.Sort(failedPaths)
	return failedPaths, err
}

// inodeSummary is what a backup must keep. FirstPath is the first name of the inode, in the order of a walk.
type inodeSummary struct {
	Mode, UID, GID, LinkCount, Checksum uint32
	Size, Device, DataSize              uint64
	AccessTime, ModifyTime              int64
	Xattrs, SymlinkTarget, FirstPath    string
	HasLostWrites                       bool
}

type sparseFile interface {
	ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error)
	SeekSparse(ctx context.Context, offset int64, isData bool) (int64, error)
}

type summaries struct {
	byPath     map[string]inodeSummary
	firstPaths map[client.Inode]string
}

func newSummaries() summaries { return summaries{map[string]inodeSummary{}, map[client.Inode]string{}} }

func (s summaries) addInode(t *testing.T, inodePath string, inode *client.SnapshotInode, file sparseFile) {
	if s.firstPaths[inode.Inode] == "" {
		s.firstPaths[inode.Inode] = inodePath
	}
	summary := inodeSummary{
		Mode: inode.Mode, UID: inode.UID, GID: inode.GID, LinkCount: inode.LinkCount, Size: inode.Size, Device: inode.Device,
		AccessTime: inode.AccessTime.UnixNano(), ModifyTime: inode.ModifyTime.UnixNano(),
		Xattrs: fmt.Sprintf("%x", inode.Xattrs), SymlinkTarget: inode.SymlinkTarget, FirstPath: s.firstPaths[inode.Inode],
		HasLostWrites: inode.HasLostWrites,
	}
	// Small files are read whole, since a restore fills their holes.
	for start, end := int64(0), int64(inode.Size); inode.Mode&syscall.S_IFMT == syscall.S_IFREG && start < int64(inode.Size); start = end {
		var err error
		if inode.Size > 1<<20 {
			if start, err = file.SeekSparse(t.Context(), start, true); errors.Is(err, syscall.ENXIO) {
				break
			}
			require.NoError(t, err)
			end, err = file.SeekSparse(t.Context(), start, false)
			require.NoError(t, err)
		}
		data := make([]byte, end-start)
		count, err := file.ReadAt(t.Context(), data, start)
		require.NoError(t, err, "%q", inodePath)
		summary.Checksum, summary.DataSize = crc32.Update(summary.Checksum, crc32.IEEETable, data), summary.DataSize+uint64(count)
	}
	s.byPath[inodePath] = summary
}

func summarizeSnapshot(t *testing.T, connection *client.Client, name string) map[string]inodeSummary {
	snapshot, err := connection.OpenSnapshot(t.Context(), name)
	require.NoError(t, err)
	root, err := snapshot.Describe(t.Context(), client.RootInode)
	require.NoError(t, err)
	result := newSummaries()
	var walk func(string, *client.SnapshotInode)
	walk = func(inodePath string, inode *client.SnapshotInode) {
		if result.addInode(t, inodePath, inode, snapshot.OpenFile(&inode.Description)); !inode.IsDirectory() {
			return
		}
		entries, err := snapshot.ListDirectory(t.Context(), inode.Inode)
		require.NoError(t, err)
		var numbers []client.Inode
		for _, entry := range entries {
			numbers = append(numbers, entry.Inode)
		}
		children, err := snapshot.DescribeInodes(t.Context(), numbers)
		require.NoError(t, err)
		for index, entry := range entries {
			walk(path.Join(inodePath, entry.Name), children[index])
		}
	}
	walk("/", root)
	return result.byPath
}

func summarizeVolume(t *testing.T, connection *client.Client) map[string]inodeSummary {
	snapshot, err := connection.CreateSnapshot(t.Context(), "summary")
	require.NoError(t, err)
	defer func() { require.NoError(t, snapshot.Delete(t.Context())) }()
	return summarizeSnapshot(t, connection, snapshot.Name)
}

func summarizeBackup(t *testing.T, reader *backup.Reader) map[string]inodeSummary {
	root, err := reader.Resolve(t.Context(), "/")
	require.NoError(t, err)
	result := newSummaries()
	var walk func(string, *backup.Inode)
	walk = func(inodePath string, inode *backup.Inode) {
		file := reader.OpenFile(inode)
		result.addInode(t, inodePath, inode.SnapshotInode, file)
		file.Close()
		entries, err := reader.ListDirectory(t.Context(), inode.Inode)
		require.NoError(t, err)
		for _, entry := range entries {
			child, err := reader.Lookup(t.Context(), inode.Inode, entry.Name)
			require.NoError(t, err)
			walk(path.Join(inodePath, entry.Name), child)
		}
	}
	walk("/", root)
	return result.byPath
}

func getStoreSize(store *storetest.Memory) (size int) {
	for _, data := range store.GetObjects() {
		size += len(data)
	}
	return size
}
