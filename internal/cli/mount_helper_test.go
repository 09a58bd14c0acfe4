package cli

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTranslateMountOptions(t *testing.T) {
	flags, err := translateMountOptions("_netdev,ro,subdir=/a=b,x-systemd.requires=x,cache-size=1GiB", false)
	require.NoError(t, err)
	assert.Equal(t, []string{"--read-only", "--subdir=/a=b", "--cache-size=1GiB"}, flags)

	for _, option := range []string{"suid", "noexec", "subdir", "config=x"} {
		_, err = translateMountOptions(option, false)
		require.ErrorContains(t, err, option)
		flags, err = translateMountOptions(option, true)
		require.NoError(t, err)
		assert.Empty(t, flags)
	}
}
