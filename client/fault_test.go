package client_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/testing/testcluster"
)

// versionedFile is rewritten by one client with contents that identify their version.
type versionedFile struct {
	name   string
	writer *testClient
	// saveEventCount counts the starts and ends of saves, so it is odd during one.
	saveEventCount atomic.Uint64
	// savedVersion is the last version whose close succeeded.
	savedVersion atomic.Uint64
}

// generateVersion cycles through inline and chunked sizes.
func (file *versionedFile) generateVersion(version uint64) []byte {
	size := []int{100, 5000, 40_000}[version%3]
	return append(binary.BigEndian.AppendUint64(nil, version), generateData(fmt.Sprint(file.name, version), size)...)
}

// verifyRead checks that reader sees one whole version, and none older than the last save.
func (file *versionedFile) verifyRead(t *testing.T, reader *testClient) error {
	minimumVersion, eventCount := file.savedVersion.Load(), file.saveEventCount.Load()
	content, err := reader.ReadFile(t.Context(), file.name)
	// As on a local disk, the writer's own client sees the file between its truncation and its write.
	if overlapsSave := eventCount%2 == 1 || file.saveEventCount.Load() != eventCount; overlapsSave && reader == file.writer && len(content) == 0 {
		return err
	}
	if err == nil && assert.GreaterOrEqual(t, len(content), 8, file.name) {
		version := binary.BigEndian.Uint64(content)
		assert.GreaterOrEqual(t, version, minimumVersion, "stale read of %s", file.name)
		assert.True(t, bytes.Equal(file.generateVersion(version), content), "torn version %d of %s", version, file.name)
	}
	return err
}

// workload has one writer and one reader in each region.
type workload struct {
	clients            []*testClient
	files              []*versionedFile
	workers            sync.WaitGroup
	isStopped, mayFail atomic.Bool
}

func startWorkload(t *testing.T, cluster *testcluster.Cluster, regions []string, seed uint64) *workload {
	load := &workload{}
	for _, region := range regions {
		worker := connectClient(t, cluster, region)
		file := &versionedFile{name: region, writer: worker}
		worker.save(region, file.generateVersion(0))
		load.clients, load.files = append(load.clients, worker), append(load.files, file)
	}
	for index, worker := range load.clients {
		file, version := load.files[index], uint64(0)
		load.startWorker(t, rand.NewPCG(seed, uint64(index)), func(*rand.Rand) error {
			version++
			file.saveEventCount.Add(1)
			defer file.saveEventCount.Add(1)
			err := worker.WriteFile(t.Context(), file.name, file.generateVersion(version), 0o644)
			if err == nil {
				file.savedVersion.Store(version)
			}
			return err
		})
		load.startWorker(t, rand.NewPCG(seed, uint64(index+len(regions))), func(random *rand.Rand) error {
			return load.files[random.IntN(len(regions))].verifyRead(t, worker)
		})
	}
	return load
}

func (load *workload) startWorker(t *testing.T, source rand.Source, step func(*rand.Rand) error) {
	load.workers.Go(func() {
		for random := rand.New(source); !load.isStopped.Load(); {
			if err := step(random); err != nil {
				assert.True(t, load.mayFail.Load(), "a call failed although every client could reach a quorum: %v", err)
				assert.ErrorIs(t, err, syscall.EIO)
			}
			time.Sleep(time.Duration(1+random.IntN(400)) * time.Millisecond)
		}
	})
}

func (load *workload) stop() {
	load.isStopped.Store(true)
	load.workers.Wait()
}

func checkWorkloadUnderFaults(t *testing.T, cluster *testcluster.Cluster, seed uint64) {
	regions := []string{"east", "west", "europe"}
	load := startWorkload(t, cluster, regions, seed)
	defer load.stop()
	random := rand.New(rand.NewPCG(seed, 100))
	for _, index := range random.Perm(len(regions)) {
		time.Sleep(time.Second + time.Duration(random.IntN(1000))*time.Millisecond)
		cluster.LosePower(regions[index])
		time.Sleep(5 * time.Second)
		cluster.Start(regions[index])
		cluster.WaitUntilHealthy()
	}
	load.mayFail.Store(true)
	cluster.Partition(regions[seed])
	time.Sleep(12 * time.Second)
	cluster.Heal("all")
	for _, file := range load.files {
		version := file.savedVersion.Load()
		waitUntil(t, file.name+" is saved again", func() bool { return file.savedVersion.Load() > version+2 })
	}
	load.stop()
	for _, reader := range load.clients {
		for _, file := range load.files {
			require.NoError(t, file.verifyRead(t, reader))
		}
	}
}

func TestSavesAndReadsUnderFaults(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) { checkWorkloadUnderFaults(t, cluster, seed) })
		})
	}
}
