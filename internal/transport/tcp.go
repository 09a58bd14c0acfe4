package transport

import (
	"context"
	"net"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// socketBufferSize, which the kernel doubles, lets one connection fill gRPC's stream window.
	socketBufferSize = streamWindowSize / 2
	// Slow start costs little below minWideAreaRoundTrip.
	minWideAreaRoundTrip = 2 * time.Millisecond
	// idleGap is below the retransmission timeout, after which Linux shrinks CUBIC's window.
	idleGap = 200 * time.Millisecond
	// busyPeriod is the time without an idleGap after which a connection returns to CUBIC.
	busyPeriod = 2 * time.Second
	// maxRetransmissionTimeout is the lowest that Linux 6.15 accepts. Without it the timeout doubles
	// during an outage, and a connection stays silent for as long again after the outage ends.
	maxRetransmissionTimeout = time.Second

	idleRestartSetting = "/proc/sys/net/ipv4/tcp_slow_start_after_idle"
)

// DialTCP is the Dialer for real networks.
func DialTCP(ctx context.Context, address string) (net.Conn, error) {
	dialer := net.Dialer{Control: configureSocket}
	connection, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return adaptToPath(connection.(*net.TCPConn)), nil
}

// ListenTCP opens the listener of a node.
func ListenTCP(ctx context.Context, address string) (net.Listener, error) {
	listenConfig := net.ListenConfig{Control: configureSocket}
	// A Multipath TCP socket refuses some of the options.
	listenConfig.SetMultipathTCP(false)
	listener, err := listenConfig.Listen(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return tcpListener{listener}, nil
}

type tcpListener struct{ net.Listener }

func (listener tcpListener) Accept() (net.Conn, error) {
	connection, err := listener.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return adaptToPath(connection.(*net.TCPConn)), nil
}

// configureSocket runs before the handshake, which fixes the window scale. An
// option that the process may not set keeps the system's default. SO_SNDBUF is no
// substitute for SO_SNDBUFFORCE: it is capped by wmem_max and disables autotuning.
func configureSocket(_, _ string, socket syscall.RawConn) error {
	setCongestionControl(socket, "cubic")
	return socket.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, socketBufferSize)
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, socketBufferSize)
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, int(maxRetransmissionTimeout.Milliseconds()))
	})
}

func setCongestionControl(socket syscall.RawConn, algorithm string) {
	_ = socket.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm)
	})
}

// adaptToPath returns a nonblockingConnection, inside a switchingConnection for a wide-area path on a system that restarts slow start after idle.
func adaptToPath(connection *net.TCPConn) net.Conn {
	socket, err := connection.SyscallConn()
	if err != nil {
		return connection
	}
	isWideArea := false
	_ = socket.Control(func(descriptor uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		isWideArea = err == nil && time.Duration(info.Rtt)*time.Microsecond >= minWideAreaRoundTrip
	})
	wrapped := nonblockingConnection{connection, socket}
	// gRPC sets this only on an unwrapped *net.TCPConn.
	setSendTimeout(wrapped, keepaliveTimeout)
	if !isWideArea {
		return wrapped
	}
	if setting, err := os.ReadFile(idleRestartSetting); err == nil && strings.TrimSpace(string(setting)) == "0" {
		return wrapped
	}
	return &switchingConnection{Conn: wrapped, setAlgorithm: func(algorithm string) { setCongestionControl(socket, algorithm) }, lastWriteTime: time.Now()}
}

// setSendTimeout sets TCP_USER_TIMEOUT on a result of adaptToPath, and ignores other connections. Linux closes the
// connection when data stays unacknowledged for timeout, and also when the peer's receive window stays closed that long.
func setSendTimeout(connection net.Conn, timeout time.Duration) {
	switch connection := connection.(type) {
	case *switchingConnection:
		setSendTimeout(connection.Conn, timeout)
	case nonblockingConnection:
		_ = connection.socket.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
		})
	}
}

// switchingConnection uses BBR while traffic is sparse and CUBIC while it is
// dense. CUBIC loses its window when idle. BBR keeps it, but on a busy connection
// it pauses for 200 ms every 10 s to measure the round trip. The window survives
// a switch. See journal/tcp.md.
type switchingConnection struct {
	net.Conn
	setAlgorithm func(algorithm string)

	mu            sync.Mutex
	lastWriteTime time.Time
	lastGapTime   time.Time // Zero while CUBIC is in use.
}

func (connection *switchingConnection) Write(data []byte) (int, error) {
	return connection.writeWith(connection.Conn.Write, data)
}

// TryWrite implements tryWriter.
func (connection *switchingConnection) TryWrite(data []byte) (int, error) {
	return connection.writeWith(connection.Conn.(tryWriter).TryWrite, data)
}

func (connection *switchingConnection) writeWith(write func([]byte) (int, error), data []byte) (int, error) {
	connection.mu.Lock()
	defer connection.mu.Unlock()
	now, isSparse := time.Now(), !connection.lastGapTime.IsZero()
	if now.Sub(connection.lastWriteTime) >= idleGap {
		if connection.lastGapTime = now; !isSparse {
			connection.setAlgorithm("bbr")
		}
	} else if isSparse && now.Sub(connection.lastGapTime) >= busyPeriod {
		connection.lastGapTime = time.Time{}
		connection.setAlgorithm("cubic")
	}
	size, err := write(data)
	connection.lastWriteTime = time.Now()
	return size, err
}
