package mount_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestReadersSeeUnsavedAppendsOfTheirMount(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		cluster.runInDirectory(t, "each_method", testEachMethodSeesUnsavedAppends)
		cluster.runInDirectory(t, "concurrent_followers", testFollowersOfUnsavedAppends)
	})
}

// openTruncatedLog returns a reader that uses the page cache, and an appender that has the exclusive lease.
func openTruncatedLog(t *testing.T, cluster *testCluster) (reader, appender *os.File) {
	path := cluster.west + "/log"
	writeFile(t, path, []byte("previous"))
	waitUntilCached(t, cluster, path)
	return openFile(t, path, os.O_RDONLY), openFile(t, path, os.O_WRONLY|os.O_APPEND|os.O_TRUNC)
}

func testEachMethodSeesUnsavedAppends(t *testing.T, cluster *testCluster) {
	const recordCount = 120
	cached, appender := openTruncatedLog(t, cluster)
	path := cached.Name()
	mapping := mapFile(t, cached, 1<<20, unix.PROT_READ)
	direct := openFile(t, path, os.O_RDONLY)
	var expected []byte
	reads := []func() ([]byte, error){
		func() ([]byte, error) { return readFromStart(cached) },
		func() ([]byte, error) { return readWithSendfile(cached) },
		func() ([]byte, error) { return readMapping(mapping[:len(expected)]) },
		func() ([]byte, error) { return readFromStart(direct) },
		func() ([]byte, error) { return readWithSendfile(direct) },
		func() ([]byte, error) { return os.ReadFile(path) },
	}
	for round := range recordCount {
		record := formatRecord(0, round)
		_, err := appender.Write(record)
		require.NoError(t, err)
		expected = append(expected, record...)
		for index := range 1 + round%len(reads) {
			method := (round/len(reads) + index) % len(reads)
			actual, err := reads[method]()
			require.NoError(t, err)
			requireEqualData(t, expected, actual, fmt.Sprintf("method %d in round %d", method, round))
		}
		require.EqualValues(t, len(expected), getStatus(t, path).Size)
	}
	require.NoError(t, appender.Close())
	requireContent(t, cluster.east+"/log", expected)
}

func testFollowersOfUnsavedAppends(t *testing.T, cluster *testCluster) {
	const recordCount = 250
	cached, appender := openTruncatedLog(t, cluster)
	var expected []byte
	for sequence := range recordCount {
		expected = append(expected, formatRecord(0, sequence)...)
	}
	var group sync.WaitGroup
	for _, follower := range []*os.File{cached, openFile(t, cached.Name(), os.O_RDONLY)} {
		group.Go(func() { assert.NoError(t, followRecords(follower, 1, recordCount)) })
	}
	stop := repeatInBackground(t, func(int) error {
		_, statErr := cached.Stat()
		actual, err := readPages(0, func() ([]byte, error) { return readWithSendfile(cached) })
		if !bytes.HasPrefix(expected, actual) {
			return fmt.Errorf("sendfile returned %d bytes with %d zeros", len(actual), bytes.Count(actual, []byte{0}))
		}
		return errors.Join(statErr, err)
	})
	for sequence := range recordCount {
		_, err := appender.Write(formatRecord(0, sequence))
		assert.NoError(t, err)
	}
	group.Wait()
	stop()
}
