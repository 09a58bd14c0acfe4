package driver_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/process/workpool"
	"github.com/kivane/kivo/internal/shard"
	"github.com/kivane/kivo/internal/shard/driver"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/storage/raftgroup"
	"github.com/kivane/kivo/internal/testing/poll"
	"github.com/kivane/kivo/internal/volume"
)

// leaderlessGroup is a log that accepts no proposal.
type leaderlessGroup struct{ raftgroup.Group }

func (leaderlessGroup) ID() raftgroup.GroupID { return 0 }
func (leaderlessGroup) Propose([]byte) error  { return raftgroup.ErrNoLeader }

func (leaderlessGroup) NewTask(run func()) *workpool.Task { return new(workpool.Pool).NewTask(run) }

// GetReport would deadlock if it waited for the replica.
func TestBusyReplicaReturnsItsLastReport(t *testing.T) {
	environment := shard.Environment{
		Logger: slog.New(slog.DiscardHandler), Metrics: shard.NewMetrics(prometheus.NewRegistry()),
		SendProgress: func(*metapb.Progress) {}, GetRoundTrips: func() volume.RoundTrips { return volume.RoundTrips{} },
	}
	replica := driver.New(leaderlessGroup{}, environment, driver.NewCacheBudget(0), func(err error) { t.Error(err) })
	defer replica.Close()
	_, err := replica.GetReport()
	require.ErrorIs(t, err, shard.ErrUnavailable)

	replica.Restore(kv.NewMemory(), 1)
	var expected shard.Report
	poll.Poller{Interval: time.Millisecond, Timeout: time.Minute}.WaitUntil(t, "the replica has made a report", func() bool {
		expected, err = replica.GetReport()
		return err == nil
	})
	require.NoError(t, replica.View(func(kv.Reader) {
		report, err := replica.GetReport()
		require.NoError(t, err)
		require.Equal(t, expected, report)
	}))
}
