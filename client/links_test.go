package client_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/testcluster"
)

func TestAreLinksNeedsBothNamesAtOneInstant(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		ctx, writer, reader := t.Context(), connectClient(t, cluster, "east"), connectClient(t, cluster, "europe")
		require.NoError(t, writer.MkdirAll(ctx, "spool", 0o755))
		writer.save("spool/new", []byte("job"))
		require.NoError(t, writer.Link(ctx, "spool/new", "spool/archive"))
		directory, inode := reader.stat("spool").Inode, reader.stat("spool/new").Inode
		areLinks := func(first, second string) bool {
			result, err := reader.Inodes().AreLinks(ctx, inode, []client.Name{{Directory: directory, Name: first}, {Directory: directory, Name: second}})
			require.NoError(t, err)
			return result
		}
		require.True(t, areLinks("new", "archive"))

		var mover sync.WaitGroup
		var isDone atomic.Bool
		defer mover.Wait()
		mover.Go(func() {
			defer isDone.Store(true)
			for range 20 {
				assert.NoError(t, writer.Rename(ctx, "spool/new", "spool/cur"))
				assert.NoError(t, writer.Rename(ctx, "spool/cur", "spool/new"))
			}
		})
		for ; !isDone.Load(); time.Sleep(time.Millisecond) {
			require.False(t, areLinks("new", "cur"))
		}
		require.True(t, areLinks("new", "archive"), "names that have just changed have no lease")
	})
}
