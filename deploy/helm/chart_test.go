package helm_test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/tools/devcluster/devtest"
)

// renderChart returns the manifests or the error message for a values file with the text values.
func renderChart(t *testing.T, values string) (string, error) {
	t.Helper()
	command := exec.Command(devtest.RequireTool(t, "helm"), "template", "kivo", "kivo", "--values", "-")
	command.Stdin = strings.NewReader(values)
	output, err := command.CombinedOutput()
	return string(output), err
}

func TestValuesKeepTheirText(t *testing.T) {
	for values, expected := range map[string]string{
		`{}`: `echo '0' >/proc/sys/net/ipv4/tcp_slow_start_after_idle`,
		`csi: {storageClass: {parameters: {mode: "0770"}}}`:                `mode: "0770"`,
		`csi: {storageClass: {parameters: {gid: "1000680000"}}}`:           `gid: "1000680000"`,
		`csi: {storageClass: {name: "010"}}`:                               `name: "010"`,
		`csi: {storageClass: null}`:                                        `kind: CSIDriver`,
		`image: {tag: "1.10"}`:                                             `image: "kivo:1.10"`,
		`server: {sysctls: {net.core.rmem_max: 33554432}}`:                 `echo '33554432' >/proc/sys/net/core/rmem_max`,
		`server: {storageSize: 1234567890123}`:                             `storage: "1234567890123"`,
		`{regions: [{name: "no", labelValue: "01"}], server: {nodes: []}}`: `kivo.kivane.io/region: "no"`,
	} {
		output, err := renderChart(t, values)
		require.NoError(t, err, "%s: %s", values, output)
		assert.Contains(t, output, expected, values)
	}
}

func TestOnlyTheControllerGetsTheAdminSecret(t *testing.T) {
	for values, expectedCount := range map[string]int{`{}`: 0, `csi: {adminSecret: kivo-admin}`: 1} {
		output, err := renderChart(t, values)
		require.NoError(t, err, output)
		for _, text := range []string{`secretName: "kivo-admin"`, "- --snapshots", "name: snapshotter"} {
			assert.Equal(t, expectedCount, strings.Count(output, text), "%s with %s", text, values)
		}
	}
}

func TestTenantsAddExpansionAndEnforceSizes(t *testing.T) {
	for values, expectedCount := range map[string]int{`csi: {adminSecret: admin}`: 0, `csi: {adminSecret: admin, tenants: true}`: 1} {
		output, err := renderChart(t, values)
		require.NoError(t, err, output)
		for _, text := range []string{"- --tenants", "name: resizer", "allowVolumeExpansion: true", `enforceSize: "true"`} {
			assert.Equal(t, expectedCount, strings.Count(output, text), "%s with %s", text, values)
		}
	}
	output, err := renderChart(t, `csi: {tenants: true}`)
	require.Error(t, err)
	assert.Contains(t, output, "csi.tenants needs csi.adminSecret")
}

func TestEachRegionHasADiscoveryService(t *testing.T) {
	output, err := renderChart(t, `{csi: {enabled: false}}`)
	require.NoError(t, err, output)
	for _, region := range []string{"east", "west", "europe"} {
		assert.Contains(t, output, `name: "discovery-`+region+`"`)
		assert.Equal(t, 2, strings.Count(output, `kivo.kivane.io/region: "`+region+`"`), "the selector and the pod label of %s", region)
	}
}

func TestValuesThatHelmHasChangedAreRefused(t *testing.T) {
	for values, expected := range map[string]string{
		`csi: {storageClass: {parameters: {mode: 0770}}}`:                 "csi.storageClass.parameters.mode was read as 504",
		`csi: {storageClass: {parameters: {gid: 1000680000}}}`:            "csi.storageClass.parameters.gid was read as",
		`csi: {storageClass: {create: "false"}}`:                          `csi.storageClass.create is the string "false"`,
		`image: {tag: 1.10}`:                                              "image.tag was read as 1.1,",
		`{regions: [{name: east, labelValue: 010}], server: {nodes: []}}`: "regions.0.labelValue was read as 8",
		`server: {serviceAnnotations: {internal: yes}}`:                   "server.serviceAnnotations.internal was read as true",
	} {
		output, err := renderChart(t, values)
		require.Error(t, err, values)
		assert.Contains(t, output, expected, values)
	}
}
