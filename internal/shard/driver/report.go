package driver

import (
	"time"

	"github.com/kivane/kivo/internal/shard"
)

const (
	// reportTimeout is the longest wait for a busy replica's current report.
	reportTimeout = 20 * time.Millisecond
	// reportInterval is the time between the reports that the driver makes for callers that time out.
	reportInterval = time.Second
)

// HasLease reports whether the replica holds its region lease, without blocking.
func (driver *Driver) HasLease() bool { return driver.liveness.HasLease(time.Now()) }

// GetReport describes the replica to operators. After reportTimeout it returns the last report that was made.
func (driver *Driver) GetReport() (shard.Report, error) {
	refreshed := make(chan struct{})
	driver.submit(func(now time.Time) {
		driver.refreshReportLocked(now)
		close(refreshed)
	})
	select {
	case <-refreshed:
	case <-time.After(reportTimeout):
	}
	last := driver.report.Load()
	if last == nil {
		return shard.Report{}, shard.ErrUnavailable
	}
	report := *last
	report.HasLease = report.HasLease && driver.HasLease()
	return report, nil
}

func (driver *Driver) refreshReportLocked(now time.Time) {
	if driver.store == nil {
		driver.report.Store(nil)
		return
	}
	driver.report.Store(new(driver.replica.GetReport(now)))
	driver.reportTime = now
}
