package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const clientArgument = "bench-client"

func TestMain(m *testing.M) {
	if len(os.Args) == 2 && os.Args[1] == clientArgument {
		if err := RunClientProcess(context.Background(), os.Stdin, os.Stdout); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
		return
	}
	os.Exit(m.Run())
}

// newTestConfig returns a short run on three mounts of one local directory.
func newTestConfig(t *testing.T, workload string) *Config {
	network, err := ParseNetwork("east-west=30ms,east-europe=70ms,west-europe=80ms")
	require.NoError(t, err)
	directory := t.TempDir()
	config := &Config{
		Workload: workload, RunID: "run", Host: "host", Rate: 100, ClientCount: 2, ProcessCount: 1, Concurrency: 16, SpoolCount: 3, UploadDirectoryCount: 2,
		Duration: 500 * time.Millisecond, FileSize: 5000, Network: network, Seed: 1,
	}
	for _, region := range network.listRegions() {
		config.Targets = append(config.Targets, Target{Region: region, MountPath: directory})
	}
	return config
}

func runBenchmark(t *testing.T, config *Config) *Result {
	result, err := Run(t.Context(), config, []string{os.Args[0], clientArgument})
	require.NoError(t, err)
	return result
}

func TestEveryWorkloadPassesOnALocalDirectory(t *testing.T) {
	for _, name := range ListWorkloads() {
		if name == "namespace" {
			continue // It needs a populated volume: see TestPopulatedFilesAreCountedAndVerified.
		}
		t.Run(name, func(t *testing.T) {
			result := runBenchmark(t, newTestConfig(t, name))
			require.NoError(t, result.Err(), "%v", result)
			require.Positive(t, result.AuditedCount)
			require.NotEmpty(t, result.Timeline)
		})
	}
}

func TestUnreplicatedWritesAreWrongAnswers(t *testing.T) {
	for _, name := range []string{"save", "fsync", "append", "spool"} {
		config := newTestConfig(t, name)
		config.Targets[1].MountPath = t.TempDir()
		require.ErrorContains(t, runBenchmark(t, config).Err(), "wrong answers", name)
	}
}

func TestReplacedProcessesLoseNoAcknowledgedChange(t *testing.T) {
	config := newTestConfig(t, "publisher")
	config.Lifetime, config.Duration, config.ProcessCount = 200*time.Millisecond, 2*time.Second, 2
	result := runBenchmark(t, config)
	require.NoError(t, result.Err(), "%v", result)
	require.Positive(t, result.DepartureCount)
}

func TestALockThatAnotherClientCanTakeIsAnError(t *testing.T) {
	config := newTestConfig(t, "publisher")
	config.HeldLockCount, config.CachedFileCount = 2, 30
	require.NoError(t, runBenchmark(t, config).Err())

	// The clients of that run have exited, so their locks are free.
	target := config.Targets[0]
	departed := assignment{Config: config, Name: "host-" + target.Region + "-0-0", Targets: []Target{target}}
	require.ErrorContains(t, checkHeldLocks(mountFileSystem(target.MountPath), departed), "lock-1 was lost")
}

func TestAnInterruptedRunReportsWhatItMeasured(t *testing.T) {
	config := newTestConfig(t, "save")
	config.Duration = time.Hour
	ctx, interrupt := context.WithCancel(t.Context())
	go func() {
		defer interrupt()
		assert.Eventually(t, func() bool {
			saved, _ := filepath.Glob(filepath.Join(config.Targets[0].MountPath, config.getRoot(), "east/clients/*/*"))
			return len(saved) >= 100
		}, time.Minute, 10*time.Millisecond)
	}()
	result, err := Run(ctx, config, []string{os.Args[0], clientArgument})
	require.NoError(t, err)
	require.NotEmpty(t, result.Totals)
	require.Error(t, result.Err())
	require.Contains(t, result.String(), "interrupted")
}

func TestDamageIsAWrongAnswer(t *testing.T) {
	volume := mountFileSystem(t.TempDir())
	const name = "file.1048581"
	require.NoError(t, saveFile(volume, name, 0))
	require.NoError(t, verifyFile(volume, name))
	content, err := os.ReadFile(volume.getPath(name))
	require.NoError(t, err)
	flipped := slices.Clone(content)
	flipped[len(flipped)-1] ^= 1
	for _, damaged := range [][]byte{flipped, content[:len(content)-1], append(content, 0)} {
		require.NoError(t, os.WriteFile(volume.getPath(name), damaged, 0o644))
		require.ErrorIs(t, verifyFile(volume, name), errWrongAnswer)
	}
	for _, records := range [][]byte{slices.Repeat(encodeRecord("a"), 2), encodeRecord("a")[:recordSize-1], encodeRecord("b")} {
		require.NoError(t, os.WriteFile(volume.getPath(name), records, 0o644))
		require.ErrorIs(t, useFile(volume, name, os.O_RDONLY, func(opened file) error {
			return checkRecords(opened, []receipt{{Name: "a"}})
		}), errWrongAnswer)
	}
	require.ErrorIs(t, useFile(volume, name, os.O_RDONLY, func(opened file) error {
		return checkCounter(opened, []receipt{{Offset: 1}, {Offset: 1}})
	}), errWrongAnswer)
}

func TestFileSizesMatchTheTargetDistribution(t *testing.T) {
	random, sizes := rand.New(rand.NewPCG(1, 1)), make([]int64, 100_000)
	for index := range sizes {
		sizes[index] = drawFileSize(random)
	}
	slices.Sort(sizes)
	require.InEpsilon(t, 10e3, sizes[50_000], 0.05)
	require.InEpsilon(t, 150e3, sizes[90_000], 0.05)
}

func TestMergedPercentilesComeFromAllSamples(t *testing.T) {
	config := newTestConfig(t, "save")
	writeResult := func(count int, latency time.Duration) string {
		result := newResult(config)
		result.addBatch(config, "east", batch{Samples: slices.Repeat([]sample{{Operation: saveOperation, Latency: latency}}, count)})
		require.NoError(t, result.summarize())
		encoded, err := json.Marshal(result)
		require.NoError(t, err)
		path := filepath.Join(t.TempDir(), "result.json")
		require.NoError(t, os.WriteFile(path, encoded, 0o644))
		return path
	}
	paths := []string{writeResult(980, 30*time.Millisecond), writeResult(20, time.Second)}
	merged, err := MergeFiles(paths)
	require.NoError(t, err)
	require.EqualValues(t, 1000, merged.Totals[0].Count)
	require.InEpsilon(t, 30, merged.Totals[0].P50Milliseconds, 0.01)
	require.InEpsilon(t, 1000, merged.Totals[0].P99Milliseconds, 0.01)

	config.RunID = "other"
	_, err = MergeFiles(append(paths, writeResult(1, time.Second)))
	require.ErrorContains(t, err, "expected run run")
}

func TestInvalidConfigNamesEachCause(t *testing.T) {
	config := newTestConfig(t, "flood")
	config.Rate, config.Targets[0].Region = -1, "mars"
	for _, cause := range []string{`unknown workload "flood"`, "rate is -1", `region "mars"`} {
		require.ErrorContains(t, config.Validate(), cause)
	}
	_, err := ParseNetwork("east=30ms")
	require.ErrorContains(t, err, "expected REGION-REGION=DURATION")
}
