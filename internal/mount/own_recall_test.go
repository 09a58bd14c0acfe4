package mount

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/fusedev"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/testing/testcluster/testclient"
)

// delayedObserver simulates a goroutine that gets no processor before it invalidates.
type delayedObserver struct {
	*kernelCache
	delay atomic.Int64
}

func (observer *delayedObserver) Invalidate(invalidation client.Invalidation) {
	time.Sleep(time.Duration(observer.delay.Load()))
	observer.kernelCache.Invalidate(invalidation)
}

func TestGetAttrRevealsNoChangeWhileTheKernelCachesOlderAttributes(t *testing.T) {
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		kernel, ctx := &fakeKernel{}, t.Context()
		fileSystem := newFileSystem(kernel, newTestTable(t), Options{Client: client.Options{Logger: slog.Default(), Registerer: prometheus.NewRegistry()}})
		observer := &delayedObserver{kernelCache: fileSystem.cache}
		options := testclient.GetOptions(cluster, cluster.NewClient("east"))
		options.Observer = observer
		fileSystem.attach(testclient.ConnectWithOptions(t, options).Inodes(), client.RootInode)
		writer := testclient.ConnectWithOptions(t, testclient.GetOptions(cluster, cluster.NewClient("east")))
		require.NoError(t, writer.WriteFile(ctx, "file", nil, 0o644))
		file, err := writer.Resolve(ctx, "file")
		require.NoError(t, err)
		time.Sleep(5 * time.Second)

		handler := &handler{fileSystem: fileSystem, request: request{ctx: ctx}}
		getAttributes := func() (out fuse.AttrOut) {
			fileSystem.cache.beginReply(&handler.reply, fusedev.OpcodeGetAttr, time.Now())
			defer fileSystem.cache.finishReply(&handler.reply)
			require.Equal(t, fuse.OK, handler.GetAttr(nil, &fuse.GetAttrIn{InHeader: fuse.InHeader{NodeId: uint64(file.Inode)}}, &out))
			return out
		}
		// The first reply has no timeout, because the kernel's permissions are unknown.
		getAttributes()
		time.Sleep(2 * replyProcessingTimeout)
		cached := getAttributes()
		require.Equal(t, maxKernelTimeout, cached.Timeout())

		observer.delay.Store(int64(maxKernelTimeout))
		changed := make(chan error, 1)
		go func() { changed <- writer.Chtimes(ctx, "file", time.Unix(1, 0), time.Unix(1, 0)) }()
		time.Sleep(maxKernelTimeout / 2)
		require.Empty(t, kernel.takeNotifications())
		require.EqualValues(t, 1, getAttributes().Mtime)
		require.Empty(t, changed, "the writer waits for this mount")
		require.NotEmpty(t, kernel.takeNotifications(), "the kernel may discard the reply and serve the old mtime again")
		require.NoError(t, <-changed)
	})
}
