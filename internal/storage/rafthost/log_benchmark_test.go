package rafthost

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kivane/kivo/internal/storage/raftgroup"
)

// BenchmarkLogStore appends -benchtime entries to the logs of six groups, 24 per sync,
// and truncates them as state flushes would. It counts the bytes that the store rewrites.
func BenchmarkLogStore(b *testing.B) {
	const groupCount, entriesPerGroup = 6, 4
	for _, entrySize := range []int{300, 4096} {
		b.Run(fmt.Sprint("size=", entrySize), func(b *testing.B) {
			store, err := openStorage(&Config{
				FileSystem: vfs.Default, Directory: b.TempDir(), Limits: Limits{MemTableSize: 64 << 20}, Logger: slog.New(slog.DiscardHandler),
			})
			require.NoError(b, err)
			data, durations := make([]byte, entrySize), hdrhistogram.New(1, time.Minute.Microseconds(), 3)
			_, _ = rand.NewChaCha8([32]byte{}).Read(data)
			startCPUTime, nextIndex, firstIndex := getProcessCPUTime(b), uint64(1), uint64(1)
			b.ResetTimer()
			for count := 0; count < b.N; count += groupCount * entriesPerGroup {
				var entries []*raftpb.Entry
				for range entriesPerGroup {
					entries = append(entries, &raftpb.Entry{Index: new(nextIndex), Term: new(uint64(1)), Data: data})
					nextIndex++
				}
				end, start := firstIndex, time.Now()
				if (nextIndex-firstIndex)*groupCount > maxUnflushedEntryCount*5/4 {
					end += maxUnflushedEntryCount / groupCount
				}
				store.WriteLog(func(batch raftgroup.LogBatch) {
					for group := range raftgroup.GroupID(groupCount) {
						batch.SetEntries(group, entries)
						if end > firstIndex {
							batch.DeleteEntries(group, firstIndex, end)
							batch.Set([]byte{'r', byte(group)}, binary.BigEndian.AppendUint64(nil, end-1))
						}
					}
					batch.Set([]byte{'s'}, binary.BigEndian.AppendUint64(nil, nextIndex))
				})
				firstIndex = end
				_ = durations.RecordValue(time.Since(start).Microseconds())
			}
			metrics := store.log.Metrics()
			b.ReportMetric(float64((getProcessCPUTime(b)-startCPUTime).Nanoseconds())/1000/float64(b.N), "cpu-µs/entry")
			b.ReportMetric(float64(metrics.Total().TableBytesCompacted)/float64(b.N*entrySize), "compacted-bytes/byte")
			b.ReportMetric(float64(metrics.DiskSpaceUsage())/1e6, "disk-MB")
			b.ReportMetric(float64(durations.ValueAtQuantile(99.9))/1000, "p99.9-ms")
			b.ReportMetric(float64(durations.Max())/1000, "max-ms")
			require.NoError(b, store.close())
		})
	}
}
