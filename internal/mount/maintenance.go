package mount

import (
	"context"
	"runtime/debug"
	"sync"
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/supervisor"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/volume"
)

const (
	maintenanceInterval = 500 * time.Millisecond
	// pageRenewalWindow is the remaining time at which the pages of an open file are renewed.
	pageRenewalWindow = volume.LeaseTerm / 2
	// maxParallelRenewals bounds the renewals that wait for the network.
	maxParallelRenewals = 256
	// idleTime is the time without requests after which the daemon returns unused memory, at most once per trimInterval.
	idleTime     = 2 * time.Second
	trimInterval = time.Minute
)

// runMaintenance removes expired records, cleans the slots of saved files, renews the pages of open files and returns unused memory, until ctx ends.
// It sleeps while there are no requests and no records.
func (server *server) runMaintenance(ctx context.Context) {
	fileSystem := server.fileSystem
	renewer := pageRenewer{fileSystem: fileSystem, slots: make(chan struct{}, maxParallelRenewals)}
	defer renewer.goroutines.Wait()
	activeTime, trimTime := time.Now(), time.Time{}
	for wait.Sleep(ctx, maintenanceInterval) == nil {
		now := time.Now()
		if server.isActive.Swap(false) {
			activeTime = now
		}
		server.scaler.Adjust(now)
		oldestStartTime := server.getOldestQueryTime()
		recordCount := fileSystem.cache.removeExpiredRecords(oldestStartTime)
		recordCount += fileSystem.files.settleFiles(fileSystem.isCommittedOrMarkedLost)
		recordCount += server.retireIdleWorkers(now)
		hasNameWork := fileSystem.maintainNames(ctx)
		renewer.renewFiles(ctx)
		if fileSystem.splitAppends.count.Load() > 0 {
			renewer.goroutines.Go(fileSystem.finishEndedAppends)
		}
		if now.Sub(activeTime) < idleTime {
			continue
		}
		if activeTime.After(trimTime) && now.Sub(trimTime) > trimInterval {
			trimTime = now
			go server.trimMemory()
		}
		if recordCount == 0 && !hasNameWork && !activeTime.After(trimTime) && len(server.getCalls()) == 0 {
			select {
			case <-server.activated:
			case <-ctx.Done():
			}
		}
	}
}

// pageRenewer extends the deadlines of open files. Mapped files cause no requests, so nothing else would.
type pageRenewer struct {
	fileSystem *fileSystem
	goroutines sync.WaitGroup
	// renewing and watching have a key for each inode whose renewal or watch is in progress.
	renewing, watching sync.Map
	slots              chan struct{}
}

func (renewer *pageRenewer) renewFiles(ctx context.Context) {
	fileSystem := renewer.fileSystem
	for _, inode := range fileSystem.cache.pages.getExpiringFiles(time.Now().Add(pageRenewalWindow)) {
		renewer.startRenewal(ctx, &renewer.renewing, inode, func(ctx context.Context) {
			_ = fileSystem.renewPages(ctx, inode) // After an error the deadline stays, and the supervisor drops the pages.
		})
	}
	for _, inode := range fileSystem.cache.pages.getUnwatchedFiles() {
		renewer.startRenewal(ctx, &renewer.watching, inode, func(ctx context.Context) { fileSystem.watchFile(ctx, inode) })
	}
	for _, inode := range fileSystem.cache.pages.getUnpinnedFiles() {
		renewer.startRenewal(ctx, &renewer.watching, inode, func(ctx context.Context) { fileSystem.pinFile(ctx, inode) })
	}
}

// startRenewal runs renew in the background, unless inProgress has inode.
func (renewer *pageRenewer) startRenewal(ctx context.Context, inProgress *sync.Map, inode client.Inode, renew func(context.Context)) {
	if _, isRenewing := inProgress.LoadOrStore(inode, nil); isRenewing {
		return
	}
	renewer.slots <- struct{}{}
	renewer.goroutines.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, volume.LeaseTerm)
		defer cancel()
		renew(ctx)
		inProgress.Delete(inode)
		<-renewer.slots
	})
}

// renewPages extends the deadline of the pages of inode, and starts to drop them if they are outdated.
func (fileSystem *fileSystem) renewPages(ctx context.Context, inode client.Inode) error {
	renewal := reply{startTime: time.Now()}
	attributes, err := fileSystem.getAttributes(ctx, inode)
	if err == nil {
		fileSystem.cache.pages.beginRefresh(&renewal, inode, &attributes)
	}
	return err
}

func (server *server) trimMemory() {
	debug.FreeOSMemory()
	if err := supervisor.UnmapStartupPages(); err != nil {
		server.fileSystem.logger.Debug("start-up pages stay mapped", "error", err)
	}
}
