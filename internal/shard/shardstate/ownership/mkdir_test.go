package ownership_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/volume"
)

// The other shard's default owner never held the new directory, so it has nothing to confirm.
func TestMkdirIntoAnotherShardTakesOneTrip(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		const commitTime = 70 * time.Millisecond
		writer := f.clients[europe]
		require.NoError(f.t, writer.Mkdir(f.t.Context(), "tree", 0o755))
		for index := range 8 {
			time.Sleep(time.Second)
			path, startTime := fmt.Sprint("tree/", index), time.Now()
			require.NoError(f.t, writer.Mkdir(f.t.Context(), path, 0o755))
			require.Less(f.t, time.Since(startTime), commitTime+10*time.Millisecond, path)
		}
		require.NotEqual(f.t, volume.InodeID(f.getInode("tree/6")).Shard(), volume.InodeID(f.getInode("tree/7")).Shard(), "no mkdir crossed shards")
	})
}
