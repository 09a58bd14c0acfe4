package mount_test

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/tools/devcluster"
)

func lockAndUnlock(file *os.File) error {
	return errors.Join(unix.Flock(int(file.Fd()), unix.LOCK_SH), unix.Flock(int(file.Fd()), unix.LOCK_UN))
}

func TestUnlocksShareOneDescriptorAndSaveEveryStore(t *testing.T) {
	const unlockCount = 200
	runOnCluster(t, func(cluster *testCluster) {
		writeFile(t, cluster.west+"/index", []byte{0})
		mapping, lock := openMapping(t, cluster.west+"/index", testPageSize), openFile(t, cluster.west+"/lock", os.O_CREATE|os.O_WRONLY)
		for value := byte(1); value < 10; value++ {
			require.NoError(t, errors.Join(lockAndUnlock(lock), mapping.storeData([]byte{value}, 0), lockAndUnlock(lock)))
			requireContent(t, cluster.east+"/index", []byte{value})
		}
		// Without CAP_SYS_ADMIN, the supervisor keeps its descriptor only beside one of the program.
		if os.Geteuid() == 0 {
			require.NoError(t, mapping.file.Close())
		}
		openCount := cluster.countRequests(t, "open")
		for range unlockCount {
			require.NoError(t, lockAndUnlock(lock))
		}
		require.Less(t, cluster.countRequests(t, "open")-openCount, unlockCount/2)
	})
}

// The reader's recall would write the store back, so only the daemon's death shows whether the unlock has.
func TestUnlockSavesAStoreAfterUnlocksOfCleanPages(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		writeFile(t, cluster.west+"/index", []byte{0})
		mapping, lock := openMapping(t, cluster.west+"/index", testPageSize), openFile(t, cluster.west+"/lock", os.O_CREATE|os.O_WRONLY)
		for value := byte(1); value <= 3; value++ {
			require.NoError(t, mapping.storeData([]byte{value}, 0))
			for range 20 {
				require.NoError(t, lockAndUnlock(lock))
			}
		}
		cluster.Fault(devcluster.Kill, "west-0")
		requireContent(t, cluster.east+"/index", []byte{3})
	})
}
