package supervisor

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestThreadThatWaitsForTheMountHoldsNoDevice(t *testing.T) {
	var devices [2]*os.File
	for index := range devices {
		device, err := openDevice(devicePath)
		require.NoError(t, err)
		defer device.Close()
		devices[index] = device
	}
	mount := &kernelMount{device: devices[0], daemonDevice: devices[1]}
	for range 20 {
		require.NoError(t, mount.runWithoutDevice(func() error {
			for _, device := range devices {
				_, err := unix.FcntlInt(device.Fd(), unix.F_GETFD, 0)
				assert.ErrorIs(t, err, unix.EBADF)
			}
			return nil
		}))
		for _, device := range devices {
			_, err := device.Stat()
			require.NoError(t, err, "other threads keep the device")
		}
	}
}
