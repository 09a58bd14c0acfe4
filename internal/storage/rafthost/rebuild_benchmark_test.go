package rafthost

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/storage/raftgroup"
)

const (
	keysPerEntry       = 100
	benchmarkValueSize = 100
)

func getBenchmarkKey(number uint64) []byte {
	return binary.BigEndian.AppendUint64(nil, xxh3.Hash(binary.BigEndian.AppendUint64(nil, number)))
}

// bulkMachine writes keysPerEntry scattered keys, with half-compressible values, for the batch number in each entry.
type bulkMachine struct{ benchmarkMachine }

func (bulkMachine) Apply(entries []raftgroup.Entry, batch raftgroup.Batch) {
	value := make([]byte, benchmarkValueSize)
	for _, entry := range entries {
		if len(entry.Data) == 0 {
			continue
		}
		source := rand.NewChaCha8([32]byte(entry.Data))
		for offset := range uint64(keysPerEntry) {
			_, _ = source.Read(value[:benchmarkValueSize/2])
			batch.Set(getBenchmarkKey(binary.BigEndian.Uint64(entry.Data)*keysPerEntry+offset), value)
		}
	}
	batch.Commit()
}

// BenchmarkLargeState loads -benchtime keys into one shard, and then times reads, a restart and the rebuild of a wiped node.
func BenchmarkLargeState(b *testing.B) {
	directory := b.TempDir()
	cluster := newTestCluster(b, clusterOptions{
		shardCount: 1,
		configure: func(config *Config) {
			config.FileSystem, config.Directory, config.Limits = vfs.Default, filepath.Join(directory, fmt.Sprint(config.Node)), Limits{}
		},
		newMachine: func(boot *testBoot, group raftgroup.Group) raftgroup.StateMachine {
			newTestMachine(boot, group)
			return bulkMachine{}
		},
	})
	cluster.startAll()
	cluster.waitUntilHealthy()
	group, entryCount := cluster.getMachine(east, 0).group, uint64(b.N/keysPerEntry+1)
	for number := range entryCount {
		data := append(binary.BigEndian.AppendUint64(nil, number), make([]byte, 24)...)
		if number%1000 != 0 && number != entryCount-1 {
			require.NoError(b, group.Propose(data))
		} else if _, err := group.Execute(b.Context(), data); err != nil {
			b.Fatal(err)
		}
	}
	b.StopTimer()
	cluster.waitUntilHealthy()

	keyCount := entryCount * keysPerEntry
	b.ReportMetric(measureGets(b, group.GetReader(), 0, keyCount, true), "present-get-µs")
	b.ReportMetric(measureGets(b, group.GetReader(), keyCount, keyCount, false), "absent-get-µs")
	storeMetrics := cluster.getHost(east).store.state.Metrics()
	total := storeMetrics.Total()
	b.ReportMetric(float64(total.TablesSize)/float64(keyCount), "disk-bytes/key")
	b.ReportMetric(float64(total.TableBytesFlushed+total.TableBytesCompacted)/float64(total.TablesSize), "write-amplification")

	for _, name := range []string{"restart-s", "rebuild-s"} {
		cluster.stop(west)
		if name == "rebuild-s" {
			require.NoError(b, os.RemoveAll(filepath.Join(directory, fmt.Sprint(west))))
		}
		start := time.Now()
		cluster.start(west)
		cluster.waitUntilHealthy()
		b.ReportMetric(time.Since(start).Seconds(), name)
		measureGets(b, cluster.getMachine(west, 0).group.GetReader(), 0, keyCount, true)
	}
}

// measureGets returns the mean microseconds of a read of a random key among count keys from first.
func measureGets(b *testing.B, reader kv.Reader, first, count uint64, isExpected bool) float64 {
	const readCount = 100000
	start := time.Now()
	for range readCount {
		if _, isFound := reader.Get(getBenchmarkKey(first + rand.Uint64N(count))); isFound != isExpected {
			b.Fatalf("Get returned isFound %t, expected %t", isFound, isExpected)
		}
	}
	return float64(time.Since(start).Microseconds()) / readCount
}
