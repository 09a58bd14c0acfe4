package client_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/kivane/kivo/internal/testing/testcluster"
)

// With several writers, a lease is recalled as soon as it is granted. A move to another replica can do that to a single writer.
func TestRecallDoesNotSplitWriteFile(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		file := &versionedFile{name: "page"}
		reader := connectClient(t, cluster, "east")
		reader.save(file.name, file.generateVersion(0))
		var writers sync.WaitGroup
		var runningCount atomic.Int32
		for _, region := range []string{"east", "east", "east", "west", "west", "europe"} {
			writer := connectClient(t, cluster, region)
			runningCount.Add(1)
			writers.Go(func() {
				defer runningCount.Add(-1)
				for version := range uint64(9) {
					assert.NoError(t, writer.WriteFile(t.Context(), file.name, file.generateVersion(version), 0o644))
				}
			})
		}
		for runningCount.Load() > 0 && !t.Failed() {
			assert.NoError(t, file.verifyRead(t, reader))
			time.Sleep(5 * time.Millisecond)
		}
		writers.Wait()
	})
}

func TestWriteFileCallsOfOneClientDoNotMix(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		file := &versionedFile{name: "page"}
		writer, reader := connectClient(t, cluster, "east"), connectClient(t, cluster, "east")
		writer.save(file.name, file.generateVersion(0))
		for round := 0; round < 150 && !t.Failed(); round++ {
			var writers sync.WaitGroup
			for version := range uint64(12) {
				content := file.generateVersion(version)
				writers.Go(func() { assert.NoError(t, writer.WriteFile(t.Context(), file.name, content, 0o644)) })
			}
			writers.Wait()
			assert.NoError(t, file.verifyRead(t, reader))
		}
	})
}
