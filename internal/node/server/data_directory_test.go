package server

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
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
		"has format version 1":          func(identity *directoryIdentity) { identity.FormatVersion = 0 },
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

func TestClaimDirectoryRaisesAnOlderFormat(t *testing.T) {
	const directory = "/var/lib/kivo"
	older := directoryIdentity{FormatVersion: 1, ClusterID: "a", NodeID: 1}
	newer, foreign := older, older
	newer.FormatVersion = dataFormatVersion
	foreign.FormatVersion, foreign.NodeID = dataFormatVersion, 2
	disk := vfs.NewCrashableMem()
	claimAndCrash := func(identity directoryIdentity) error {
		_, err := claimDirectory(disk, directory, identity)
		disk = disk.CrashClone(vfs.CrashCloneCfg{})
		return err
	}
	require.NoError(t, claimAndCrash(older))
	require.ErrorContains(t, claimAndCrash(foreign), "belongs to node")
	require.NoError(t, claimAndCrash(older), "a refused directory keeps its format")
	require.NoError(t, claimAndCrash(newer))
	require.ErrorContains(t, claimAndCrash(older), "has format version 3")
}
