package bench

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kivane/kivo/internal/mount/supervisor"
)

const (
	mountPollInterval = 20 * time.Millisecond
	// unmountTimeout is the time between SIGTERM and SIGKILL.
	unmountTimeout = 20 * time.Second
	// metricsHost is not the source address of outgoing connections, so they never take a port that was found free.
	metricsHost = "127.0.0.2"
)

// mounter starts one mount for each client process.
type mounter struct {
	config *Config
	// metricsAddresses is the set of the addresses that running mounts use.
	metricsAddresses sync.Map
}

// mountProcess is a running "kivo mount".
type mountProcess struct {
	path, metricsAddress string
	terminate            func()
	// processGroup has the supervisor and its daemon. isKilled is set before both get SIGKILL.
	processGroup int
	isKilled     atomic.Bool
	// killed is closed when the dead mount has been detached.
	killed chan struct{}
	// exited is closed when the process has exited with exitErr.
	exited  chan struct{}
	exitErr error
}

// startMount returns when the mount is ready.
func (m *mounter) startMount(ctx context.Context, target Target, name string) (*mountProcess, error) {
	mount := &mountProcess{path: filepath.Join(m.config.MountDirectory, m.config.RunID+"-"+name), killed: make(chan struct{}), exited: make(chan struct{})}
	err := os.MkdirAll(mount.path, 0o755)
	if err == nil {
		mount.metricsAddress, err = m.reserveMetricsAddress()
	}
	if err != nil {
		return nil, err
	}
	stateFile := mount.getStateFile()
	running, terminate := context.WithCancel(context.WithoutCancel(ctx))
	command := exec.CommandContext(running, m.config.MountCommand[0], slices.Concat(m.config.MountCommand[1:], []string{
		"--config", target.ConfigPath, "--region", target.Region, "--name", "bench-" + name, "--log-level", "warn",
		"--state-file", stateFile, "--metrics-address", mount.metricsAddress, mount.path,
	})...)
	command.Stderr, command.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Setpgid: true}
	command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(syscall.SIGTERM) }, unmountTimeout
	mount.terminate = terminate
	if err := command.Start(); err != nil {
		terminate()
		m.metricsAddresses.Delete(mount.metricsAddress)
		return nil, errors.Join(err, os.Remove(mount.path))
	}
	mount.processGroup = command.Process.Pid
	go func() {
		defer close(mount.exited)
		defer m.metricsAddresses.Delete(mount.metricsAddress)
		if err := command.Wait(); !errors.Is(err, context.Canceled) {
			mount.exitErr = err
		}
	}()
	for {
		if _, err := os.Stat(stateFile); err == nil {
			return mount, nil
		}
		select {
		case <-time.After(mountPollInterval):
			continue
		case <-mount.exited:
		case <-ctx.Done():
		}
		return nil, errors.Join(fmt.Errorf("mount %s did not become ready", mount.path), ctx.Err(), mount.unmount())
	}
}

func (m *mounter) reserveMetricsAddress() (string, error) {
	for {
		listener, err := net.Listen("tcp", metricsHost+":0")
		if err != nil {
			return "", err
		}
		address := listener.Addr().String()
		if err := listener.Close(); err != nil {
			return "", err
		}
		if _, isReserved := m.metricsAddresses.LoadOrStore(address, nil); !isReserved {
			return address, nil
		}
	}
}

func (p *mountProcess) ScrapeCounters(ctx context.Context) (Counters, error) {
	return ScrapeCounters(ctx, "http://"+p.metricsAddress+"/metrics")
}

func (p *mountProcess) getStateFile() string { return p.path + ".json" }

// kill leaves the mount's leases, locks and session to expire.
func (p *mountProcess) kill() error {
	defer close(p.killed)
	return errors.Join(syscall.Kill(-p.processGroup, syscall.SIGKILL), supervisor.ForceUnmount(p.path), os.Remove(p.getStateFile()))
}

func (p *mountProcess) unmount() error {
	if p.isKilled.Load() {
		<-p.killed
		p.terminate()
		<-p.exited
		return os.Remove(p.path)
	}
	p.terminate()
	<-p.exited
	return errors.Join(p.exitErr, os.Remove(p.path))
}
