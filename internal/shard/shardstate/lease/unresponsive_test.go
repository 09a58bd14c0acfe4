package lease_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/shard/shardstate/lease"
	"github.com/kivane/kivo/internal/volume"
)

func TestHolderIsUnresponsiveFromItsFailureUntilItsTermRunsOut(t *testing.T) {
	for name, test := range map[string]struct {
		isDisconnected, isReturned bool
		heartbeatAge               time.Duration
		expected                   bool
	}{
		"next heartbeat is due":  {false, false, 1100 * time.Millisecond, false},
		"missed a heartbeat":     {false, false, 1500 * time.Millisecond, true},
		"silent past its term":   {false, false, volume.LeaseTerm, false},
		"killed":                 {true, false, 0, true},
		"killed a term ago":      {true, false, volume.LeaseTerm, false},
		"returned its subleases": {true, true, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			table := lease.NewSubleases()
			client := connectClient(table, 1)
			client.renewLease(startTime.Add(volume.LeaseTerm), startTime)
			if test.isDisconnected {
				table.Disconnect(client.holder, test.isReturned)
			}
			require.Equal(t, test.expected, table.HasUnresponsiveHolder(startTime.Add(test.heartbeatAge)))
		})
	}
}
