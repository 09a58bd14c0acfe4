package rafthost

import (
	"bytes"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/storage/raftgroup"
)

// faultyMachine panics at every entry with faultyData while panicValue is set.
type faultyMachine struct {
	*testMachine
	panicValue *atomic.Pointer[error]
	panicIndex *atomic.Uint64
}

var faultyData = []byte("faulty")

func (machine faultyMachine) Apply(entries []raftgroup.Entry, batch raftgroup.Batch) {
	for offset, entry := range entries {
		entries[offset].IsStarted = true
		if value := machine.panicValue.Load(); value != nil && bytes.Equal(entry.Data, faultyData) {
			machine.panicIndex.Store(entry.Index)
			batch.Set(chainKey, []byte("partial"))
			panic(*value)
		}
	}
	machine.testMachine.Apply(entries, batch)
}

func TestPanicInApplyIsReportedAndStopsOnlyItsGroup(t *testing.T) {
	for _, cause := range []error{fmt.Errorf("%w: bad record", kv.ErrStorage), fmt.Errorf("bug %d", 1)} {
		var panicValue atomic.Pointer[error]
		var panicIndex atomic.Uint64
		var eastLog bytes.Buffer
		options := clusterOptions{
			newMachine: func(boot *testBoot, group raftgroup.Group) raftgroup.StateMachine {
				return faultyMachine{newTestMachine(boot, group), &panicValue, &panicIndex}
			},
			configure: func(config *Config) {
				if config.Node == east {
					config.Logger = slog.New(slog.NewTextHandler(&eastLog, nil))
				}
			},
		}
		t.Run(cause.Error(), func(t *testing.T) {
			runCluster(t, options, func(t *testing.T, cluster *testCluster) {
				cluster.write(east, 0, 5, 100)
				panicValue.Store(&cause)
				group := cluster.getMachine(east, 0).group
				for _, data := range [][]byte{[]byte("before"), faultyData, []byte("after")} {
					require.NoError(t, group.Propose(data))
				}
				time.Sleep(10 * time.Second)
				failedCount := 0
				for _, node := range cluster.getNodes() {
					if failure := cluster.getStatus(node, 0).Failure; failure != nil {
						require.Equal(t, raftgroup.Failure{Index: panicIndex.Load(), Reason: cause.Error()}, *failure)
						require.Nil(t, cluster.getMachine(node, 0))
						failedCount++
					}
					cluster.write(node, 1, 1, 100)
				}
				require.Equal(t, 3, failedCount)

				for _, node := range cluster.getNodes() {
					cluster.stop(node)
				}
				require.Regexp(t, fmt.Sprintf(`ERROR.* group=shard-0 index=%d .*faultyMachine.Apply`, panicIndex.Load()), eastLog.String())
				panicValue.Store(nil)
				cluster.startAll()
				cluster.verifyReplicas()
			})
		})
	}
}
