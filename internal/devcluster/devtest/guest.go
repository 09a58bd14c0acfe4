package devtest

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/devcluster"
)

const (
	// guestScriptVariable is the path of scripts/guest/run.sh. If it is set, Run uses a guest kernel.
	guestScriptVariable = "GUEST_SCRIPT"
	// guestClusterVariable is the directory of the cluster whose mounts the guest runs.
	guestClusterVariable = "KIVO_GUEST_CLUSTER"
)

// Run calls test with a cluster from Start. It must be the only test that this process runs.
//
// Under `make test-guest`, the nodes stay on this kernel, because emulation is too slow for them. The mounts
// run in a guest, where the process is executed again with the same arguments and test is called.
func Run(t *testing.T, test func(*Cluster), flags ...string) {
	t.Helper()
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
