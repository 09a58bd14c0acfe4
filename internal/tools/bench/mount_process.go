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
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kivane/kivo/internal/mount/supervisor"
)

const (
	mountPollInterval = 20 * time.Millisecond
	// unmountTimeout is the time between SIGTERM and SIGKILL.
	unmountTimeout = 20 * time.Second
	// maxStartingMountCount keeps the start of many mounts from delaying the heartbeats of those that run.
	maxStartingMountCount = 32
)

// mounter starts one mount for each client process.
type mounter struct {
	config *Config
	// portHolder keeps other programs from the port on which each mount serves metrics, at a loopback address of its own.
	// A port that was only found free could be taken before the mount binds it.
	portHolder net.Listener
	mountCount atomic.Uint32
	starting   chan struct{}
}

// newMounter returns a mounter whose portHolder the caller must close.
func newMounter(config *Config) (*mounter, error) {
	portHolder, err := net.Listen("tcp", "127.0.0.1:0")
	return &mounter{config: config, portHolder: portHolder, starting: make(chan struct{}, maxStartingMountCount)}, err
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
	if err := os.MkdirAll(mount.path, 0o755); err != nil {
		return nil, err
	}
	m.starting <- struct{}{}
	defer func() { <-m.starting }()
	if ctx.Err() != nil {
		return nil, errors.Join(ctx.Err(), os.Remove(mount.path))
	}
	mount.metricsAddress = m.allocateMetricsAddress()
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
		return nil, errors.Join(err, os.Remove(mount.path))
	}
	mount.processGroup = command.Process.Pid
	go func() {
		defer close(mount.exited)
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

// allocateMetricsAddress cycles through the hosts of 127.128.0.0/10.
func (m *mounter) allocateMetricsAddress() string {
	number := m.mountCount.Add(1)
	host := net.IPv4(127, 128+byte(number>>16)%64, byte(number>>8), byte(number))
	return (&net.TCPAddr{IP: host, Port: m.portHolder.Addr().(*net.TCPAddr).Port}).String()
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
