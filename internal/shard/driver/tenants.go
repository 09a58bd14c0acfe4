package driver

import (
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
)

// ListTenantRows returns the rows of the local state that have changed after the log index afterIndex.
func (driver *Driver) ListTenantRows(afterIndex uint64) (*metapb.TenantRows, error) {
	listing := &metapb.TenantRows{}
	return listing, driver.handleWithState(func(time.Time) { listing.Rows = driver.replica.ListTenantRows(afterIndex) })
}
