package mount_test

import (
	"fmt"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestCreateThatLosesItsName(t *testing.T) {
	const roundCount = 20
	runOnCluster(t, func(cluster *testCluster) {
		cluster.runInDirectory(t, "to a create", func(t *testing.T, cluster *testCluster) {
			for round := range roundCount {
				name := fmt.Sprint("/", round)
				var calls sync.WaitGroup
				for _, mountPoint := range []string{cluster.east, cluster.west, cluster.europe} {
					calls.Go(func() {
						file, err := os.OpenFile(mountPoint+name, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
						if assert.NoError(t, err) {
							_, err = file.WriteString("x")
							assert.NoError(t, err)
							assert.NoError(t, file.Close())
						}
					})
				}
				calls.Wait()
				requireContent(t, cluster.west+name, []byte("xxx"))
			}
		})
		for name, addName := range map[string]func(target, path string) error{"to a link": os.Link, "to a symlink": func(_, path string) error {
			return os.Symlink("target", path)
		}} {
			cluster.runInDirectory(t, name, func(t *testing.T, cluster *testCluster) {
				for round := range roundCount {
					name := fmt.Sprint("/", round)
					writeFile(t, cluster.east+"/target", []byte("previous content"))
					result := make(chan error, 1)
					go func() { result <- addName(cluster.east+"/target", cluster.east+name) }()
					file := openFile(t, cluster.europe+name, os.O_RDWR|os.O_CREATE|os.O_TRUNC)
					var status unix.Stat_t
					require.NoError(t, unix.Fstat(int(file.Fd()), &status))
					require.Zero(t, status.Size)
					_, err := file.WriteString("new")
					require.NoError(t, err)
					require.NoError(t, file.Close())
					expected := "new"
					if err := <-result; err != nil {
						require.ErrorIs(t, err, unix.EEXIST)
						expected = "previous content"
					}
					requireContent(t, cluster.west+name, []byte("new"))
					requireContent(t, cluster.west+"/target", []byte(expected))
				}
			})
		}
	})
}
