package mount_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/tools/devcluster/devtest"
)

const (
	// baselineVariable makes the test binary serve an in-memory file system at the path in its value.
	baselineVariable = "KIVO_TEST_BASELINE"
	warmFileCount    = 200
	warmFileSize     = 8 << 10
)

func TestMain(m *testing.M) {
	if mountPoint := os.Getenv(baselineVariable); mountPoint == "" {
		m.Run()
	} else if err := serveBaseline(mountPoint); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// serveBaseline serves go-fuse's in-memory files, with all kernel caches on, until standard input ends.
func serveBaseline(mountPoint string) error {
	root, timeout := &fs.Inode{}, time.Hour
	server, err := fs.Mount(mountPoint, root, &fs.Options{
		MountOptions: fuse.MountOptions{DirectMount: true},
		EntryTimeout: &timeout, AttrTimeout: &timeout, NegativeTimeout: &timeout,
		OnAdd: func(ctx context.Context) {
			for index := range warmFileCount {
				file := &fs.MemRegularFile{Data: generateData(byte(index), warmFileSize), Attr: fuse.Attr{Mode: 0o644}}
				root.AddChild(strconv.Itoa(index), root.NewPersistentInode(ctx, file, fs.StableAttr{}), false)
			}
		},
	})
	if err != nil {
		return err
	}
	fmt.Println("ready")
	_, err = io.Copy(io.Discard, os.Stdin)
	return errors.Join(err, server.Unmount())
}

func startBaseline(b *testing.B) string {
	mountPoint := b.TempDir()
	command := exec.Command(os.Args[0])
	command.Env, command.Stderr = append(os.Environ(), baselineVariable+"="+mountPoint), os.Stderr
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	require.NoError(b, errors.Join(inputErr, outputErr, command.Start()))
	b.Cleanup(func() { assert.NoError(b, errors.Join(input.Close(), command.Wait())) })
	require.True(b, bufio.NewScanner(output).Scan(), "the in-memory daemon did not start")
	return mountPoint
}

// BenchmarkWarmRead times calls on files that another region wrote, alternately with the same calls on an in-memory daemon.
func BenchmarkWarmRead(b *testing.B) {
	cluster := devtest.Start(b)
	for index := range warmFileCount {
		require.NoError(b, os.WriteFile(fmt.Sprint(cluster.GetMountPath("east-0"), "/", index), generateData(byte(index), warmFileSize), 0o644))
	}
	directories := [...]string{cluster.GetMountPath("europe-0"), startBaseline(b)}
	buffer := make([]byte, 2*warmFileSize)
	for _, operation := range []struct {
		name string
		call func(path string) error
	}{
		{"stat", func(path string) error { return unix.Stat(path, &unix.Stat_t{}) }},
		{"missing_name", func(path string) error {
			if err := unix.Stat(path+".absent", &unix.Stat_t{}); !errors.Is(err, unix.ENOENT) {
				return errors.Join(errors.New("expected ENOENT"), err)
			}
			return nil
		}},
		{"open_read_close", func(path string) error {
			descriptor, err := unix.Open(path, unix.O_RDONLY, 0)
			if err != nil {
				return err
			}
			if size, err := unix.Read(descriptor, buffer); size != warmFileSize {
				return errors.Join(fmt.Errorf("read %d bytes, expected %d", size, warmFileSize), err, unix.Close(descriptor))
			}
			return unix.Close(descriptor)
		}},
	} {
		timePass := func(b *testing.B, directory string, durations []time.Duration) []time.Duration {
			for index := range warmFileCount {
				path, start := directory+"/"+strconv.Itoa(index), time.Now()
				err := operation.call(path)
				durations = append(durations, time.Since(start))
				require.NoError(b, err)
			}
			return durations
		}
		b.Run(operation.name, func(b *testing.B) {
			var durations [len(directories)][]time.Duration
			for _, directory := range directories {
				timePass(b, directory, nil)
			}
			for b.Loop() {
				for index, directory := range directories {
					durations[index] = timePass(b, directory, durations[index])
				}
			}
			b.ReportMetric(0, "ns/op")
			for index, name := range [...]string{"kivo", "memory"} {
				slices.Sort(durations[index])
				for _, percentile := range []int{50, 99} {
					b.ReportMetric(float64(durations[index][len(durations[index])*percentile/100])/1e3, fmt.Sprintf("%s-p%d-µs", name, percentile))
				}
			}
		})
	}
}
