package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCSIEndpointDefaultsToTheEnvironment(t *testing.T) {
	t.Setenv("CSI_ENDPOINT", "unix://"+t.TempDir()+"/csi.sock")
	_, err := executeCommandLine(t, "csi")
	require.ErrorContains(t, err, "--node-id is required", "the endpoint is validated before the node ID")
}
