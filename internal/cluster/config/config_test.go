package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const clusterText = `version: 1
id: sample
regions: [east, west, europe]
shards: 16
placement_groups: 256
nodes:
  - {id: 1, name: east-node-0, region: east, address: "10.1.0.1:7400"}
  - {id: 2, name: west-node-0, region: west, address: "10.2.0.1:7400"}
  - {id: 3, name: europe-node-0, region: europe, address: "10.3.0.1:7400"}
`

const nodeText = `id: 2
name: west-node-0
region: west
address: 10.2.0.1:7400
cluster: cluster.yaml
tls:
  ca: /etc/kivo/ca.crt
  certificate: tls.crt
  key: tls.key
data_directory: data
capacity: 2 GiB
`

func loadEditedNode(t *testing.T, directory string, edit func(string) string) (*Node, error) {
	t.Helper()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "cluster.yaml"), []byte(edit(clusterText)), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "node.yaml"), []byte(edit(nodeText)), 0o600))
	return LoadNode(filepath.Join(directory, "node.yaml"))
}

func TestLoadNodeAppliesDefaultsAndResolvesPaths(t *testing.T) {
	directory := t.TempDir()
	node, err := loadEditedNode(t, directory, strings.Clone)
	require.NoError(t, err)
	require.Equal(t, TLS{"/etc/kivo/ca.crt", directory + "/tls.crt", directory + "/tls.key"}, node.TLS)
	require.Equal(t, directory+"/data", node.DataDirectory)
	require.Equal(t, "10.2.0.1:7400", node.Listen)
	require.Equal(t, ByteSize(2<<30), node.Capacity)
	require.Equal(t, DefaultCacheSize, node.CacheSize)
}

func TestEquivalentFilesGiveTheSameResult(t *testing.T) {
	directory := t.TempDir()
	expected, err := loadEditedNode(t, directory, strings.Clone)
	require.NoError(t, err)
	for name, edit := range map[string]func(string) string{
		"CRLF":                         strings.NewReplacer("\n", "\r\n").Replace,
		"blank lines":                  strings.NewReplacer("\n", "  \n\n").Replace,
		"unit case":                    strings.NewReplacer("2 GiB", "2gib").Replace,
		"quoted numbers":               strings.NewReplacer("id: 2", `id: "2"`, "shards: 16", "shards: '16'").Replace,
		"unambiguous numbers":          strings.NewReplacer("id: 2", "id: 002", "256", "0x100").Replace,
		"disabled addresses":           strings.NewReplacer("capacity:", "http_listen: off\nproxy: None\ncapacity:").Replace,
		"merge keys":                   strings.NewReplacer("- {id: 1", "- &first {id: '1'", "{id: 3,", "{<<: *first, id: 3,").Replace,
		"no-break space before a unit": strings.NewReplacer("2 GiB", "2\u00a0GiB # \u00a0").Replace,
		"byte order mark":              func(text string) string { return "\ufeff" + text },
		"document markers":             func(text string) string { return "---\n" + text + "---\n" },
	} {
		actual, err := loadEditedNode(t, directory, edit)
		require.NoError(t, err, name)
		require.Equal(t, expected, actual, name)
	}
}

