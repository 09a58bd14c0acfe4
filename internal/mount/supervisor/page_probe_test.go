package supervisor

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestProbeReportsCleanPagesOfASmallFileUntilItIsIdle(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "file"))
	require.NoError(t, err)
	defer file.Close()
	if errors.Is(unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &unix.Cachestat_t{}, 0), unix.ENOSYS) {
		t.Skip("cachestat needs Linux 6.5")
	}
	synctest.Test(t, func(t *testing.T) {
		var probes pageProbes
		require.False(t, probes.hasCleanPages(1))
		descriptor, err := unix.Dup(int(file.Fd()))
		require.NoError(t, err)
		probes.addDescriptor(1, descriptor)
		for range 3 {
			time.Sleep(writeBackIdleTimeout / 2)
			require.True(t, probes.hasCleanPages(1))
		}

		_, err = file.Write(make([]byte, 2*maxProbedPageCount*os.Getpagesize()))
		require.NoError(t, err)
		require.False(t, probes.hasCleanPages(1))
		require.False(t, probes.needsDescriptor(1), "the file has too many pages")
		time.Sleep(2 * writeBackIdleTimeout)
		require.True(t, probes.needsDescriptor(1))
	})
}
