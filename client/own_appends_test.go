package client_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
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

func (c *testClient) followLog() *followedLog {
	return &followedLog{testClient: c, writer: c.open("log", os.O_WRONLY|os.O_APPEND), reader: c.open("log", os.O_RDONLY)}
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

// followRecords appends and reads records for 3 s.
func (log *followedLog) followRecords() {
	for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline); time.Sleep(recordInterval) {
		require.NoError(log.t, log.appendAndRead(fmt.Sprintln("record", len(log.content))))
	}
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
					log := connectClient(t, cluster, regionNames[index%len(regionNames)]).followLog()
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

func TestLateAppendDisturbsNoFollower(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		silent, healthy := connectClient(t, cluster, "west"), connectClient(t, cluster, "east")
		healthy.save("log", nil)
		late := silent.followLog()
		require.NoError(t, late.appendAndRead("saved\n"))
		writeAll(t, late.writer, []byte("late\n"))
		cluster.Partition(silent.host.Name)
		log := healthy.followLog()
		log.followRecords()
		log.followRecords()
		expected := log.content + "late\nhealthy\nlast\n"
		cluster.Heal("all")
		require.NoError(t, late.writer.Sync())
		require.NoError(t, log.appendAndRead("healthy\n"))
		require.NoError(t, late.appendAndRead("last\n"))
		require.Equal(t, expected, late.content)
		require.Equal(t, expected, log.content+"last\n")
		require.NoError(t, errors.Join(late.writer.Close(), log.writer.Close()))
		healthy.requireContent("log", []byte(expected))
	})
}

func TestLateAppendSurvivesAStalledFollower(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		silent, follower := connectClient(t, cluster, "west"), connectClient(t, cluster, "east")
		follower.save("log", nil)
		late := silent.followLog()
		writeAll(t, late.writer, []byte("late\n"))
		cluster.Partition(silent.host.Name)
		log := follower.followLog()
		log.followRecords()
		log.followRecords()
		require.NoError(t, log.writer.Sync())
		cluster.Heal("all")
		cluster.Partition(follower.host.Name)
		require.NoError(t, late.writer.Close())
		silent.requireContent("log", []byte(log.content+"late\n"))
		cluster.Heal("all")
	})
}
