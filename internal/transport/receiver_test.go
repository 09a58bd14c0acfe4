package transport

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/cluster/pki"
	"github.com/kivane/kivo/internal/pb/meshpb"
	"github.com/kivane/kivo/internal/process/workpool"
)

// openPolledConnection returns both ends of a TCP connection with small buffers. A poller watches the first.
func openPolledConnection(t *testing.T) (polled, remote *nonblockingConnection) {
	listener, err := ListenTCP(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := DialTCP(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	polled, remote = unwrapConnection(accepted), unwrapConnection(dialed)
	for _, connection := range []*nonblockingConnection{polled, remote} {
		setSendTimeout(connection, 0)
		require.NoError(t, connection.SetWriteBuffer(128<<10))
		require.NoError(t, connection.SetReadBuffer(128<<10))
	}
	watcher, err := startPoller()
	require.NoError(t, err)
	t.Cleanup(func() {
		remote.Close()
		polled.Close()
		watcher.stop()
	})
	reader := &coroutineReader{task: new(workpool.Pool).NewTask(nil), wakeup: make(chan struct{}, 1)}
	require.NoError(t, polled.moveToPoller(watcher, reader))
	return polled, remote
}

func TestPolledSocketCarriesMoreThanItsBuffersInBothDirections(t *testing.T) {
	expected := make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	polled, remote := openPolledConnection(t)
	for _, ends := range [][2]net.Conn{{remote, polled}, {polled, remote}} {
		var writer sync.WaitGroup
		writer.Go(func() {
			for rest, size := expected, 1; len(rest) > 0; size *= 2 {
				count, err := ends[0].Write(rest[:min(size, len(rest))])
				if rest = rest[count:]; !assert.NoError(t, err) {
					return
				}
			}
		})
		actual := make([]byte, len(expected))
		_, err := io.ReadFull(ends[1], actual)
		writer.Wait()
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual))
	}
}

// One event announces several reads: those that fill their buffer, a short one, and the end of the stream.
func TestPolledSocketNeedsNoEventForTheRestOfItsData(t *testing.T) {
	polled, remote := openPolledConnection(t)
	_, err := remote.Write([]byte("abcde"))
	require.NoError(t, err)
	buffer := make([]byte, 2)
	for _, expected := range []string{"ab", "cd"} {
		size, err := polled.Read(buffer)
		require.NoError(t, err)
		require.Equal(t, expected, string(buffer[:size]))
	}
	require.NoError(t, remote.Close())
	for socket := polled.polled.Load(); !socket.hasPeerEnded.Load(); {
		socket.reader.suspend()
	}
	rest, err := io.ReadAll(polled)
	require.NoError(t, err)
	require.Equal(t, "e", string(rest))
}

func TestCloseEndsTheCallsOfAPolledSocket(t *testing.T) {
	polled, remote := openPolledConnection(t)
	failures := make(chan error)
	go func() {
		_, err := polled.Read(make([]byte, 1))
		failures <- err
	}()
	go func() {
		_, err := polled.Write(make([]byte, 64<<20))
		failures <- err
	}()
	_, err := remote.Read(make([]byte, 1))
	require.NoError(t, err)
	require.NoError(t, polled.Close())
	require.ErrorIs(t, <-failures, net.ErrClosed)
	require.ErrorIs(t, <-failures, net.ErrClosed)
	_, err = io.Copy(io.Discard, remote)
	require.NoError(t, err, "the peer must see the end of the stream")
}

// openReceiverStreams returns streamCount streams over TCP to a server that runs handle for each.
func openReceiverStreams(t *testing.T, streamCount int, handle func(meshpb.Mesh_LinkServer) error) (server *Server, streams []meshpb.Mesh_LinkClient) {
	var client meshpb.MeshClient
	streams = append(streams, openLoopbackStream(t, func(created *Server, pool *Pool) {
		server, client = created, meshpb.NewMeshClient(pool.Get(east, ClassBulk))
		meshpb.RegisterMeshServer(server.Allow(pki.RoleNode), scriptedService{handle: handle})
	}, Dedicated{}))
	for len(streams) < streamCount {
		stream, err := client.Link(t.Context(), Dedicated{})
		require.NoError(t, err)
		streams = append(streams, stream)
	}
	return server, streams
}

