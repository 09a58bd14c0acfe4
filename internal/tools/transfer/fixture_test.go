package transfer_test

import (
	"context"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/mountapi"
	"github.com/kivane/kivo/internal/node/fsck"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/testing/testcluster/testclient"
	"github.com/kivane/kivo/internal/tools/transfer"
)

const destination = "/imported/site"

// fixture writes through west, and reads through europe.
type fixture struct {
	t              *testing.T
	cluster        *testcluster.Cluster
	writer, reader *client.Client
	source         string
	random         *rand.ChaCha8
	failures       []string
}

// runFixture starts with a source that has every kind of inode.
func runFixture(t *testing.T, test func(*testing.T, *fixture)) {
	runEmptyFixture(t, func(t *testing.T, f *fixture) {
		f.fillSource()
		test(t, f)
	})
}

func runEmptyFixture(t *testing.T, test func(*testing.T, *fixture)) {
	t.Parallel()
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		f := &fixture{t: t, cluster: cluster, source: t.TempDir(), random: rand.NewChaCha8([32]byte{})}
		f.writer, f.reader = f.connect("west"), f.connect("europe")
		test(t, f)
		report, err := fsck.CheckCluster(t.Context(), cluster.Admin().Endpoint, "", false)
		require.NoError(t, err)
		require.Empty(t, report.Problems)
	})
}

func (f *fixture) connect(region string) *client.Client {
	return testclient.Connect(f.t, f.cluster, region)
}

func (f *fixture) getWriter(context.Context, *mountapi.Location) (*client.Client, error) {
	return f.writer, nil
}

func (f *fixture) getPath(name string) string { return filepath.Join(f.source, name) }

func (f *fixture) writeFile(name string, size int) {
	data := make([]byte, size)
	_, _ = f.random.Read(data)
	require.NoError(f.t, os.MkdirAll(filepath.Dir(f.getPath(name)), 0o750))
	require.NoError(f.t, os.WriteFile(f.getPath(name), data, 0o640))
}

// setXattr does nothing on a file system without extended attributes.
func (f *fixture) setXattr(name, attribute, value string) {
	if err := unix.Setxattr(f.getPath(name), attribute, []byte(value), 0); err != nil {
		require.ErrorIs(f.t, err, syscall.ENOTSUP)
	}
}

func (f *fixture) fillSource() {
	t := f.t
	for number := range 300 {
		f.writeFile(fmt.Sprint("wide/file", number), number*20)
		f.writeFile(fmt.Sprintf("hashed/%02x/file%d", number%20, number), 10)
	}
	f.writeFile("large", 5<<20)
	f.writeFile("\xff\n", 1)
	f.writeFile("sparse", 5000)
	require.NoError(t, os.Truncate(f.getPath("sparse"), 64<<20))
	require.NoError(t, os.Mkdir(f.getPath("empty"), 0o700))
	require.NoError(t, os.Symlink("../missing", f.getPath("wide/symlink")))
	require.NoError(t, unix.Mkfifo(f.getPath("fifo"), 0o600))
	for number := range 8 {
		require.NoError(t, os.Link(f.getPath("wide/file299"), f.getPath(fmt.Sprintf("hashed/%02x/link", number))))
	}
	require.NoError(t, unix.Chmod(f.getPath("wide"), 0o2775))
	require.NoError(t, unix.Chmod(f.getPath("wide/file1"), 0o4755))
	for _, name := range []string{"wide", "wide/file2", "large"} {
		f.setXattr(name, "user.name", name)
		if os.Geteuid() == 0 {
			require.NoError(t, os.Lchown(f.getPath(name), 1000, 2000))
		}
	}
	require.NoError(t, os.Chtimes(f.getPath("wide/file3"), time.Unix(1, 2), time.Unix(-86400, 123456789)))
}

// getOptions completes options for a run through the writer.
func (f *fixture) getOptions(options transfer.Options) transfer.Options {
	options.Connect, options.Parallelism = f.getWriter, 16
	options.OnFailure = func(path string, _ error) { f.failures = append(f.failures, strings.TrimPrefix(path, f.source)) }
	return options
}

// inodeSummary is what a copy must keep. FirstPath is the first name of the inode, in the order of a walk.
type inodeSummary struct {
	Mode, UID, GID, Checksum uint32
	ModifyTime               int64
	Xattr, FirstPath         string
}

func (f *fixture) summarizeSource() map[string]inodeSummary { return f.summarizeLocal(f.source) }

func (f *fixture) summarizeLocal(root string) map[string]inodeSummary {
	summaries, firstPaths := map[string]inodeSummary{}, map[uint64]string{}
	require.NoError(f.t, filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		require.NoError(f.t, err)
		stat, name := info.Sys().(*syscall.Stat_t), strings.TrimPrefix(path, root)
		var content []byte
		if info.Mode().IsRegular() {
			content, err = os.ReadFile(path)
		} else if target, linkErr := os.Readlink(path); linkErr == nil {
			content = []byte(target)
		}
		if _, isSeen := firstPaths[stat.Ino]; !isSeen {
			firstPaths[stat.Ino] = name
		}
		xattr := make([]byte, 100)
		size, _ := unix.Lgetxattr(path, "user.name", xattr)
		summaries[name] = inodeSummary{stat.Mode, stat.Uid, stat.Gid, crc32.ChecksumIEEE(content), stat.Mtim.Nano(), string(xattr[:max(size, 0)]), firstPaths[stat.Ino]}
		return err
	}))
	return summaries
}

func (f *fixture) summarizeDestination() map[string]inodeSummary {
	return f.summarizeVolume(destination)
}

func (f *fixture) summarizeVolume(root string) map[string]inodeSummary {
	ctx, summaries, firstPaths := f.t.Context(), map[string]inodeSummary{}, map[client.Inode]string{}
	var walk func(name string)
	walk = func(name string) {
		info, err := f.reader.Lstat(ctx, root+name)
		require.NoError(f.t, err)
		attributes := info.Sys().(*client.Attributes)
		if _, isSeen := firstPaths[attributes.Inode]; !isSeen {
			firstPaths[attributes.Inode] = name
		}
		var content []byte
		if info.Mode().IsRegular() {
			content, err = f.reader.ReadFile(ctx, root+name)
		} else if target, linkErr := f.reader.Readlink(ctx, root+name); linkErr == nil {
			content = []byte(target)
		} else if info.IsDir() {
			var entries []fs.DirEntry
			entries, err = f.reader.ReadDir(ctx, root+name)
			for _, entry := range entries {
				walk(name + "/" + entry.Name())
			}
		}
		require.NoError(f.t, err)
		xattr, _ := f.reader.Inodes().GetXattr(ctx, attributes.Inode, "user.name")
		summaries[name] = inodeSummary{
			attributes.Mode, attributes.UID, attributes.GID, crc32.ChecksumIEEE(content), attributes.ModifyTime.UnixNano(), string(xattr), firstPaths[attributes.Inode],
		}
	}
	// Directory times may lag by a second, and a quiet tree is read without round trips.
	time.Sleep(4 * time.Second)
	walk("")
	return summaries
}
