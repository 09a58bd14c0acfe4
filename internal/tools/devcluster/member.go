package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/mount/supervisor"
	"github.com/kivane/kivo/internal/mount/threadinfo"
)

// member is a node or a mount, and its current process.
type member struct {
	Member     // State and the PIDs are unset.
	isMount    bool
	directory  string
	executable string

	// operationMu serializes starts and faults.
	operationMu sync.Mutex
	process     atomic.Pointer[process]
}

func (member *member) getStatePath() string {
	return getRunPath(member.directory, member.Name+".state")
}

// GetMountFlags returns the flags that kivo mount needs if it inherits the privileges of this process.
func GetMountFlags() []string {
	if threadinfo.CheckAccess() != nil {
		return []string{"--allow-hidden-callers"}
	}
	return nil
}

// start does nothing but wait for readiness if the member is running.
func (member *member) start(ctx context.Context) error {
	if !member.process.Load().isRunning() {
		arguments := []string{"server", "--config", member.Config}
		if member.isMount {
			if err := member.prepareMountPoint(); err != nil {
				return err
			}
			arguments = append([]string{
				"mount", member.Path, "--config", member.Config, "--name", member.Name,
				"--state-file", member.getStatePath(), "--metrics-address", member.HTTPAddress,
			}, GetMountFlags()...)
		}
		child, err := startProcess(member.directory, member.executable, member.Name, arguments...)
		if err != nil {
			return err
		}
		member.process.Store(child)
	}
	return member.process.Load().waitUntil(ctx, func() error {
		switch {
		case member.describe().State == StatePaused:
			return nil
		case member.isMount:
			_, err := member.findPID()
			return err
		default:
			return member.checkEndpoint(ctx, "/healthz")
		}
	})
}

func (member *member) prepareMountPoint() error {
	if err := os.Remove(member.getStatePath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return cmp.Or(supervisor.ForceUnmount(member.Path), os.MkdirAll(member.Path, 0o755))
}

// waitUntilWritable waits until a file can be created in a mount.
func (member *member) waitUntilWritable(ctx context.Context) error {
	return member.process.Load().waitUntil(ctx, func() error {
		result := make(chan error, 1)
		go func() { result <- checkWritable(filepath.Join(member.Path, ".kivo-dev-"+member.Name)) }()
		select {
		case err := <-result:
			return err
		case <-ctx.Done():
			return errors.New("a write to the mount did not return")
		}
	})
}

// checkWritable accepts a full volume, which must be mountable so that files can be deleted.
func checkWritable(path string) error {
	err := cmp.Or(os.WriteFile(path, nil, 0o600), os.Remove(path))
	if errors.Is(err, syscall.ENOSPC) {
		return nil
	}
	return err
}

var endpointClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

func (member *member) checkEndpoint(ctx context.Context, path string) error {
	_, err := exchangeHTTP(ctx, endpointClient, http.MethodGet, "http://"+member.HTTPAddress+path)
	return err
}

// exchangeHTTP returns the body of a successful response, or an error with the body of a failed one.
func exchangeHTTP(ctx context.Context, client *http.Client, method, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = errors.New(strings.TrimSpace(string(body)))
	}
	return body, err
}

// findPID returns the process that faults apply to: the node, or the mount's daemon.
func (member *member) findPID() (int, error) {
	child := member.process.Load()
	if !child.isRunning() {
		return 0, fmt.Errorf("%s is not running", member.Name)
	}
	if !member.isMount {
		return child.handle.Pid, nil
	}
	state, err := supervisor.ReadState(member.getStatePath())
	if err != nil {
		return 0, err
	}
	if stat, err := readProcessStat(state.DaemonPID); err != nil || stat.PPID != child.handle.Pid || stat.State == "Z" {
		return 0, fmt.Errorf("the daemon of %s is restarting", member.Name)
	}
	return state.DaemonPID, nil
}

func (member *member) describe() Member {
	description := member.Member
	description.State = StateStopped
	if child := member.process.Load(); child.isRunning() {
		description.State = StateRunning
		description.PID, _ = member.findPID()
		if isPaused(description.PID) {
			description.State = StatePaused
		}
		if member.isMount {
			description.SupervisorPID = child.handle.Pid
		}
	}
	return description
}

// signal sends a signal to findPID, and waits until hasEffect is true for that PID. It ignores a stopped member.
func (member *member) signal(ctx context.Context, signal syscall.Signal, hasEffect func(pid int) bool) error {
	child := member.process.Load()
	if !child.isRunning() {
		return nil
	}
	var pid int
	if err := child.waitUntil(ctx, func() (err error) { pid, err = member.findPID(); return err }); err != nil {
		return err
	}
	if err := syscall.Kill(pid, signal); err != nil {
		return fmt.Errorf("signal %s: %w", member.Name, err)
	}
	return pollUntil(ctx, func() (bool, error) { return hasEffect(pid) || !child.isRunning(), nil })
}

func (member *member) pause(ctx context.Context) error {
	return member.signal(ctx, syscall.SIGSTOP, isPaused)
}

func (member *member) resume(ctx context.Context) error {
	return member.signal(ctx, syscall.SIGCONT, func(pid int) bool { return !isPaused(pid) })
}

// kill leaves a mount's supervisor running, which starts a new daemon.
func (member *member) kill(ctx context.Context) error {
	if !member.isMount {
		member.process.Load().kill()
		return nil
	}
	return member.signal(ctx, syscall.SIGKILL, func(killed int) bool {
		pid, _ := member.findPID()
		return pid != killed
	})
}

func (member *member) stop(context.Context) error {
	member.process.Load().stop()
	if member.isMount {
		return supervisor.ForceUnmount(member.Path)
	}
	return nil
}

func (member *member) wipe(context.Context) error {
	// The path comes from a file that users may edit.
	if !strings.HasPrefix(member.Path, filepath.Dir(member.Config)+string(filepath.Separator)) {
		return fmt.Errorf("data directory %s of %s is not in the directory of its configuration; refusing to delete it", member.Path, member.Name)
	}
	member.process.Load().kill()
	return os.RemoveAll(member.Path)
}

// failDisk makes every write of the running node to a file fail, with EFBIG.
func (member *member) failDisk(context.Context) error {
	child := member.process.Load()
	if !child.isRunning() {
		return nil
	}
	return os.NewSyscallError("prlimit", unix.Prlimit(child.handle.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
}

func (member *member) getSnapshotPath() string { return member.Path + ".snapshot" }

// takeSnapshot copies the data directory while the node is paused.
func (member *member) takeSnapshot(ctx context.Context) (err error) {
	if member.describe().State == StateRunning {
		defer func() { err = errors.Join(err, member.resume(ctx)) }()
	}
	if err := cmp.Or(member.pause(ctx), os.RemoveAll(member.getSnapshotPath())); err != nil {
		return err
	}
	return os.CopyFS(member.getSnapshotPath(), os.DirFS(member.Path))
}

func (member *member) restoreSnapshot(ctx context.Context) error {
	if _, err := os.Stat(member.getSnapshotPath()); err != nil {
		return fmt.Errorf("%s has no snapshot; run `kivo dev fault snapshot %[1]s` first: %w", member.Name, err)
	}
	if err := member.wipe(ctx); err != nil {
		return err
	}
	return os.CopyFS(member.Path, os.DirFS(member.getSnapshotPath()))
}
