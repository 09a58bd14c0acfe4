package mount

import (
	"context"
	"runtime/debug"
	"sync"
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/supervisor"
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

// maintainCache removes lapsed records and renews the pages of open files, until ctx ends.
// Mapped files cause no requests, so nothing else would extend their deadline.
func (fileSystem *fileSystem) maintainCache(ctx context.Context, getOldestLookupTime func() time.Time) {
	var renewals sync.WaitGroup
	defer renewals.Wait()
	var renewing sync.Map
	slots := make(chan struct{}, maxParallelRenewals)
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		fileSystem.cache.removeLapsedRecords()
		fileSystem.names.removeLapsedNames(getOldestLookupTime())
		for _, inode := range fileSystem.cache.getExpiringFiles(time.Now().Add(pageRenewalWindow)) {
			if _, isRenewing := renewing.LoadOrStore(inode, nil); isRenewing {
				continue
			}
			slots <- struct{}{}
			renewals.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, volume.LeaseTerm)
				defer cancel()
				_ = fileSystem.renewPages(ctx, inode) // After an error the deadline stays, and the supervisor drops the pages.
				renewing.Delete(inode)
				<-slots
			})
		}
	}
}

// renewPages extends the deadline of the pages of inode, and starts to drop them if they are outdated.
func (fileSystem *fileSystem) renewPages(ctx context.Context, inode client.Inode) error {
	renewal := reply{startTime: time.Now()}
	attributes, err := fileSystem.getAttributes(ctx, inode)
	if err == nil {
		fileSystem.cache.beginRefresh(&renewal, inode, &attributes)
	}
	return err
}

// watchActivity trims the memory of an idle daemon, until ctx ends.
func (server *server) watchActivity(ctx context.Context) {
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	activeTime, trimTime := time.Now(), time.Time{}
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		if server.isActive.Swap(false) {
			activeTime = time.Now()
		}
		if activeTime.After(trimTime) && time.Since(activeTime) > idleTime && time.Since(trimTime) > trimInterval {
			trimTime = time.Now()
			go server.trimMemory()
		}
	}
}

func (server *server) trimMemory() {
	debug.FreeOSMemory()
	if err := supervisor.UnmapStartupPages(); err != nil {
		server.fileSystem.logger.Debug("start-up pages stay mapped", "error", err)
	}
}
