package client_test

import (
	"context"
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/testcluster"
)

func TestSmallSaveDoesNotQueueBehindStreamsOfItsClient(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		europe := connectClient(t, cluster, "europe", func(options *client.Options) { options.WriteBufferSize = client.MinWriteBufferSize })
		require.NoError(t, europe.Mkdir(t.Context(), "uploads", 0o755))
		europe.save("uploads/first", generateData("first", chunkedSize))
		ctx, stopStreams := context.WithCancel(t.Context())
		var streams sync.WaitGroup
		defer streams.Wait()
		defer stopStreams()
		file, part := europe.open("uploads/stream", os.O_WRONLY|os.O_CREATE), make([]byte, 1<<20)
		streams.Go(func() {
			for ctx.Err() == nil {
				_, err := file.Write(part)
				assert.NoError(t, err)
			}
			assert.NoError(t, file.Close())
		})
		waitUntil(t, "the buffer is full", func() bool { return europe.getMetric("kivo_client_write_stalls_total") > 0 })
		for index := range 4 {
			startTime := time.Now()
			europe.save(fmt.Sprint("uploads/", index), generateData("small", chunkedSize))
			t.Log(time.Since(startTime))
			assert.Less(t, time.Since(startTime), europeRoundTrip*21/10)
		}
	})
}
