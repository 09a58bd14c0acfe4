package mount_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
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

// Either call may win. If the other one does, the create must behave as an open of the entry that it made.
func TestCreateThatLosesToAnotherKindOfEntry(t *testing.T) {
	const roundCount = 8
	linkTo := func(target string) func(string) error {
		return func(path string) error { return os.Symlink(target, path) }
	}
	runOnCluster(t, func(cluster *testCluster) {
		for _, test := range []struct {
			name     string
			addEntry func(path string) error
			flags    int
			isNobody bool
			// expected is nil if the create must write the file "absent".
			expected error
		}{
			{name: "directory", addEntry: func(path string) error { return os.Mkdir(path, 0o755) }, expected: unix.EISDIR},
			{name: "fifo", addEntry: func(path string) error { return unix.Mkfifo(path, 0o666) }, flags: unix.O_NONBLOCK, expected: unix.ENXIO},
			{name: "no-follow", addEntry: linkTo("private"), flags: unix.O_NOFOLLOW, expected: unix.ELOOP},
			{name: "loop", addEntry: linkTo("loop"), expected: unix.ELOOP},
			{name: "unwritable", addEntry: func(path string) error { return os.Link(filepath.Dir(path)+"/private", path) }, isNobody: true, expected: unix.EACCES},
			{name: "dangling", addEntry: linkTo("absent")},
			{name: "chained", addEntry: linkTo("intermediate")},
		} {
			cluster.runInDirectory(t, test.name, func(t *testing.T, cluster *testCluster) {
				writeFile(t, cluster.east+"/private", []byte("unchanged"))
				require.NoError(t, errors.Join(os.Chmod(cluster.east, 0o777), os.Symlink("loop", cluster.east+"/loop"), os.Symlink("absent", cluster.east+"/intermediate")))
				directory := openFile(t, cluster.europe, os.O_RDONLY)
				for round := range roundCount {
					name, result := fmt.Sprint(round), make(chan error, 1)
					go func() { result <- test.addEntry(cluster.east + "/" + name) }()
					save := func() error {
						descriptor, err := unix.Openat(int(directory.Fd()), name, unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC|test.flags, 0o644)
						if err != nil {
							return err
						}
						_, err = unix.Write(descriptor, []byte(name))
						return errors.Join(err, unix.Close(descriptor))
					}
					var err error
					if test.isNobody {
						err = runAsNobody(t, save)
					} else {
						err = save()
					}
					switch addErr := <-result; {
					case addErr != nil:
						require.ErrorIs(t, addErr, unix.EEXIST)
						require.NoError(t, err)
						requireContent(t, cluster.west+"/"+name, []byte(name))
					case test.expected != nil:
						require.ErrorIs(t, err, test.expected)
					default:
						require.NoError(t, err)
						requireContent(t, cluster.west+"/absent", []byte(name))
						require.NoError(t, os.Remove(cluster.east+"/absent"))
					}
					requireContent(t, cluster.west+"/private", []byte("unchanged"))
				}
			})
		}
	})
}
