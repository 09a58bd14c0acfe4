package client_test

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/tools/devcluster/devtest"
)

// deliveryInterval is the time between two deliveries of BenchmarkWatchLatency, which one mount can sustain.
const deliveryInterval = 100 * time.Millisecond

// spoolWatcher records when the event of each job arrives.
type spoolWatcher struct {
	group      string
	eventTimes []time.Time
}

// recordEvents calls receiveName until it has returned each job, in order.
func (watcher *spoolWatcher) recordEvents(b *testing.B, receiveName func() (string, error)) {
	for job := range b.N {
		name, err := receiveName()
		watcher.eventTimes = append(watcher.eventTimes, time.Now())
		if !assert.NoError(b, err) || !assert.Equal(b, strconv.Itoa(job), name) {
			return
		}
	}
}

func startAPIWatcher(b *testing.B, cluster *devtest.Cluster, region, path string) (receiveName func() (string, error)) {
	connection, err := client.Connect(b.Context(), client.Options{ConfigPath: cluster.ClientConfigs[region]})
	require.NoError(b, err)
	b.Cleanup(func() { assert.NoError(b, connection.Close(context.Background())) })
	watcher, err := connection.Watch(b.Context(), path, "")
	require.NoError(b, err)
	return func() (string, error) {
		event, err := watcher.Next(b.Context())
		return event.Name, err
	}
}

func startCommandWatcher(b *testing.B, cluster *devtest.Cluster, region, path string) (receiveName func() (string, error)) {
	command := exec.Command(cluster.Executable, "watch", "--json", filepath.Join(cluster.GetMountPath(region+"-0"), path))
	command.Stderr = os.Stderr
	output, err := command.StdoutPipe()
	require.NoError(b, err)
	require.NoError(b, command.Start())
	go func() {
		<-b.Context().Done()
		_ = command.Process.Signal(syscall.SIGTERM)
	}()
	b.Cleanup(func() { assert.NoError(b, command.Wait()) })
	decoder := json.NewDecoder(bufio.NewReader(output))
	return func() (string, error) {
		for {
			var line struct{ Event, Name string }
			if err := decoder.Decode(&line); err != nil || line.Event != "progress" {
				return line.Name, err
			}
		}
	}
}

func reportPercentiles(b *testing.B, name string, durations []time.Duration) {
	slices.Sort(durations)
	for _, percentile := range []int{50, 99} {
		b.ReportMetric(durations[len(durations)*percentile/100].Seconds()*1000, fmt.Sprintf("%s-p%d-ms", name, percentile))
	}
}

// BenchmarkWatchLatency renames b.N jobs into a spool through a mount in east. It reports the latency of the renames, and that of
// their events from the return of the rename. Each region has watcherCount processes of kivo watch, and unless that is 0,
// one watcher of the Go API. Run it with -benchtime 300x.
func BenchmarkWatchLatency(b *testing.B) {
	for _, watcherCount := range []int{0, 1, 300} {
		b.Run(fmt.Sprint(watcherCount), func(b *testing.B) {
			if b.N > 1 { // The trial run would only repeat the setup.
				measureWatchLatency(b, watcherCount)
			}
		})
	}
}

func measureWatchLatency(b *testing.B, watcherCount int) {
	cluster := devtest.Start(b)
	getPath := func(directory string, job int) string {
		return filepath.Join(cluster.GetMountPath("east-0"), "spool", directory, strconv.Itoa(job))
	}
	for _, directory := range []string{"tmp", "new"} {
		require.NoError(b, os.MkdirAll(filepath.Dir(getPath(directory, 0)), 0o755))
	}
	for job := range b.N {
		require.NoError(b, os.WriteFile(getPath("tmp", job), []byte("job"), 0o644))
	}
	var watchers []*spoolWatcher
	var started, finished sync.WaitGroup
	for _, region := range cluster.Regions {
		for index := range watcherCount {
			watcher, receiveName := &spoolWatcher{group: "cli-" + region}, startCommandWatcher(b, cluster, region, "spool/new")
			watchers = append(watchers, watcher)
			started.Add(1)
			finished.Go(func() {
				_, err := receiveName()
				if started.Done(); assert.NoError(b, err) {
					watcher.recordEvents(b, receiveName)
				}
			})
			if index == 0 {
				watcher, receiveName := &spoolWatcher{group: "api-" + region}, startAPIWatcher(b, cluster, region, "spool/new")
				watchers = append(watchers, watcher)
				finished.Go(func() { watcher.recordEvents(b, receiveName) })
			}
		}
	}
	started.Wait()

	var renameDurations []time.Duration
	var returnTimes []time.Time
	for job, start := 0, time.Now(); job < b.N; job++ {
		dueTime := start.Add(time.Duration(job) * deliveryInterval)
		time.Sleep(time.Until(dueTime))
		require.NoError(b, os.Rename(getPath("tmp", job), getPath("new", job)))
		renameDurations, returnTimes = append(renameDurations, time.Since(dueTime)), append(returnTimes, time.Now())
	}
	finished.Wait()
	reportPercentiles(b, "rename", renameDurations)
	latencies := map[string][]time.Duration{}
	for _, watcher := range watchers {
		for job, eventTime := range watcher.eventTimes {
			latencies[watcher.group] = append(latencies[watcher.group], eventTime.Sub(returnTimes[job]))
		}
	}
	for group, durations := range latencies {
		reportPercentiles(b, group, durations)
	}
}