func TestInvalidFilesNameTheCause(t *testing.T) {
	for _, test := range []struct{ original, replacement, expected string }{
		{"version: 1", "version: 3", "version is 3"},
		{"shards: 16", "shards: 129", "shards is 129: expected 1 to 128"},
		{"shards: 16", "shards: 16\ndiscovery: {mars: 'localhost:7400'}", `discovery: unknown region "mars"`},
		{"shards: 16", "shards: 16\ndiscovery: {east: localhost}", `discovery: east is "localhost": expected HOST:PORT`},
		{"shards: 16", "shard: 16", "line 4: field shard not found"},
		{"shards: 16", "shards: 16\nshards: 8", `"shards" already defined`},
		{"shards: 16", "shards: 016", `line 4: shards is "016": the leading zero is ambiguous: write 16, or 14`},
		{"{id: 3", "{id: 010", `line 9: id is "010": the leading zero is ambiguous`},
		{"{id: 3", "{<<: {id: 010}", `line 9: id is "010": the leading zero is ambiguous`},
		{"{id: 3", "&self {<<: *self, id: 3", "contains itself"},
		{"{id: 3", "{port: 1, id: 3", "line 9: field port not found: expected one of address, id, name, region"},
		{"groups: 256", "groups: 1.024", `line 5: placement_groups is "1.024": expected a whole number`},
		{"groups: 256", "groups: 1,024", `line 5: placement_groups is "1,024": expected a whole number`},
		{"2 GiB", "2.000", `invalid size "2.000": a decimal point needs a unit`},
		{"directory: data", "directory: ~/kivo", `path "~/kivo" contains "~", which is not expanded`},
		{"directory: data", "directory: $STATE_DIRECTORY", `contains "$STATE_DIRECTORY", which is not expanded`},
		{"/etc/kivo/ca.crt", "/home/${USER}/ca.crt", `contains "${USER}", which is not expanded`},
		{"  key:", "\tkey:", "line 9 is indented with a tab"},
		{"  key:", "\u00a0\u00a0key:", "line 9 has U+00A0, a no-break space"},
		{"directory: data", "directory:\u00a0data", "line 10 has U+00A0, a no-break space"},
		{"directory: data", "directory: data\u200b", `line 10: data_directory is "data\u200b": remove the invisible character`},
		{"capacity:", "listen: off\ncapacity:", `listen is "off"`},
		{"west, europe]", "west]", "expected exactly 3"},
		{"west, europe]", "west, west]", `lists "west" twice`},
		{"{id: 3", "{id: 1", "id 1 is already used"},
		{"region: europe", "region: east", `region "europe" has no node`},
		{"region: europe", "region: Europe", `unknown region "Europe"`},
		{"10.3.0.1:7400", "10.3.0.1", `address is "10.3.0.1"`},
		{"10.3.0.1:7400", "10.3.0.1:74000", "at most 65535"},
		{"id: 2\n", "id: 3\n", "do not match"},
		{"2 GiB", "-2 GiB", `line 11: invalid size "-2 GiB"`},
		{"2 GiB", "1,5 GiB", `invalid size "1,5 GiB"`},
		{"data_directory: data", "", "data_directory is required"},
		{"  key: tls.key", "", "tls.key is required"},
		{"cluster: cluster.yaml", "cluster: missing.yaml", "missing.yaml: no such file"},
		{"capacity:", "---\ncapacity:", "more than one YAML document"},
		{nodeText, "", "file is empty"},
		{nodeText, strings.Repeat("#", MaxFileSize+1), "exceeds the limit"},
	} {
		_, err := loadEditedNode(t, t.TempDir(), strings.NewReplacer(test.original, test.replacement).Replace)
		require.ErrorContains(t, err, test.expected)
	}
}

func TestExistingPathWithShellSyntaxIsLiteral(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.MkdirAll(directory+"/~/kivo", 0o700))
	node, err := loadEditedNode(t, directory, strings.NewReplacer("directory: data", "directory: ~/kivo").Replace)
	require.NoError(t, err)
	require.Equal(t, directory+"/~/kivo", node.DataDirectory)
}

func TestFingerprintIgnoresOnlyAddressesAndNodeOrder(t *testing.T) {
	parse := func(text string) *Cluster {
		cluster := &Cluster{}
		require.NoError(t, decodeDocument([]byte(text), cluster))
		return cluster
	}
	expected := parse(clusterText).Fingerprint()
	moved := parse(strings.ReplaceAll(clusterText, "7400", "7500"))
	moved.Nodes[0], moved.Nodes[2] = moved.Nodes[2], moved.Nodes[0]
	require.Equal(t, expected, moved.Fingerprint())
	for original, replacement := range map[string]string{"16": "8", "256": "64", "[east, west": "[west, east", "{id: 3": "{id: 4"} {
		require.NotEqual(t, expected, parse(strings.Replace(clusterText, original, replacement, 1)).Fingerprint(), original)
	}
}

func FuzzValidClusterHasInitialMap(f *testing.F) {
	f.Add([]byte(clusterText))
	f.Fuzz(func(t *testing.T, content []byte) {
		cluster := &Cluster{}
		if decodeDocument(content, cluster) == nil && cluster.Validate() == nil {
			_, err := cluster.NewInitialMap()
			require.NoError(t, err)
		}
	})
}

func TestAddedNodesAreSeedsWithoutPlacements(t *testing.T) {
	original, extended := &Cluster{}, &Cluster{}
	require.NoError(t, decodeDocument([]byte(clusterText), original))
	require.NoError(t, decodeDocument([]byte(clusterText+`added_nodes: [{id: 4, name: east-node-1, region: east, address: "10.1.0.1:7400"}]`), extended))
	require.NoError(t, extended.Validate())
	require.Equal(t, original.Fingerprint(), extended.Fingerprint())
	expected, err := original.NewInitialMap()
	require.NoError(t, err)
	actual, err := extended.NewInitialMap()
	require.NoError(t, err)
	require.Equal(t, "east-node-1", actual.Nodes[3].GetName())
	actual.Nodes = actual.Nodes[:3]
	require.Equal(t, expected.String(), actual.String())
}
