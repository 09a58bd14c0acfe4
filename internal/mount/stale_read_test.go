package mount_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOlderDescriptorsMissNoSave(t *testing.T) {
	const recallCount = 8
	runOnCluster(t, func(cluster *testCluster) {
		for name, read := range map[string]func(t *testing.T, file *os.File, mapping []byte) ([]byte, error){
			"read":     func(_ *testing.T, file *os.File, _ []byte) ([]byte, error) { return readFromStart(file) },
			"sendfile": func(_ *testing.T, file *os.File, _ []byte) ([]byte, error) { return readWithSendfile(file) },
			"mapping":  func(_ *testing.T, _ *os.File, mapping []byte) ([]byte, error) { return readMapping(mapping) },
			"asynchronous_read": func(t *testing.T, file *os.File, mapping []byte) ([]byte, error) {
				// This read starts at the end of the previous content, or beyond it.
				content, last := make([]byte, len(mapping)), int64(len(mapping)-1)
				require.Equal(t, int64(1), runAsynchronousIO(t, asynchronousRead, file, content[last:], last, 0))
				require.Equal(t, last, runAsynchronousIO(t, asynchronousRead, file, content[:last], 0, 0))
				return content, nil
			},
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
				mapping := mapFile(t, file, 4*testPageSize, unix.PROT_READ)
				requireExpected := func() {
					t.Helper()
					actual, err := read(t, file, mapping[:len(expected)])
					require.NoError(t, err)
					require.Equal(t, expected, actual)
				}
				requireExpected()
				// This save changes neither the size nor the mtime.
				expected = []byte("last")
				overwriteFile(t, cluster.east+"/file", expected)
				requireExpected()
				for index, size := range []int{4, 100, 100, testPageSize + 1, 3 * testPageSize, 50, 2 * testPageSize} {
					expected = generateData(byte(index), size)
					writeFile(t, cluster.east+"/file", expected)
					requireExpected()
				}
			})
		}
	})
}
