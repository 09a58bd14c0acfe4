package client_test

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/testing/testcluster/testclient"
)

const (
	mebibyte = 1 << 20
	// trimmedFileSize is the size of the file before the trim, and trimSize is what that removes.
	trimmedFileSize, trimSize = 8 * mebibyte, 6 * mebibyte
	// settlingDuration is virtual time in which a buffered trim commits and the shares of the limit are divided again.
	settlingDuration = 3 * time.Second
)

// openTrimmedFile returns a descriptor that has written and then trimmed the only file of a tenant with limit. The trim is buffered.
func openTrimmedFile(t *testing.T, cluster *testcluster.Cluster, admin *client.Client, limit uint64) *client.File {
	t.Helper()
	ctx := t.Context()
	require.NoError(t, admin.MkdirAll(ctx, "blog", 0o777))
	require.NoError(t, admin.WriteFile(ctx, "blog/image", make([]byte, trimmedFileSize), 0o666))
	_, err := admin.CreateTenant(ctx, "blog", "/blog", client.Quota{Size: limit})
	require.NoError(t, err)
	file, err := testclient.Connect(t, cluster, "west").OpenFile(ctx, "blog/image", os.O_RDWR, 0)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("header"), 0)
	require.NoError(t, err)
	require.NoError(t, file.Truncate(trimmedFileSize-trimSize))
	return file
}

// fillFile extends file in steps of 512 KiB until a quota refuses one, and returns its size.
func fillFile(t *testing.T, file *client.File) int64 {
	t.Helper()
	for {
		info, err := file.Stat()
		require.NoError(t, err)
		require.LessOrEqual(t, info.Size(), int64(2*trimmedFileSize), "no quota applies")
		if _, err := file.WriteAt(make([]byte, mebibyte/2), info.Size()); err != nil {
			require.ErrorIs(t, err, syscall.EDQUOT)
			return info.Size()
		}
		require.NoError(t, file.Sync())
	}
}

func TestTrimmedTailCanBeWrittenAgain(t *testing.T) {
	for name, limit := range map[string]uint64{"tail above limit": mebibyte, "tail across limit": 5 * mebibyte, "tail below limit": trimmedFileSize} {
		t.Run(name, func(t *testing.T) {
			testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
				admin := connectAdmin(t, cluster)
				file := openTrimmedFile(t, cluster, admin, limit)
				_, err := file.WriteAt(make([]byte, trimSize), trimmedFileSize-trimSize)
				require.NoError(t, err, "while the trim is buffered")
				for range 2 {
					require.NoError(t, file.Truncate(trimmedFileSize-trimSize/2))
					require.NoError(t, file.Truncate(trimmedFileSize-trimSize))
					time.Sleep(settlingDuration)
					require.EqualValues(t, trimmedFileSize, fillFile(t, file))
				}
				require.NoError(t, file.Close())
				requireUsedSize(t, admin, trimmedFileSize)
				requireCleanFsck(t, cluster)
			})
		})
	}
}

func TestRefillNeverRaisesUsageAboveThatBeforeTrim(t *testing.T) {
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		const limit = 5 * mebibyte
		admin := connectAdmin(t, cluster)
		file := openTrimmedFile(t, cluster, admin, limit)
		require.NoError(t, file.Sync())
		rival, err := admin.OpenFile(t.Context(), "blog/rival", os.O_RDWR|os.O_CREATE, 0o666)
		require.NoError(t, err)
		require.EqualValues(t, limit-(trimmedFileSize-trimSize), fillFile(t, rival), "the trim has freed what was below the limit")
		for range 3 {
			// A further trim must not recover the bytes that rival has taken.
			require.NoError(t, file.Truncate(trimmedFileSize-trimSize-mebibyte))
			time.Sleep(settlingDuration)
			require.EqualValues(t, trimmedFileSize-trimSize, fillFile(t, file))
		}
		requireUsedSize(t, admin, limit)
		require.NoError(t, rival.Truncate(0))
		require.NoError(t, rival.Close())
		time.Sleep(settlingDuration)
		require.EqualValues(t, trimmedFileSize, fillFile(t, file))
		require.NoError(t, file.Close())
	})
}

func TestEmptyingKeepsTheRangeOfAnEarlierTrim(t *testing.T) {
	steps := map[string]func(*client.File) error{
		"buffered trim":  func(*client.File) error { return nil },
		"committed trim": (*client.File).Sync,
	}
	for name, runStep := range steps {
		for _, limit := range []uint64{mebibyte, 5 * mebibyte} {
			t.Run(fmt.Sprintf("%s under %d bytes", name, limit), func(t *testing.T) {
				testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
					admin := connectAdmin(t, cluster)
					file := openTrimmedFile(t, cluster, admin, limit)
					require.NoError(t, runStep(file))
					for range 2 {
						require.NoError(t, file.Truncate(0))
						time.Sleep(settlingDuration)
						_, err := file.WriteAt(make([]byte, mebibyte), 0)
						require.NoError(t, err)
					}
					require.EqualValues(t, trimmedFileSize, fillFile(t, file))

					require.NoError(t, file.Truncate(trimmedFileSize-trimSize))
					require.NoError(t, runStep(file))
					require.NoError(t, file.Truncate(0))
					_, err := file.WriteAt(make([]byte, trimmedFileSize), 0)
					require.NoError(t, err, "one write across both ranges")
					require.EqualValues(t, trimmedFileSize, fillFile(t, file))
					require.NoError(t, file.Close())
					requireUsedSize(t, admin, trimmedFileSize)
				})
			})
		}
	}
}

func TestEmptyingRecoversNoBytesThatAnotherFileHasTaken(t *testing.T) {
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		const limit = 5 * mebibyte
		admin := connectAdmin(t, cluster)
		file := openTrimmedFile(t, cluster, admin, limit)
		require.NoError(t, file.Sync())
		rival, err := admin.OpenFile(t.Context(), "blog/rival", os.O_RDWR|os.O_CREATE, 0o666)
		require.NoError(t, err)
		fillFile(t, rival)
		for range 3 {
			require.NoError(t, file.Truncate(0))
			time.Sleep(settlingDuration)
			require.EqualValues(t, trimmedFileSize-trimSize, fillFile(t, file))
		}
		requireUsedSize(t, admin, limit)
	})
}
