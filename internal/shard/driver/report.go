package driver

import (
	"time"

	"github.com/kivane/kivo/internal/shard"
)

// reportInterval is the time between the reports that the driver makes for callers that find the replica busy.
const reportInterval = time.Second

// GetReport describes the replica to operators, without blocking. Only HasLease is always current: the rest of a busy replica's is its last report.
func (driver *Driver) GetReport() (shard.Report, error) {
	if driver.mu.TryLock() {
		defer driver.mu.Unlock()
		driver.refreshReportLocked(time.Now())
	}
	last := driver.report.Load()
	if last == nil {
		return shard.Report{}, shard.ErrUnavailable
	}
	report := *last
	report.HasLease = driver.liveness.HasLease(time.Now())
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
