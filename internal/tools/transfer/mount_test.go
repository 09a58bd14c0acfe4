package transfer_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/tools/devcluster/devtest"
)

// runWithoutConfig returns the output of kivo, which runs as user unless that is nil.
func runWithoutConfig(executable string, user *syscall.Credential, arguments ...string) (string, error) {
	command := exec.Command(executable, arguments...)
	command.Env, command.Dir, command.SysProcAttr = []string{}, "/", &syscall.SysProcAttr{Credential: user}
	output, err := command.CombinedOutput()
	return string(output), err
}

func requireContent(t *testing.T, path, expected string) {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, string(content))
}

func TestCommandsOnMounts(t *testing.T) {
	devtest.Run(t, func(cluster *devtest.Cluster) {
		east, europe := filepath.Join(cluster.Directory, "mnt/east-0"), filepath.Join(cluster.Directory, "mnt/europe-0")
		source := t.TempDir()
		require.NoError(t, os.Mkdir(source+"/inner", 0o755))
		require.NoError(t, os.WriteFile(source+"/inner/file", []byte("old"), 0o644))
		requireSuccess := func(t *testing.T, arguments ...string) {
			t.Helper()
			output, err := runWithoutConfig(cluster.Executable, nil, arguments...)
			require.NoError(t, err, output)
			require.NotContains(t, output, "going through the mount")
		}
		requireFailure := func(t *testing.T, user *syscall.Credential, executable, expected string, arguments ...string) {
			t.Helper()
			output, err := runWithoutConfig(executable, user, arguments...)
			require.EqualError(t, err, "exit status 1", output)
			require.Contains(t, output, expected)
		}

		t.Run("all kernels see each change on return", func(t *testing.T) {
			for _, content := range []string{"old", "new"} {
				require.NoError(t, os.WriteFile(source+"/inner/file", []byte(content), 0o644))
				requireSuccess(t, "cp", "-rT", source, europe+"/site")
				requireContent(t, europe+"/site/inner/file", content)
				requireContent(t, east+"/site/inner/file", content)
			}
			requireFailure(t, nil, cluster.Executable, "into itself", "cp", "-r", east+"/site", europe+"/site/inner")
			requireFailure(t, nil, cluster.Executable, "into itself", "cp", "-r", cluster.Directory, europe+"/site")
			requireFailure(t, nil, cluster.Executable, "refusing to remove the root", "rm", "-r", europe)
			requireSuccess(t, "rm", "-r", europe+"/site")
			require.NoFileExists(t, europe+"/site/inner/file")
			require.NoFileExists(t, east+"/site/inner/file")
		})
		t.Run("a copy has the unsaved writes of its mount", func(t *testing.T) {
			// A child would flush a descriptor of this process, so the shell holds it, and closes it only after the copy.
			script := `(exec 1>"$1/unsaved"; printf content; kill -STOP $BASHPID) &
				until grep -q stopped /proc/$!/status; do sleep 0.01; done
				"$2" cp "$1/unsaved" "$3"; status=$?; kill -CONT $!; wait; exit $status`
			copyPath := filepath.Join(t.TempDir(), "copy")
			output, err := exec.Command(devtest.RequireTool(t, "bash"), "-c", script, "bash", europe, cluster.Executable, copyPath).CombinedOutput()
			require.NoError(t, err, "%s", output)
			requireContent(t, copyPath, "content")
		})
		if os.Geteuid() != 0 {
			return
		}
		t.Run("other mounts are respected", func(t *testing.T) {
			require.NoError(t, os.MkdirAll(europe+"/outer/nested", 0o755))
			if err := syscall.Mount(source, europe+"/outer/nested", "", syscall.MS_BIND, ""); err != nil {
				t.Skipf("cannot mount: %v", err)
			}
			defer func() { require.NoError(t, syscall.Unmount(europe+"/outer/nested", syscall.MNT_DETACH)) }()
			requireFailure(t, nil, cluster.Executable, "refusing to remove the root", "rm", "-r", europe+"/outer")
			require.FileExists(t, source+"/inner/file")

			readOnly := t.TempDir()
			require.NoError(t, syscall.Mount(east, readOnly, "", syscall.MS_BIND, ""))
			defer func() { require.NoError(t, syscall.Unmount(readOnly, syscall.MNT_DETACH)) }()
			require.NoError(t, syscall.Mount("", readOnly, "", syscall.MS_BIND|syscall.MS_REMOUNT|syscall.MS_RDONLY, ""))
			requireFailure(t, nil, cluster.Executable, "read-only", "rm", "-r", readOnly+"/outer")
			requireFailure(t, nil, cluster.Executable, "read-only", "sync", source, readOnly+"/new")
		})
		t.Run("a user without the key goes through the mount", func(t *testing.T) {
			executable := filepath.Join(filepath.Dir(source), "kivo")
			require.NoError(t, exec.Command("cp", cluster.Executable, executable).Run())
			for _, path := range []string{executable, source, filepath.Dir(source), filepath.Dir(cluster.Directory)} {
				require.NoError(t, os.Chmod(path, 0o755))
			}
			require.NoError(t, os.Mkdir(europe+"/home", 0o755))
			require.NoError(t, os.Chown(europe+"/home", userID, primaryGroup))
			user := &syscall.Credential{Uid: userID, Gid: primaryGroup}
			output, err := runWithoutConfig(executable, user, "sync", source, europe+"/home/site")
			require.NoError(t, err, output)
			require.Contains(t, output, "going through the mount")
			var copied syscall.Stat_t
			require.NoError(t, syscall.Stat(east+"/home/site/inner/file", &copied))
			require.EqualValues(t, userID, copied.Uid)
			requireFailure(t, user, executable, "permission denied", "sync", source, europe+"/site")
			requireFailure(t, user, executable, "permission denied", "rm", "-r", europe+"/home")
			require.NoDirExists(t, east+"/home/site")
			require.DirExists(t, east+"/home")
		})
	})
}
