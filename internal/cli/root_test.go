package cli

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func executeCommandLine(t *testing.T, commandLine string) (string, error) {
	t.Helper()
	var output bytes.Buffer
	root := newRootCommand()
	root.SetArgs(strings.Fields(commandLine))
	root.SetOut(&output)
	err := root.ExecuteContext(t.Context())
	return output.String(), err
}

func TestInvalidInputNamesTheCause(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv(configVariable, "")
	const nodes = " --node east=127.0.0.1:1 --node west=127.0.0.1:2 --node europe=127.0.0.1:3"
	for _, directory := range []string{"a", "b"} {
		_, err := executeCommandLine(t, "init --listen 127.0.0.1:0 --dir "+directory+nodes)
		require.NoError(t, err)
	}
	for source, destination := range map[string]string{"a/nodes/west-node-0": "a/nodes/east-node-0", "b/clients/east": "a/clients/east"} {
		for _, name := range []string{"tls.crt", "tls.key"} {
			require.NoError(t, os.Rename(filepath.Join(source, name), filepath.Join(destination, name)))
		}
	}
	require.NoError(t, os.MkdirAll("a/nodes/europe-node-0/data/photos", 0o700))

	for commandLine, expected := range map[string]string{
		"frobnicate":                                       `unknown command "frobnicate"`,
		"dev reboot":                                       `unknown command "reboot"`,
		"status --jsn":                                     "unknown flag: --jsn",
		"status --log-level loud":                          `--log-level is "loud"`,
		"status":                                           "pass --config FILE or set KIVO_CONFIG",
		"init --node east=a":                               "names 1 regions",
		"init --node east":                                 "expected REGION=HOST[:PORT]",
		"init --dir a" + nodes:                             "is not empty",
		"init --shards 016" + nodes:                        "the leading zero is ambiguous: write 16, or 14",
		"init --shards 0" + nodes:                          "shards is 0",
		"init --http-listen 7401" + nodes:                  `http_listen is "7401"`,
		"dev up --rtt east-asia=1ms":                       `unknown link "east-asia"`,
		"dev up --nodes-per-region 0":                      "--nodes-per-region is 0",
		"dev up --mounts-per-region -1":                    "--mounts-per-region is -1",
		"dev up --mounts-per-region 0 --dir a":             "is not empty",
		"dev fault kill east":                              "not running",
		"dev down --dir a":                                 "no dev cluster in a",
		"server --config a/admin.yaml":                     "this is a client or admin configuration",
		"status --config a/nodes/east-node-0/node.yaml":    "this is a node configuration",
		"status --config a/cluster.yaml":                   "this is a cluster file",
		"server --config a/nodes/east-node-0/node.yaml":    `is for node "west-node-0"`,
		"server --config a/nodes/west-node-0/node.yaml":    "tls.crt: no such file",
		"server --config a/nodes/europe-node-0/node.yaml":  `contains "photos" but no identity.json`,
		"status --config a/clients/east/client.yaml":       "certificate belongs to cluster",
		"status --config a/clients/west/client.yaml":       "expected an admin certificate",
		"cert issue east --config a/admin.yaml":            "already exists",
		"cert issue web --role node --config a/admin.yaml": `role is "node"`,
	} {
		_, err := executeCommandLine(t, commandLine)
		assert.ErrorContains(t, err, expected, "kivo %s", commandLine)
	}
	require.NoDirExists(t, "kivo-cluster")
	require.NoDirExists(t, ".kivo")
}

func TestEveryCommandHasHelpWithAnExample(t *testing.T) {
	var check func(command *cobra.Command)
	check = func(command *cobra.Command) {
		if !command.Hidden && !command.HasSubCommands() {
			assert.NotEmpty(t, command.Short, command.CommandPath())
			assert.True(t, command.Example != "" || command.Parent().Example != "" && command.Parent().HasParent(), command.CommandPath())
		}
		for _, child := range command.Commands() {
			check(child)
		}
	}
	check(newRootCommand())
}

func TestCompletionListsFaultActions(t *testing.T) {
	output, err := executeCommandLine(t, cobra.ShellCompRequestCmd+" dev fault p")
	require.NoError(t, err)
	require.Contains(t, output, "partition\n")
}
