package client_test

import (
	"io/fs"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/testing/testcluster"
)

func TestChownOfAFileWithCapabilitiesDependsOnlyOnOwnership(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		east, ctx := connectClient(t, cluster, "east"), t.Context()
		owner := client.WithCaller(ctx, client.Caller{UID: 7, Groups: []uint32{7, 9}})
		other := client.WithCaller(ctx, client.Caller{UID: 8, Groups: []uint32{8}})
		for _, mode := range []fs.FileMode{0o555, 0o777} {
			name := mode.String()
			east.save(name, nil)
			inode := east.stat(name).Inode
			require.NoError(t, east.Chown(ctx, name, 7, 7))
			require.NoError(t, east.Chmod(ctx, name, mode))
			require.NoError(t, east.Inodes().SetXattr(ctx, inode, posix.CapabilityXattr, []byte{0, 0, 0, 2, 1, 19: 0}, 0))

			assert.ErrorIs(t, east.Chown(other, name, -1, 8), syscall.EPERM, name)
			assert.NoError(t, east.Chown(other, name, -1, -1), name)
			_, err := east.Inodes().GetXattr(ctx, inode, posix.CapabilityXattr)
			assert.NoError(t, err, name)

			assert.NoError(t, east.Chown(owner, name, -1, 9), name)
			_, err = east.Inodes().GetXattr(ctx, inode, posix.CapabilityXattr)
			assert.ErrorIs(t, err, syscall.ENODATA, name)
		}
	})
}
