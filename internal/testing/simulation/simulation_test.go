package simulation_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/kivane/kivo/internal/testing/simulation"
	"github.com/kivane/kivo/internal/testing/simulation/rewrite"
)

const scenarioPath = "github.com/kivane/kivo/internal/testing/simulation/scenario"

const (
	// replayPeriod selects the seeds that run a second time, in a process with another GOMAXPROCS.
	replayPeriod = 8
	// minCoverageSeedCount is the number of seeds that must reach the acceptance of a create and a skewed cut.
	minCoverageSeedCount = 24
	// hangTimeout is the real time after which a process prints its stacks. A seed takes about a second.
	hangTimeout = 10 * time.Minute
)

var (
	seedRange = flag.String("seeds", "0-23", "one seed, or the inclusive range FIRST-LAST")
	isTraced  = flag.Bool("trace", false, "print the faults, operations and logs of one seed")
)

// program is the built scenario with its configuration files.
type program struct{ executable, directory string }

func buildProgram(t *testing.T) program {
	built := program{executable: filepath.Join(t.TempDir(), "scenario"), directory: t.TempDir()}
	require.NoError(t, rewrite.Build(t.Context(), scenarioPath, t.TempDir(), built.executable))
	output, err := exec.CommandContext(t.Context(), built.executable, "-directory", built.directory, "-provision").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return built
}

// runSeed reports a failure of the process itself as a violation.
func (built program) runSeed(ctx context.Context, seed uint64, processorCount int, isTraced bool) (outcome simulation.Outcome) {
	ctx, cancel := context.WithTimeout(ctx, hangTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, built.executable, "-directory", built.directory, fmt.Sprint("-seed=", seed), fmt.Sprint("-trace=", isTraced))
	command.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", processorCount))
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGQUIT) }
	var diagnostics strings.Builder
	if command.Stderr = &diagnostics; isTraced {
		command.Stderr = os.Stdout
	}
	output, err := command.Output()
	if err == nil {
		err = json.Unmarshal(output, &outcome)
	}
	if err != nil {
		outcome.Violations = []string{fmt.Sprintf("the process failed: %v\n%s", err, &diagnostics)}
	}
	return outcome
}

func parseSeeds(t *testing.T) (first, last uint64) {
	firstText, lastText, isRange := strings.Cut(*seedRange, "-")
	if !isRange {
		lastText = firstText
	}
	first, firstErr := strconv.ParseUint(firstText, 10, 64)
	last, lastErr := strconv.ParseUint(lastText, 10, 64)
	require.True(t, firstErr == nil && lastErr == nil && first <= last, "-seeds is %q: expected a number, or FIRST-LAST in ascending order", *seedRange)
	require.False(t, *isTraced && first != last, "-trace needs one seed, but -seeds is %q", *seedRange)
	return first, last
}

// Each seed must keep the promises, and a replay must have the same trace hash.
func TestSeeds(t *testing.T) {
	if testing.Short() {
		t.Skip("builds a program and starts processes")
	}
	first, last := parseSeeds(t)
	built, outcomes := buildProgram(t), make([]simulation.Outcome, last-first+1)
	var runs errgroup.Group
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for index := range outcomes {
		runs.Go(func() error {
			seed, outcome := first+uint64(index), &outcomes[index]
			*outcome = built.runSeed(t.Context(), seed, 1, *isTraced)
			if seed%replayPeriod == 0 || len(outcome.Violations) > 0 {
				if replay := built.runSeed(t.Context(), seed, 4, false); replay.TraceHash != outcome.TraceHash {
					outcome.Violations = append(outcome.Violations, fmt.Sprintf("the trace hash is %016x, and %016x in a replay", outcome.TraceHash, replay.TraceHash))
				}
			}
			if len(outcome.Violations) > 0 {
				t.Errorf("seed %d: %s\nreplay: make simulate SEEDS=%d TRACE=1", seed, strings.Join(outcome.Violations, "\n"), seed)
			}
			return nil
		})
	}
	require.NoError(t, runs.Wait())
	summarizeOutcomes(t, outcomes)
}

func summarizeOutcomes(t *testing.T, outcomes []simulation.Outcome) {
	counts, hashes, failedCount, virtualTime := map[string]int{}, map[uint64]bool{}, 0, time.Duration(0)
	for _, outcome := range outcomes {
		for name, count := range outcome.Counts {
			counts[name] += count
		}
		hashes[outcome.TraceHash], virtualTime = true, virtualTime+outcome.VirtualTime
		failedCount += min(len(outcome.Violations), 1)
	}
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%9d %s", counts[name], name)
	}
	t.Logf("%d of %d seeds failed, in %v of virtual time; the first has trace hash %016x", failedCount, len(outcomes), virtualTime.Round(time.Second), outcomes[0].TraceHash)
	if len(outcomes) >= minCoverageSeedCount {
		assert.Positive(t, counts["kivo_shard_accepted_creates_total"], "no replica has accepted a create")
		assert.Positive(t, counts[simulation.StalledCutCommandCounter], "no command of a snapshot's cut has stalled")
	}
	assert.True(t, failedCount > 0 || len(hashes) == len(outcomes), "%d seeds have only %d distinct trace hashes", len(outcomes), len(hashes))
}