func exchangePing(t *testing.T, stream meshpb.Mesh_LinkClient, paddingSize int) {
	require.NoError(t, stream.Send(&meshpb.Batch{PingTime: 1, Padding: make([]byte, paddingSize)}))
	pong, err := stream.Recv()
	require.NoError(t, err)
	require.EqualValues(t, 1+paddingSize, pong.PingTime)
}

func TestReceiversGetEveryMessageWhileOneBlocks(t *testing.T) {
	isFirst, unblocked := make(chan struct{}), make(chan struct{})
	defer close(unblocked)
	server, streams := openReceiverStreams(t, 8, func(stream meshpb.Mesh_LinkServer) error {
		return RunReceiver(stream.Context(), func() error {
			if batch, err := stream.Recv(); err != nil {
				return err
			} else if batch.PingTime == 0 {
				close(isFirst)
				<-unblocked
			}
			return answerPings(stream)
		})
	})
	require.NoError(t, streams[0].Send(&meshpb.Batch{}))
	<-isFirst
	for _, stream := range streams[1:] {
		require.NoError(t, stream.Send(&meshpb.Batch{PingTime: 1}))
	}
	for _, size := range []int{0, 1, maxRecordPayload, maxRawTransferSize, 1 << 20, 0} {
		for _, stream := range streams[1:] {
			exchangePing(t, stream, size)
		}
	}
	watcher, err := server.getPoller()
	require.NoError(t, err)
	watcher.mu.Lock()
	assert.Len(t, watcher.sockets, len(streams))
	watcher.mu.Unlock()
	for _, stream := range streams[1:] {
		require.NoError(t, stream.CloseSend())
		_, err := stream.Recv()
		require.Equal(t, io.EOF, err)
	}
}

func TestStatusOfAHandlerOutlastsItsSuspendedReceiver(t *testing.T) {
	mayReturn, receiverResult := make(chan struct{}), make(chan error, 1)
	_, streams := openReceiverStreams(t, 1, func(stream meshpb.Mesh_LinkServer) error {
		go func() { receiverResult <- RunReceiver(stream.Context(), func() error { return answerPings(stream) }) }()
		<-mayReturn
		return status.Error(codes.Aborted, "the handler has ended")
	})
	exchangePing(t, streams[0], 0)
	close(mayReturn)
	_, err := streams[0].Recv()
	require.Equal(t, codes.Aborted, status.Code(err))
	require.Error(t, <-receiverResult)
}

func TestStopEndsSuspendedReceivers(t *testing.T) {
	server, streams := openReceiverStreams(t, 3, func(stream meshpb.Mesh_LinkServer) error {
		return RunReceiver(stream.Context(), func() error { return answerPings(stream) })
	})
	for _, stream := range streams {
		exchangePing(t, stream, 0)
	}
	server.Stop()
	for _, stream := range streams {
		_, err := stream.Recv()
		require.Error(t, err)
	}
}

func TestPollerPausesOnlyForFrequentIndependentEvents(t *testing.T) {
	for name, load := range map[string]struct {
		socketCount int
		interval    time.Duration
		expected    bool
	}{
		"many clients":                  {100, pollPause / 4, true},
		"rare events":                   {100, 2 * pollPause, false},
		"one client that awaits":        {1, pollPause / 4, false},
		"few clients that await, paced": {3, pollPause / 3, false},
	} {
		pacer, now, previousTimes := pollPacer{isBusy: !load.expected}, time.Unix(1, 0), make([]time.Time, load.socketCount)
		for index := range 4 * pacingEventCount {
			now = now.Add(load.interval)
			pacer.recordEvent(previousTimes[index%load.socketCount], now)
			previousTimes[index%load.socketCount] = now
		}
		assert.Equal(t, load.expected, pacer.isBusy, name)
	}
}
