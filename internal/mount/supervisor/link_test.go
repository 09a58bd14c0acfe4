package supervisor

import (
	"errors"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCallToAnExitedSupervisorHasNoErrno(t *testing.T) {
	socket, remote, err := newSocketPair()
	require.NoError(t, err)
	require.NoError(t, remote.Close())
	defer socket.Close()
	link := &Link{socket: socket, results: make(map[uint64]chan syscall.Errno)}

	_, openErr := link.openWriteBackSocket(1)
	for _, err := range []error{link.RaiseSize(1, 1), openErr, link.sendWriteBackRequest(&writeBackSocket{UnixConn: socket}, 1, 0)} {
		require.ErrorIs(t, err, ErrDetached)
		errno, hasErrno := errors.AsType[syscall.Errno](err)
		require.False(t, hasErrno, "the request would fail with %v", errno)
	}
}
