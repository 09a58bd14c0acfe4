package mount_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOlderDescriptorsMissASaveForABoundedTime(t *testing.T) {
	const recallCount = 8
	runOnCluster(t, func(cluster *testCluster) {
		for name, method := range map[string]struct {
			bound time.Duration
			read  func(file *os.File, mapping []byte) ([]byte, error)
		}{
			"read":     {500 * time.Millisecond, func(file *os.File, _ []byte) ([]byte, error) { return readFromStart(file) }},
			"sendfile": {3 * time.Second, func(file *os.File, _ []byte) ([]byte, error) { return readWithSendfile(file) }},
			"mapping":  {3 * time.Second, func(_ *os.File, mapping []byte) ([]byte, error) { return readMapping(mapping) }},
		} {
			cluster.runInDirectory(t, name, func(t *testing.T, cluster *testCluster) {
				writeFile(t, cluster.east+"/file", nil)
				var expected []byte
				// Repeated recalls start a cool-down, in which the west gets no lease.
				for index := range recallCount {
					getStatus(t, cluster.west+"/file")
					expected = fmt.Appendf(nil, "old%d", index)
					overwriteFile(t, cluster.east+"/file", expected)
				}
				file := openFile(t, cluster.west+"/file", os.O_RDONLY)
				mapping := mapFile(t, file, len(expected), unix.PROT_READ)
				requireExpected := func() {
					actual, err := method.read(file, mapping)
					require.NoError(t, err)
					require.Equal(t, expected, actual)
				}
				requireExpected()
				expected = []byte("last")
				overwriteFile(t, cluster.east+"/file", expected)
				time.Sleep(method.bound)
				requireExpected()
			})
		}
	})
}
