package mount_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestContentCoherence(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		cluster.runInDirectory(t, "warm_reads", testWarmReads)
		cluster.runInDirectory(t, "same_size_overwrite", testSameSizeOverwrite)
		cluster.runInDirectory(t, "size_change", testSizeChange)
		cluster.runInDirectory(t, "overlapping_opens", testOverlappingOpens)
		cluster.runInDirectory(t, "followers", func(t *testing.T, cluster *testCluster) { testFollowers(t, cluster, 0) })
		cluster.runInDirectory(t, "cached_followers", func(t *testing.T, cluster *testCluster) { testFollowers(t, cluster, 1) })
		cluster.runInDirectory(t, "routine_signals", testRoutineSignals)
	})
}

// waitUntilCached waits until the kernel of the west serves path and its content without the daemon. An empty file has no pages.
func waitUntilCached(t *testing.T, cluster *testCluster, path string) {
	waitUntil(t, path+" is cached", func() bool {
		before := cluster.countRequests(t, "(lookup|getattr|read)")
		if status, err := os.Stat(path); err == nil && status.Size() > 0 {
			_, _ = os.ReadFile(path)
		}
		return cluster.countRequests(t, "(lookup|getattr|read)") == before
	})
}

func testWarmReads(t *testing.T, cluster *testCluster) {
	data := generateData(1, 8192)
	writeFile(t, cluster.east+"/file", data)
	waitUntilCached(t, cluster, cluster.west+"/absent")
	waitUntilCached(t, cluster, cluster.west+"/file")
	readCount := cluster.countRequests(t, "read")
	for range 100 {
		requireContent(t, cluster.west+"/file", data)
	}
	assert.Equal(t, readCount, cluster.countRequests(t, "read"))
}

// overwriteFile replaces the start of a file and restores its mtime, as within one clock tick.
func overwriteFile(t *testing.T, path string, data []byte) {
	file := openFile(t, path, os.O_WRONLY)
	_, err := file.Write(data)
	require.NoError(t, errors.Join(err, os.Chtimes(path, time.Unix(1, 0), time.Unix(1, 0)), file.Close()))
}

func testSameSizeOverwrite(t *testing.T, cluster *testCluster) {
	const size = 20000
	for name, read := range map[string]func(*os.File) ([]byte, error){
		"read":     readFromStart,
		"sendfile": readWithSendfile,
		"mmap":     func(file *os.File) ([]byte, error) { return readMapping(mapFile(t, file, size, unix.PROT_READ)) },
	} {
		writeFile(t, cluster.europe+"/"+name, nil)
		overwriteFile(t, cluster.europe+"/"+name, generateData(0, size))
		waitUntilCached(t, cluster, cluster.west+"/"+name)
		// The first round recalls a lease. In later ones the file is too busy for one, and other descriptors are open.
		for round := range byte(6) {
			expected := generateData(round+1, size)
			overwriteFile(t, cluster.europe+"/"+name, expected)
			actual, err := read(openFile(t, cluster.west+"/"+name, os.O_RDONLY))
			require.NoError(t, err)
			requireEqualData(t, expected, actual, fmt.Sprintf("%s in round %d", name, round))
		}
	}
}

func testSizeChange(t *testing.T, cluster *testCluster) {
	writeFile(t, cluster.europe+"/file", []byte("abc"))
	waitUntilCached(t, cluster, cluster.west+"/file")
	early := openFile(t, cluster.west+"/file", os.O_RDONLY)
	for round, size := range []int{9, 5000, 5001, 7, 70000, 0, 3, 4096, 8192} {
		expected := generateData(byte(round), size)
		writeFile(t, cluster.europe+"/file", expected)
		reads := []func() ([]byte, error){
			func() ([]byte, error) { return readFromStart(early) },
			func() ([]byte, error) { return readWithSendfile(openFile(t, cluster.west+"/file", os.O_RDONLY)) },
		}
		for index := range reads {
			actual, err := reads[(index+round)%len(reads)]()
			require.NoError(t, err)
			requireEqualData(t, expected, actual, fmt.Sprintf("read %d in round %d", index, round))
		}
	}
}

// testOverlappingOpens makes the kernel discard replies with the new size, because other lookups overlap them.
func testOverlappingOpens(t *testing.T, cluster *testCluster) {
	writeFile(t, cluster.east+"/file", nil)
	for round := range 60 {
		expected := generateData(byte(round), 100+round*1500%20000)
		// A busy directory gets no entry timeouts.
		writeFile(t, fmt.Sprint(cluster.east, "/", round), nil)
		writeFile(t, cluster.east+"/file", expected)
		// O_PATH causes a lookup, whose attributes may be outdated, and no permission check.
		var group sync.WaitGroup
		group.Go(func() {
			time.Sleep(time.Duration(round%10) * time.Millisecond)
			assert.NoError(t, openFile(t, cluster.europe+"/file", unix.O_PATH).Close())
		})
		file := openFile(t, cluster.europe+"/file", os.O_RDONLY)
		actual, err := readWithSendfile(file)
		group.Wait()
		require.NoError(t, errors.Join(err, file.Close()))
		requireEqualData(t, expected, actual, fmt.Sprint("round ", round))
	}
}

