package mount

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/fusedev"
	"github.com/kivane/kivo/internal/mount/supervisor"
	"github.com/kivane/kivo/internal/mount/threadinfo"
	"github.com/kivane/kivo/internal/process/suspend"
)

const (
	// connectTimeout bounds the first daemon's only attempt to open a session and resolve the root.
	connectTimeout = 20 * time.Second
	// reconnectTimeout bounds each attempt of a restarted daemon, and reconnectDelay is the time between them.
	reconnectTimeout = 5 * time.Second
	reconnectDelay   = 500 * time.Millisecond
	// restartWaitTimeout is how long a restarted daemon holds requests before it fails them for lack of a session.
	restartWaitTimeout = 10 * time.Second
)

// Options configures [Serve].
type Options struct {
	// Client configures the connection. Its Logger and Registerer are required, and Serve sets its Observer and its stores.
	Client client.Options
	// Subdirectory is the path in the volume that becomes the root of the mount.
	Subdirectory string
	// AllowsIDMapping permits ID-mapped mounts of this one. Most requests then read their caller from /proc.
	AllowsIDMapping bool
	// AllowsHiddenCallers serves callers that /proc does not show. Without it they are refused, and [Serve] fails if that could be any.
	AllowsHiddenCallers bool
	// OnConnect, if not nil, is called when the daemon has a session.
	OnConnect func(*client.Client)
}

// Serve answers the requests of the supervisor's mount until it is unmounted, the
// supervisor exits or ctx ends. It then commits buffered writes and ends the session.
// The caller must exit afterwards, because workers keep reading the device.
func Serve(ctx context.Context, link *supervisor.Link, options Options) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := fusedev.CheckPageLimit(fusedev.PageLimitPath); err != nil {
		return err
	}
	if err := threadinfo.CheckAccess(); err != nil && !options.AllowsHiddenCallers {
		return fmt.Errorf("the mount cannot identify its callers: %w; run it as root with its own /proc, or pass --allow-hidden-callers", err)
	}
	// The timer stays open, because workers answer requests until the process exits.
	timer, err := fusedev.NewExpiryTimer(fusedev.ExpiryPeriod)
	if err != nil {
		return fmt.Errorf("create the timer of FUSE replies: %w", err)
	}
	device, err := fusedev.NewDevice(link.Device)
	if err != nil {
		return err
	}
	fileSystem := newFileSystem(link, link.Table, options)
	fileSystem.pruneNode = link.PruneNode
	server := newServer(device, timer, fileSystem)
	go func() {
		select {
		case <-link.Done():
		case <-server.disconnected:
		}
		cancel()
	}()
	if err := server.start(); err != nil {
		return err
	}
	if err := waitForFeatures(ctx, link.Table); err != nil {
		return err
	}
	if options.AllowsIDMapping && link.Table.GetCapabilities()&fuse.CAP_ALLOW_IDMAP == 0 {
		return errNoIDMapping
	}
	// Kernel timeouts do not run during a suspend, and the leases do.
	stopWatch, err := suspend.Watch(func() { go fileSystem.cache.revokeAll() })
	if err != nil {
		return err
	}
	defer stopWatch()
	searched := make(chan struct{})
	go func() {
		defer close(searched)
		fileSystem.files.locks.orphans.prepareSearch()
	}()
	connection, err := fileSystem.connect(ctx)
	if err != nil {
		return err
	}

	if options.OnConnect != nil {
		options.OnConnect(connection)
	}
	var background sync.WaitGroup
	background.Go(func() { server.runMaintenance(ctx) })
	background.Go(func() { fileSystem.directoryWatcher.runScans(ctx, link) })
	if !fileSystem.isRestart {
		select {
		case <-searched:
		case <-ctx.Done():
		}
	}
	if err = link.ReportReady(); err == nil {
		fileSystem.logger.Info("mount is ready", "subdirectory", options.Subdirectory, "is_restart", fileSystem.isRestart)
		<-ctx.Done()
	}
	cancel()
	background.Wait()
	// Closing the client tells writers not to wait for this mount's leases.
	fileSystem.cache.stopCaching()
	hasAbandonedWrite := server.abandonTransfers()
	fileSystem.cache.revokeAll()
	closeContext, cancelClose := context.WithTimeout(context.WithoutCancel(ctx), supervisor.ShutdownTimeout)
	defer cancelClose()
	select {
	case <-link.Done():
		if link.Table.IsResumable() && device.IsConnected() {
			connection.ExpectSuccessor()
		}
	case <-server.disconnected:
	default:
		if !link.Table.IsStopping() {
			connection.ExpectSuccessor()
		} else if !hasAbandonedWrite && device.IsConnected() {
			// An abandoned WRITE or a disconnection may have lost stores, so the mapped files then keep their pins.
			fileSystem.cache.mappings.releaseLeases(closeContext)
		}
	}
	if closeErr := connection.Close(closeContext); closeErr != nil {
		fileSystem.logger.Warn("the session did not end cleanly; writes that were never synced may be lost", "error", closeErr)
	}
	// A successor marks the file of every slot that is still dirty.
	fileSystem.files.settleFiles(fileSystem.isCommittedOrMarkedLost)
	return err
}

// connect opens the session. A restarted daemon keeps trying, because the mount is in use.
func (fileSystem *fileSystem) connect(ctx context.Context) (*client.Client, error) {
	for {
		connection, err := fileSystem.connectOnce(ctx)
		if err == nil || !fileSystem.isRestart || ctx.Err() != nil {
			return connection, err
		}
		fileSystem.logger.Warn("cannot open a session; retrying", "error", err)
		select {
		case <-time.After(reconnectDelay):
		case <-ctx.Done():
		}
	}
}

func (fileSystem *fileSystem) connectOnce(ctx context.Context) (*client.Client, error) {
	timeout := connectTimeout
	if fileSystem.isRestart {
		timeout = reconnectTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	// A failed attempt leaves its metrics registered, so each has its own registry.
	registry := prometheus.NewRegistry()
	options := fileSystem.options.Client
	options.Observer, options.Registerer = observer{fileSystem.cache, fileSystem}, registry
	options.SessionStore = fileSystem.table.Locks
	options.PositionStore = fileSystem.table
	options.InheritsNoFiles = !fileSystem.isRestart
	connection, err := client.Connect(ctx, options)
	if err != nil {
		return nil, err
	}
	root, err := fileSystem.resolveRoot(ctx, connection)
	if err == nil {
		err = fileSystem.options.Client.Registerer.Register(registry)
	}
	if err != nil {
		return nil, errors.Join(err, connection.Close(ctx))
	}
	fileSystem.attach(connection.Inodes(), root)
	return connection, nil
}

// resolveRoot keeps the root of the previous daemon, even if that directory has been renamed.
func (fileSystem *fileSystem) resolveRoot(ctx context.Context, connection *client.Client) (client.Inode, error) {
	if root := fileSystem.table.GetRootInode(); root != 0 {
		return client.Inode(root), nil
	}
	root, err := connection.Resolve(ctx, fileSystem.options.Subdirectory)
	if err == nil && !root.IsDirectory() {
		err = syscall.ENOTDIR
	}
	if err != nil {
		return 0, fmt.Errorf("subdirectory %q of the volume: %w", fileSystem.options.Subdirectory, err)
	}
	fileSystem.table.SetRootInode(uint64(root.Inode))
	return root.Inode, nil
}
