package driver

import (
	"time"

	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/storage/raftgroup"
)

// ViewStored calls read with the state of the last flush, which lags by about a second. It neither flushes nor delays apply.
func (driver *Driver) ViewStored(read func(store kv.Reader)) error {
	var stored raftgroup.Snapshot
	if err := driver.handleWithState(func(time.Time) { stored = driver.group.NewSnapshot() }); err != nil {
		return err
	}
	defer stored.Close()
	read(stored)
	return nil
}
