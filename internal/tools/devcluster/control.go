package devcluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/kivane/kivo/internal/mount/supervisor"
)

const (
	socketName = "control.sock"
	// lockTimeout covers a controller that is stopping its mounts and then its nodes.
	lockTimeout = 3 * stopTimeout
)

// ErrNotRunning is returned for a directory whose controller does not run.
var ErrNotRunning = errors.New("the dev cluster is not running")

// GetLayout describes the running cluster in directory.
func GetLayout(ctx context.Context, directory string) (*Layout, error) {
	return callForLayout(ctx, directory, http.MethodGet, "/layout")
}

// ClearFaults ends all faults of the running cluster in directory, and waits until the mounts are writable.
func ClearFaults(ctx context.Context, directory string) (*Layout, error) {
	return callForLayout(ctx, directory, http.MethodPost, "/up")
}

// Fault applies action to target in the running cluster in directory, and returns once it has taken effect.
func Fault(ctx context.Context, directory string, action Action, target string) error {
	_, err := callController(ctx, directory, http.MethodPost, formatFaultPath(action, target, 0))
	return err
}

// DelayTraffic is Fault for the action Delay.
func DelayTraffic(ctx context.Context, directory, target string, delay time.Duration) error {
	_, err := callController(ctx, directory, http.MethodPost, formatFaultPath(Delay, target, delay))
	return err
}

func formatFaultPath(action Action, target string, delay time.Duration) string {
	return "/fault?" + url.Values{"action": {string(action)}, "target": {target}, "delay": {delay.String()}}.Encode()
}

// Down unmounts and stops the cluster in directory, in whatever state it is, and keeps its data.
func Down(ctx context.Context, directory string) error {
	if _, err := readSettings(directory); err != nil {
		return err
	}
	// The lock shows whether the controller has stopped, also if it exits during this call.
	_, _ = callController(ctx, directory, http.MethodPost, "/down")
	lock, err := lockAndCleanUp(ctx, directory)
	if err != nil {
		return err
	}
	return lock.Close()
}

func callForLayout(ctx context.Context, directory, method, path string) (*Layout, error) {
	body, err := callController(ctx, directory, method, path)
	if err != nil {
		return nil, err
	}
	layout := &Layout{}
	return layout, json.Unmarshal(body, layout)
}

func callController(ctx context.Context, directory, method, path string) ([]byte, error) {
	var connection net.Conn
	if err := withSocketPath(directory, func(socketPath string) (err error) {
		connection, err = net.Dial("unix", socketPath)
		return err
	}); errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ECONNREFUSED) {
		return nil, fmt.Errorf("%w in %s; start it with `kivo dev up`", ErrNotRunning, directory)
	} else if err != nil {
		return nil, err
	}
	defer connection.Close()
	dial := func(context.Context, string, string) (net.Conn, error) { return connection, nil }
	return exchangeHTTP(ctx, &http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}, method, "http://controller"+path)
}

// withSocketPath calls use with a short alias of the control socket, because a socket path is limited to 107 bytes.
func withSocketPath(directory string, use func(socketPath string) error) error {
	parent, err := os.Open(getRunPath(directory, ""))
	if err != nil {
		return err
	}
	defer parent.Close()
	return use(fmt.Sprintf("/proc/self/fd/%d/%s", parent.Fd(), socketName))
}

// controlHandler executes the requests of the control socket.
type controlHandler interface {
	getLayout() *Layout
	startAll(ctx context.Context) error
	injectFault(ctx context.Context, action Action, target string, delay time.Duration) error
}

// serveControl serves the control socket. stop returns once all requests, which end with ctx, have returned.
func serveControl(ctx context.Context, directory string, cluster controlHandler, requestStop func()) (stop func(), err error) {
	var listener *net.UnixListener
	if err := withSocketPath(directory, func(socketPath string) (err error) {
		listener, err = net.ListenUnix("unix", &net.UnixAddr{Name: socketPath})
		return cmp.Or(err, os.Chmod(socketPath, 0o600))
	}); err != nil {
		return nil, fmt.Errorf("create the control socket: %w", err)
	}
	listener.SetUnlinkOnClose(false)
	mux := http.NewServeMux()
	handle := func(pattern string, run func(query url.Values) error) {
		mux.HandleFunc(pattern, func(response http.ResponseWriter, request *http.Request) {
			if err := run(request.URL.Query()); err != nil {
				http.Error(response, err.Error(), http.StatusBadRequest)
				return
			}
			_ = json.NewEncoder(response).Encode(cluster.getLayout())
		})
	}
	handle("GET /layout", func(url.Values) error { return nil })
	handle("POST /up", func(url.Values) error { return cluster.startAll(ctx) })
	handle("POST /down", func(url.Values) error { requestStop(); return nil })
	handle("POST /fault", func(query url.Values) error {
		delay, err := time.ParseDuration(query.Get("delay"))
		if err != nil {
			return err
		}
		return cluster.injectFault(ctx, Action(query.Get("action")), query.Get("target"), delay)
	})
	server := &http.Server{Handler: mux, ReadHeaderTimeout: time.Second}
	go server.Serve(listener) //nolint:errcheck // Serve ends with Shutdown.
	return func() { _ = server.Shutdown(context.WithoutCancel(ctx)) }, nil
}

// lockAndCleanUp waits until no controller runs in directory, and removes the processes, mounts and socket that a killed one left.
func lockAndCleanUp(ctx context.Context, directory string) (io.Closer, error) {
	ctx, cancel := context.WithTimeout(ctx, lockTimeout)
	defer cancel()
	lock, err := os.OpenFile(getRunPath(directory, "lock"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	err = pollUntil(ctx, func() (bool, error) {
		err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		return err == nil, err
	})
	if err != nil {
		err = fmt.Errorf("another `kivo dev up` is running in %s: %w", directory, err)
	} else {
		err = errors.Join(killOrphans(ctx, directory), unmountAll(directory), os.RemoveAll(getRunPath(directory, socketName)))
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

func unmountAll(directory string) error {
	root, err := filepath.Abs(filepath.Join(directory, "mnt"))
	if err != nil {
		return err
	}
	entries, err := os.ReadDir(root)
	for _, entry := range entries {
		err = errors.Join(err, supervisor.ForceUnmount(filepath.Join(root, entry.Name())))
	}
	return err
}
