package server

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/volume"
)

func TestClaimDirectoryRefusesForeignDirectories(t *testing.T) {
	const directory = "/var/lib/kivo"
	owner := directoryIdentity{FormatVersion: 1, ClusterID: "a", ClusterFingerprint: "f", NodeID: 1, NodeName: "east-node-0", Region: "east"}
	disk := vfs.NewCrashableMem()
	lock, err := claimDirectory(disk, directory, owner)
	require.NoError(t, err)
	_, err = claimDirectory(disk, directory, owner)
	require.ErrorContains(t, err, "another kivo server")
	require.NoError(t, lock.Close())

	disk = disk.CrashClone(vfs.CrashCloneCfg{})
	for expected, change := range map[string]func(*directoryIdentity){
		"belongs to cluster a":          func(identity *directoryIdentity) { identity.ClusterID = "b" },
		"other regions, shards":         func(identity *directoryIdentity) { identity.ClusterFingerprint = "g" },
		`belongs to node "east-node-0"`: func(identity *directoryIdentity) { identity.NodeID = 2 },
	} {
		other := owner
		change(&other)
		_, err := claimDirectory(disk, directory, other)
		require.ErrorContains(t, err, expected)
	}
	_, err = claimDirectory(disk, directory, owner)
	require.NoError(t, err)

	_, err = claimDirectory(disk, "/var/lib", owner)
	require.ErrorContains(t, err, `contains "kivo" but no identity.json`)
	names, err := disk.List("/var/lib")
	require.NoError(t, err)
	require.Equal(t, []string{"kivo"}, names)
}

func TestClaimDirectoryRaisesAnOlderFormatAndKeepsANewerOne(t *testing.T) {
	const directory, base, latest = "/var/lib/kivo", volume.BaseClusterVersion, volume.LatestClusterVersion
	for _, test := range []struct {
		stored, expected volume.ClusterVersion
		node             volume.NodeID
		expectedError    string
	}{
		{1, base, 1, ""},
		{base, base, 1, ""},
		{latest, latest, 1, ""},
		{1, 1, 2, "belongs to node"},
		{0, 0, 1, "has format version 0"},
		{latest + 1, latest + 1, 1, fmt.Sprintf("has format version %d, but this build supports versions 1 to %d", latest+1, latest)},
	} {
		disk := vfs.NewCrashableMem()
		_, err := claimDirectory(disk, directory, directoryIdentity{FormatVersion: test.stored, NodeID: 1})
		require.NoError(t, err)
		disk = disk.CrashClone(vfs.CrashCloneCfg{})
		if _, err = claimDirectory(disk, directory, directoryIdentity{FormatVersion: base, NodeID: test.node}); test.expectedError == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, test.expectedError)
		}
		identity, err := readIdentity(disk.CrashClone(vfs.CrashCloneCfg{}), directory)
		require.NoError(t, err)
		require.Equal(t, test.expected, identity.FormatVersion)
	}
}
