package client_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/testcluster"
)

const recordInterval = 50 * time.Millisecond

// followedLog is a file that one client appends to and follows.
type followedLog struct {
	*testClient
	writer, reader *client.File
	// content is what reader has returned.
	content string
}

func (c *testClient) followLog(name string) *followedLog {
	return &followedLog{testClient: c, writer: c.open(name, os.O_WRONLY|os.O_APPEND), reader: c.open(name, os.O_RDONLY)}
}

// appendAndRead fails unless the reader then has the record, and only whole records.
func (log *followedLog) appendAndRead(record string) error {
	_, writeErr := log.writer.Write([]byte(record))
	data, readErr := io.ReadAll(log.reader)
	if err := errors.Join(writeErr, readErr); err != nil {
		return err
	}
	if log.content += string(data); !strings.Contains(string(data), record) || !strings.HasSuffix(log.content, "\n") {
		return fmt.Errorf("read %q after the append of %q", data, record)
	}
	return nil
}

// countCommits appends and reads records for 3 s, which is between the first two upgrade times.
func (log *followedLog) countCommits() int {
	before := log.getMetric("kivo_client_commits_total")
	for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline); time.Sleep(recordInterval) {
		require.NoError(log.t, log.appendAndRead(fmt.Sprintln("record", len(log.content))))
	}
	return int(log.getMetric("kivo_client_commits_total") - before)
}

func countWriteRecalls(t *testing.T, cluster *testcluster.Cluster) (count int) {
	for _, region := range regionNames {
		families, err := cluster.Metrics(region + "-node-0").Gather()
		require.NoError(t, err)
		for _, family := range families {
			if family.GetName() == "kivo_shard_write_recalls_total" {
				for _, metric := range family.GetMetric() {
					count += int(metric.GetCounter().GetValue())
				}
			}
		}
	}
	return count
}

func TestOnlyAppenderReadsItsAppendsWithoutCommits(t *testing.T) {
	runInAllRegionPairs(t, func(t *testing.T, first, second *testClient, name string) {
		second.save(name, nil)
		log := first.followLog(name)
		log.countCommits()
		require.LessOrEqual(t, log.countCommits(), 3)
		require.EqualValues(t, len(log.content), first.stat(name).Size)

		// The other client's append recalls the lease, so it follows the records that were read.
		require.NoError(t, log.appendAndRead("unsaved\n"))
		second.appendRecord(name, "other\n")
		require.Greater(t, log.countCommits(), 10, "the second upgrade takes longer")
		log.countCommits()
		require.LessOrEqual(t, log.countCommits(), 3)
		require.NoError(t, log.writer.Close())
		second.requireContent(name, []byte(log.content))
	})
}

func TestFollowingAppendersRecallNothing(t *testing.T) {
	for name, intervals := range map[string][]time.Duration{
		"even":   {recordInterval, recordInterval, recordInterval, recordInterval, recordInterval, recordInterval},
		"skewed": {recordInterval, 1500 * time.Millisecond},
		"slow":   {5 * time.Second, 5 * time.Second, 7 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
				connectClient(t, cluster, "east").save("log", nil)
				time.Sleep(time.Second)
				recallCount, deadline := countWriteRecalls(t, cluster), time.Now().Add(30*time.Second)
				var appenders sync.WaitGroup
				for index, interval := range intervals {
					log := connectClient(t, cluster, regionNames[index%len(regionNames)]).followLog("log")
					appenders.Go(func() {
						for time.Now().Before(deadline) && assert.NoError(t, log.appendAndRead(fmt.Sprintln(index, len(log.content)))) {
							time.Sleep(interval)
						}
					})
				}
				appenders.Wait()
				require.Equal(t, recallCount, countWriteRecalls(t, cluster))
			})
		})
	}
}

func TestAppendsThatWereReadSurviveAnExpiredLease(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		silent, other := connectClient(t, cluster, "west"), connectClient(t, cluster, "east")
		logs := map[string]*followedLog{}
		for _, name := range []string{"moved", "unchanged"} {
			other.save(name, nil)
			logs[name] = silent.followLog(name)
			logs[name].countCommits()
		}
		for _, log := range logs {
			require.NoError(t, log.writer.Sync())
		}
		saved := logs["moved"].content
		for _, log := range logs {
			require.NoError(t, log.appendAndRead("early\n"))
		}
		cluster.Partition(silent.host.Name)
		other.appendRecord("moved", "a later record\n")
		cluster.Heal("all")

		require.NoError(t, logs["unchanged"].appendAndRead("last\n"))
		require.Equal(t, syscall.EIO, client.GetErrno(logs["moved"].appendAndRead("last\n")), "the reader is inside the other record")
		for name, expected := range map[string]string{"moved": saved + "a later record\nearly\nlast\n", "unchanged": logs["unchanged"].content} {
			require.NoError(t, logs[name].writer.Close())
			silent.requireContent(name, []byte(expected))
		}
	})
}
