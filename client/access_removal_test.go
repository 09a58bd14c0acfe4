package client_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/testcluster"
)

func TestOnlyAChangeThatRemovesAccessCommitsBeforeItReturns(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		writer, other, ctx := connectClient(t, cluster, "west"), connectClient(t, cluster, "europe"), t.Context()
		for index, test := range []struct {
			change    client.AttributeChange
			isRemoval bool
		}{
			{client.AttributeChange{Mode: new(uint32(0o4600))}, true},
			{client.AttributeChange{Mode: new(uint32(0o4662))}, true},
			{client.AttributeChange{UID: new(uint32(8))}, true},
			{client.AttributeChange{GID: new(uint32(8))}, true},
			{client.AttributeChange{ClearsPrivileges: true}, true},
			{client.AttributeChange{Mode: new(uint32(0o4664))}, false},
			{client.AttributeChange{UID: new(uint32(7)), GID: new(uint32(7))}, false},
		} {
			name := fmt.Sprint(index)
			writer.save(name, nil)
			inode := writer.stat(name).Inode
			_, err := writer.Inodes().SetAttributes(ctx, inode, client.AttributeChange{Mode: new(uint32(0o4644)), UID: new(uint32(7)), GID: new(uint32(7))})
			require.NoError(t, err)
			file := writer.open(name, os.O_WRONLY|os.O_TRUNC)
			test.change.IsBufferable = true
			changed, err := writer.Inodes().SetAttributes(ctx, inode, test.change)
			require.NoError(t, err)
			require.Equal(t, !test.isRemoval, writer.Inodes().HasBufferedData(inode), name)
			if !test.isRemoval {
				require.NoError(t, file.Sync())
			}
			seen := other.stat(name)
			require.Equal(t, []uint32{changed.Mode, changed.UID, changed.GID}, []uint32{seen.Mode, seen.UID, seen.GID}, name)
			require.NoError(t, file.Close())
		}
	})
}
