package shardstate_test

import (
	"flag"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate"
	"github.com/kivane/kivo/internal/testing/formattest"
	"github.com/kivane/kivo/internal/volume"
)

var logsPath = flag.String("write-logs", "", "record logs of this build's cluster version in this new `file`")

// replayer applies a log to shard 0.
type replayer struct {
	t           *testing.T
	store       *formattest.DigestStore
	state       *shardstate.State
	index       uint64
	lastOutcome shardstate.Outcome
}

func newReplayer(t *testing.T) *replayer {
	replayer := &replayer{t: t, store: formattest.NewDigestStore(), index: 1}
	replayer.reloadState()
	return replayer
}

func (replayer *replayer) reloadState() {
	var err error
	replayer.state, err = shardstate.Load(0, replayer.store)
	require.NoError(replayer.t, err)
}

func (replayer *replayer) applyEntry(encoded []byte) (formattest.Step, *metapb.LogEntry) {
	entry := &metapb.LogEntry{}
	require.NoError(replayer.t, entry.UnmarshalVT(encoded))
	replayer.index++
	replayer.lastOutcome = replayer.state.Apply(replayer.store, replayer.index, entry.CloneVT())
	return formattest.Step{Entry: encoded, Outcome: formatOutcome(replayer.lastOutcome), StateDigest: replayer.store.Digest}, entry
}

// formatOutcome is part of the recorded logs, so its output for them must not change.
func formatOutcome(outcome shardstate.Outcome) string {
	var text strings.Builder
	addMessage := func(name string, message interface{ MarshalVT() ([]byte, error) }) {
		if encoded, _ := message.MarshalVT(); len(encoded) > 0 {
			fmt.Fprintf(&text, " %s=%x", name, encoded)
		}
	}
	formatKey := func(key volume.Key) string { return fmt.Sprintf("%d/%d/%q", key.Inode, key.Kind, key.Name) }
	fmt.Fprintf(&text, "disposition=%d errno=%d", outcome.Disposition, outcome.Operation.GetNamespace().GetErrno())
	addMessage("operation", outcome.Operation)
	addMessage("command", outcome.Command)
	for _, change := range outcome.Changes {
		fmt.Fprintf(&text, " change=%s,%d,%d,%d", formatKey(change.Key), change.Chain, change.Holders, change.Revoked)
	}
	for _, loss := range outcome.Losses {
		fmt.Fprintf(&text, " loss=%s,%d", formatKey(loss.Key), loss.Regions)
	}
	for _, attributes := range outcome.Created {
		addMessage("created", attributes)
	}
	for _, event := range outcome.LockEvents {
		addMessage(fmt.Sprint("event", event.Session), event.Event)
	}
	return text.String()
}

// A replica may apply any entry with a later build than its peers did, and may have restarted before any entry.
func TestRecordedLogsReplayIdentically(t *testing.T) {
	paths, err := filepath.Glob("testdata/logs-version-*.json.gz")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		for logIndex, log := range formattest.ReadLogs(t, path) {
			for _, reloadInterval := range []int{len(log), 37} {
				replayer := newReplayer(t)
				for offset, expected := range log {
					if offset%reloadInterval == 0 {
						replayer.reloadState()
					}
					actual, entry := replayer.applyEntry(expected.Entry)
					if actual.Outcome != expected.Outcome || actual.StateDigest != expected.StateDigest {
						t.Logf("%s, log %d, index %d", path, logIndex, replayer.index)
					}
					expected.RequireSame(t, actual, entry)
				}
			}
		}
	}
}

func TestWriteLogs(t *testing.T) {
	if *logsPath == "" {
		t.Skip("needs -write-logs")
	}
	const logCount, entryCount = 8, 1500
	logs := make([][]formattest.Step, logCount)
	for seed := range logs {
		generator := newGenerator(t, uint64(seed))
		for len(logs[seed]) < entryCount {
			if step, isApplied := generator.applyRandomEntry(); isApplied {
				logs[seed] = append(logs[seed], step)
			}
		}
	}
	formattest.WriteLogs(t, *logsPath, logs)
}
