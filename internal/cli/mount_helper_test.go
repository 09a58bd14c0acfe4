package cli

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTranslateMountOptions(t *testing.T) {
	flags, err := translateMountOptions("_netdev,ro,subdir=/a=b,x-systemd.requires=x,cache-size=1GiB,allow-hidden-callers", false)
	require.NoError(t, err)
	assert.Equal(t, []string{"--read-only", "--subdir=/a=b", "--cache-size=1GiB", "--allow-hidden-callers"}, flags)

	// mount(8) adds the three restrictions for the option user.
	flags, err = translateMountOptions("rw,noexec,nosuid,nodev,user", false)
	require.NoError(t, err)
	assert.Equal(t, []string{"--no-exec=true"}, flags)

	for _, option := range []string{"suid", "dev", "subdir", "config=x"} {
		_, err = translateMountOptions(option, false)
		require.ErrorContains(t, err, option)
		flags, err = translateMountOptions(option, true)
		require.NoError(t, err)
		assert.Empty(t, flags)
	}
}
