package backup_test

import (
	"cmp"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/tools/backup/objectstore/storetest"
	"github.com/kivane/kivo/internal/tools/devcluster/devtest"
)

// describeTree prints what a restore keeps. A mount may show a directory's time with a delay, so that is omitted.
const describeTree = `{ find . -type d -printf '%p %m %U %G\n' -o -printf '%p %y %m %U %G %n %s %T@ %l\n'; find . -type f -exec cksum {} +; } | sort`

func TestCommandsMoveATreeToANewCluster(t *testing.T) {
	s3 := storetest.StartSeaweedFS(t)
	source, target := devtest.Start(t, "--shards", "4"), devtest.Start(t, "--shards", "2")
	sourceMount, targetMount := filepath.Join(source.Directory, "mnt/east-0"), filepath.Join(target.Directory, "mnt/east-0")
	for name, location := range map[string]string{"directory": filepath.Join(t.TempDir(), "repository"), "s3": "s3://" + storetest.Bucket + "/kivo"} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			// Nothing is inherited, so the commands know no other endpoint or credentials.
			environment := []string{
				"PATH=" + os.Getenv("PATH"), "KIVO=" + source.Executable, "TREE=" + name, "KIVO_BACKUP_REPOSITORY=" + location,
				"SOURCE=" + source.AdminConfig, "TARGET=" + target.AdminConfig, "KEY=" + directory + "/key",
				"AWS_ENDPOINT_URL=" + s3.Endpoint, "AWS_ACCESS_KEY_ID=" + s3.AccessKeyID, "AWS_SECRET_ACCESS_KEY=" + s3.SecretAccessKey,
			}
			runScript := func(workingDirectory, script string) (string, error) {
				command := exec.Command("sh", "-ec", script)
				command.Dir, command.Env = cmp.Or(workingDirectory, directory), environment
				output, err := command.CombinedOutput()
				return string(output), err
			}
			requireSuccess := func(workingDirectory, script string) string {
				output, err := runScript(workingDirectory, script)
				require.NoError(t, err, "%s\n%s", script, output)
				return output
			}
			requireFailure := func(script, expected string) {
				output, err := runScript("", script)
				require.Error(t, err, script)
				require.Contains(t, output, expected)
			}
			requireFailure(`$KIVO backup create --config $SOURCE`, "a new repository needs --key")
			requireFailure(`$KIVO backup list`, "there is no repository")
			requireFailure(`$KIVO backup create --config $SOURCE --no-encryption --repository `+sourceMount+"/repository", "inside the volume")
			requireSuccess(sourceMount, `$KIVO backup new-key $KEY; mkdir -p $TREE/a; cd $TREE
				head -c 5M /dev/urandom >large; head -c 99K /dev/urandom >a/small; ln a/small link; ln -s large symlink; mkfifo fifo
				$KIVO backup create --config $SOURCE --key $KEY
				echo more >>link; head -c 5M /dev/urandom >large; mv a b
				$KIVO backup create --config $SOURCE --key $KEY`)
			require.Contains(t, requireSuccess("", `$KIVO backup prune --key $KEY --keep 1`), "delete ")
			require.Contains(t, requireSuccess("", `$KIVO backup verify --key $KEY`), "is intact")
			requireFailure(`$KIVO backup restore --config $TARGET --key $KEY latest /absent`, "does not exist")
			requireSuccess("", `$KIVO backup restore --config $TARGET --key $KEY latest /$TREE; $KIVO backup restore --key $KEY latest /$TREE --to-local copy`)
			expected := requireSuccess(filepath.Join(sourceMount, name), describeTree)
			require.Equal(t, expected, requireSuccess(filepath.Join(targetMount, name), describeTree))
			require.Equal(t, expected, requireSuccess(filepath.Join(directory, "copy"), describeTree))
		})
	}
}
