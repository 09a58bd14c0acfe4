package client_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/volume"
)

func (log *followedLog) countRecordTrips() int {
	return countTrips(westRoundTrip, func() { require.NoError(log.t, log.appendAndRead(fmt.Sprintln("record", len(log.content)))) })
}

// followUntilPredicted appends and reads records until that takes no round trip.
func (log *followedLog) followUntilPredicted() {
	log.t.Helper()
	waitUntil(log.t, "an append is read without a round trip", func() bool { return log.countRecordTrips() == 0 })
}

func TestOnlyAppenderReadsItsAppendsWithNoTrip(t *testing.T) {
	for _, region := range regionNames {
		t.Run(region, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
				east := connectClient(t, cluster, "east")
				east.save("log", []byte("first\n"))
				log := connectClient(t, cluster, region).followLog()
				log.followUntilPredicted()
				// These span several commits in the background.
				for range 100 {
					require.Zero(t, log.countRecordTrips())
					time.Sleep(recordInterval / 2)
				}
				// One record fills a chunk, and the other reader starts in the committed part.
				require.NoError(t, log.appendAndRead(strings.Repeat("x", volume.MaxChunkSize+100)+"\n"))
				log.requireContent("log", []byte(log.content))
				require.NoError(t, log.writer.Close())
				east.requireContent("log", []byte(log.content))
			})
		})
	}
}

func TestAnotherClientsChangeEndsThePrediction(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		east := connectClient(t, cluster, "east")
		east.save("log", nil)
		log := connectClient(t, cluster, "west").followLog()
		log.followUntilPredicted()
		expected, other := log.content+"other\nlast\n", east.open("log", os.O_WRONLY|os.O_APPEND)
		writeAll(t, other, []byte("other\n"))
		require.NoError(t, other.Close())
		require.NoError(t, log.appendAndRead("last\n"))
		require.Equal(t, expected, log.content)

		log.followUntilPredicted()
		east.save("log", []byte("truncated\n"))
		writeAll(t, log.writer, []byte("last\n"))
		log.requireContent("log", []byte("truncated\nlast\n"))
	})
}

func TestOwnTruncationEndsThePrediction(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west := connectClient(t, cluster, "west")
		west.save("log", nil)
		log := west.followLog()
		log.followUntilPredicted()
		require.NoError(t, log.writer.Truncate(0))
		writeAll(t, log.writer, []byte("last\n"))
		west.requireContent("log", []byte("last\n"))
	})
}

func TestLateAppendFollowsPredictedOnes(t *testing.T) {
	for _, regions := range [][2]string{{"west", "europe"}, {"europe", "west"}, {"east", "europe"}, {"east", "east"}} {
		t.Run(regions[0]+"-"+regions[1], func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
				silent, healthy := connectClient(t, cluster, regions[0]), connectClient(t, cluster, regions[1])
				healthy.save("log", nil)
				late := silent.open("log", os.O_WRONLY|os.O_APPEND)
				writeAll(t, late, []byte("late\n"))
				cluster.Partition(silent.host.Name)
				log := healthy.followLog()
				log.followUntilPredicted()
				cluster.Heal("all")
				log.followRecords()
				require.NoError(t, late.Close())
				require.NoError(t, errors.Join(log.appendAndRead("last\n"), log.writer.Close()))
				require.Equal(t, 1, strings.Count(log.content, "late\n"))
				silent.requireContent("log", []byte(log.content))
			})
		})
	}
}

// runWithCutOffFollower gives test a follower in the west that has read an unsaved append, and whose lease has expired since.
func runWithCutOffFollower(t *testing.T, test func(cluster *testcluster.Cluster, log *followedLog, east *testClient)) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		east, west := connectClient(t, cluster, "east"), connectClient(t, cluster, "west")
		east.save("log", nil)
		log := west.followLog()
		log.followUntilPredicted()
		require.NoError(t, log.writer.Sync())
		cluster.Partition(west.host.Name)
		require.NoError(t, log.appendAndRead("unsaved\n"))
		time.Sleep(volume.LeaseTerm + time.Second)
		test(cluster, log, east)
	})
}

func TestReadAppendsKeepTheirOffsetsAfterTheirLeaseHasExpired(t *testing.T) {
	for name, isPinned := range map[string]bool{"append": false, "pin": true} {
		t.Run(name, func(t *testing.T) {
			runWithCutOffFollower(t, func(cluster *testcluster.Cluster, log *followedLog, east *testClient) {
				other := east.open("log", os.O_RDWR|os.O_APPEND)
				time.AfterFunc(2*time.Second, func() { cluster.Heal("all") })
				if isPinned {
					pin, err := east.Inodes().PinWriteLease(east.t.Context(), other.Handle().Inode(), func() {})
					require.NoError(east.t, err)
					defer pin.Release()
				}
				writeAll(east.t, other, []byte("a record of east\n"))
				require.NoError(east.t, errors.Join(other.Close(), log.writer.Close()))
				rest, err := io.ReadAll(log.reader)
				require.NoError(east.t, err)
				require.Equal(east.t, "a record of east\n", string(rest))
				east.requireContent("log", []byte(log.content+string(rest)))
			})
		})
	}
}

func TestFollowerFailsIfItsReadAppendsAreLost(t *testing.T) {
	runWithCutOffFollower(t, func(cluster *testcluster.Cluster, log *followedLog, east *testClient) {
		t, other, startTime := east.t, east.open("log", os.O_WRONLY|os.O_APPEND), time.Now()
		writeAll(t, other, []byte("a record of east\n"))
		require.NoError(t, other.Close())
		require.Less(t, time.Since(startTime), volume.SessionTerm)
		cluster.Heal("all")
		require.ErrorIs(t, log.writer.Close(), syscall.EIO)
		time.Sleep(volume.SessionTerm)
		_, err := io.ReadAll(log.reader)
		require.ErrorIs(t, err, syscall.EIO)
		log.requireContent("log", []byte(strings.TrimSuffix(log.content, "unsaved\n")+"a record of east\n"))
	})
}

func TestSecondAppenderWaitsForNoRetryTimer(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		follower, other := connectClient(t, cluster, "east"), connectClient(t, cluster, "east")
		follower.save("log", nil)
		follower.followLog().followUntilPredicted()
		appender := other.open("log", os.O_WRONLY|os.O_APPEND)
		require.LessOrEqual(t, countTrips(westRoundTrip, func() {
			writeAll(t, appender, []byte("other\n"))
			require.NoError(t, appender.Close())
		}), 4)
	})
}