// formatRecord returns a line that describes itself, with a size that often crosses a page boundary.
func formatRecord(writer, sequence int) []byte {
	return fmt.Appendf(nil, "%d %d %s\n", writer, sequence, strings.Repeat("x", (writer*1009+sequence*733)%6000))
}

// The log starts with savedCount records of each writer. From Linux 6.6, only the followers of a nonempty one use the page cache.
func testFollowers(t *testing.T, cluster *testCluster, savedCount int) {
	const recordCount = 60
	directories := []string{cluster.east, cluster.west, cluster.europe}
	var saved []byte
	for index := range savedCount * len(directories) {
		saved = append(saved, formatRecord(index%len(directories), index/len(directories))...)
	}
	writeFile(t, cluster.east+"/log", saved)
	waitUntilCached(t, cluster, cluster.west+"/log")
	var group sync.WaitGroup
	for _, directory := range append(directories, cluster.west) {
		follower := openFile(t, directory+"/log", os.O_RDONLY)
		group.Go(func() { assert.NoError(t, followRecords(follower, len(directories), recordCount), follower.Name()) })
	}
	for writer, directory := range directories {
		appender := openFile(t, directory+"/log", os.O_WRONLY|os.O_APPEND)
		group.Go(func() {
			for sequence := savedCount; sequence < recordCount; sequence++ {
				_, err := appender.Write(formatRecord(writer, sequence))
				if sequence%3 != 0 {
					err = errors.Join(err, appender.Sync())
				}
				assert.NoError(t, err)
			}
		})
	}
	group.Wait()
}

// followRecords fails unless every read returns whole records, and each writer's arrive once and in order.
func followRecords(file *os.File, writerCount, recordCount int) error {
	nextSequences := make([]int, writerCount)
	buffer := make([]byte, 1<<20)
	deadline := time.Now().Add(waitTimeout)
	for seenCount, offset := 0, 0; seenCount < writerCount*recordCount; {
		data, err := readPages(offset, func() ([]byte, error) {
			_, seekErr := file.Seek(int64(offset), io.SeekStart)
			size, err := file.Read(buffer)
			return buffer[:size], errors.Join(seekErr, err)
		})
		if err != nil && (!errors.Is(err, io.EOF) || time.Now().After(deadline)) {
			return fmt.Errorf("after %d records: %w", seenCount, err)
		}
		offset += len(data)
		for line := range bytes.Lines(data) {
			writer := int(line[0] - '0')
			if writer >= writerCount || !bytes.Equal(line, formatRecord(writer, nextSequences[writer])) {
				return fmt.Errorf("after records %v: got %d bytes %.20q with %d zeros", nextSequences, len(line), line, bytes.Count(line, []byte{0}))
			}
			nextSequences[writer]++
			seenCount++
		}
		time.Sleep(time.Millisecond)
	}
	return nil
}

// signalThread sends signal to the calling thread repeatedly, until stop is called.
func signalThread(signal unix.Signal) (stop func()) {
	runtime.LockOSThread()
	threadID, stopping, stopped := unix.Gettid(), make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for {
			select {
			case <-stopping:
				return
			case <-time.After(200 * time.Microsecond):
				_ = unix.Tgkill(os.Getpid(), threadID, signal)
			}
		}
	}()
	return func() {
		close(stopping)
		<-stopped
		runtime.UnlockOSThread()
	}
}

// testRoutineSignals uses raw system calls, because package os retries on EINTR.
func testRoutineSignals(t *testing.T, cluster *testCluster) {
	for _, signal := range []unix.Signal{unix.SIGURG, unix.SIGPROF} {
		stop := signalThread(signal)
		for round := range 10 {
			directory := fmt.Sprintf("%s/%d-%d", cluster.europe, signal, round)
			require.NoError(t, unix.Mkdir(directory, 0o755))
			descriptor, err := unix.Open(directory+"/a", unix.O_CREAT|unix.O_EXCL|unix.O_WRONLY, 0o644)
			require.NoError(t, err)
			_, err = unix.Write(descriptor, generateData(1, 10000))
			require.NoError(t, errors.Join(err, unix.Close(descriptor), unix.Rename(directory+"/a", directory+"/b"), unix.Unlink(directory+"/b")))
		}
		stop()
	}
}
