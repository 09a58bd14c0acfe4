package devtest

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/tools/devcluster"
)

const (
	// isolatedVariable is set in the process that Run starts for one test.
	isolatedVariable = "KIVO_TEST_ISOLATED"
	// guestScriptVariable is the path of scripts/guest/run.sh. If it is set, Run uses a guest kernel.
	guestScriptVariable = "GUEST_SCRIPT"
	// guestClusterVariable is the directory of the cluster whose mounts the guest runs.
	guestClusterVariable = "KIVO_GUEST_CLUSTER"
)

// Run calls test with a cluster from Start, in a process of its own, which executes the calling test from its start.
// A shared process would hand every test's descriptors to the children of the others, which flush them on exec.
//
// Under `make test-guest`, the nodes stay on this kernel, because emulation is too slow for them. The mounts
// run in a guest, where the process is executed again with the same arguments and test is called.
func Run(t *testing.T, test func(*Cluster), flags ...string) {
	t.Helper()
	if !IsIsolated() {
		runInChildProcess(t)
		return
	}
	if directory := os.Getenv(guestClusterVariable); directory != "" {
		layout, err := devcluster.GetLayout(t.Context(), directory)
		require.NoError(t, err)
		cluster := &Cluster{Layout: layout, Executable: GetExecutable(t), t: t}
		t.Cleanup(cluster.printLogsOnFailure)
		test(cluster)
		return
	}
	cluster := Start(t, flags...)
	script := os.Getenv(guestScriptVariable)
	if script == "" {
		test(cluster)
		return
	}
	command := exec.Command(script, os.Args...)
	command.Env = append(os.Environ(), guestClusterVariable+"="+cluster.Directory, ExecutableVariable+"="+cluster.Executable)
	command.Stdout, command.Stderr, command.SysProcAttr = os.Stdout, os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	require.NoError(t, command.Run(), "the test failed in the guest")
}

func runInChildProcess(t *testing.T) {
	t.Helper()
	if testing.Short() {
		t.Skip("dev clusters do not run with -short")
	}
	RequireFUSE(t)
	pattern := "^" + t.Name() + "$"
	if _, subtests, isFiltered := strings.Cut(flag.Lookup("test.run").Value.String(), "/"); isFiltered {
		pattern += "/" + subtests
	}
	command := exec.Command(os.Args[0], "-test.v", "-test.timeout=5m", "-test.run="+pattern)
	command.Env = append(os.Environ(), isolatedVariable+"=1")
	output, err := command.CombinedOutput()
	t.Logf("%s", output)
	require.NoError(t, err)
}

// IsIsolated reports whether this is the process that Run has started for one test.
func IsIsolated() bool { return os.Getenv(isolatedVariable) != "" }

// IsGuest reports whether the test runs in an emulated guest.
func IsGuest() bool { return os.Getenv(guestClusterVariable) != "" }

// RequireGuest skips the test unless Run would execute it in a guest.
func RequireGuest(t *testing.T) {
	t.Helper()
	if os.Getenv(guestScriptVariable) == "" && !IsGuest() {
		t.Skip("runs only under make test-guest")
	}
}

// SuspendGuest suspends the guest to RAM for duration. It refuses to suspend any other machine.
// The 9p driver does not resume, so afterwards an access to a file of the host blocks unless it is cached. So does
// the exit of a process, and the guest therefore stops when the test function returns, before earlier cleanups.
func SuspendGuest(t *testing.T, duration time.Duration) {
	t.Helper()
	commandLine, err := os.ReadFile("/proc/cmdline")
	require.NoError(t, err)
	require.Contains(t, string(commandLine), "kivo_guest")
	for _, path := range []string{os.Args[0], GetExecutable(t)} {
		_, err := os.ReadFile(path)
		require.NoError(t, err)
	}
	t.Cleanup(func() {
		status := map[bool]string{false: "0", true: "1"}[t.Failed()]
		require.NoError(t, os.WriteFile("/run/status", []byte(status), 0))
		select {}
	})
	require.NoError(t, os.WriteFile("/sys/class/rtc/rtc0/wakealarm", fmt.Appendf(nil, "+%.0f", duration.Seconds()), 0))
	require.NoError(t, os.WriteFile("/sys/power/state", []byte("mem"), 0))
}
