package mount

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOnlyExitedMappersAreForgotten(t *testing.T) {
	// No thread has an ID above PID_MAX_LIMIT.
	const liveCount, firstAbsentID = minMapperPruneCount + 1, 1<<22 + 1
	mapping, threadIDs := &mappingState{fileCount: 1}, make(chan uint32)
	var live []uint32
	for range liveCount {
		go func() {
			runtime.LockOSThread()
			threadIDs <- uint32(unix.Gettid())
			<-t.Context().Done()
		}()
		live = append(live, <-threadIDs)
		mapping.noteMapperLocked(live[len(live)-1])
	}
	for offset := range uint32(8 * liveCount) {
		mapping.noteMapperLocked(firstAbsentID + offset)
		require.LessOrEqual(t, len(mapping.mapperThreads), 2*liveCount)
	}
	for _, threadID := range live {
		require.Contains(t, mapping.mapperThreads, threadID)
	}
}
