package transport

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestNonblockingConnectionBehavesLikeTCP(t *testing.T) {
	listener, err := ListenTCP(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	sender, err := DialTCP(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	receiver, err := listener.Accept()
	require.NoError(t, err)
	defer receiver.Close()

	require.NoError(t, receiver.SetReadDeadline(time.Now()))
	_, err = receiver.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, receiver.SetReadDeadline(time.Time{}))

	// A small buffer makes writes partial.
	require.NoError(t, sender.(interface{ SetWriteBuffer(int) error }).SetWriteBuffer(32<<10))
	expected := make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	go func() {
		for rest, size := expected, 1; len(rest) > 0; size *= 2 {
			count, err := sender.Write(rest[:min(size, len(rest))])
			assert.NoError(t, err)
			rest = rest[count:]
		}
		assert.NoError(t, sender.Close())
	}()
	actual, err := io.ReadAll(receiver)
	require.NoError(t, err)
	assert.True(t, bytes.Equal(expected, actual))
	_, err = sender.Write([]byte{1})
	assert.ErrorIs(t, err, net.ErrClosed)
}
