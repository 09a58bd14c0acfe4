package server

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kivane/kivo/internal/volume"
)

const (
	identityFileName      = "identity.json"
	temporaryIdentityName = identityFileName + ".tmp"
	lockFileName          = "LOCK"
	maxIdentitySize       = 4 << 10
)

// directoryIdentity binds a data directory to one node of one cluster.
type directoryIdentity struct {
	// FormatVersion is the cluster version that a build needs for the directory. It is raised to
	// BaseClusterVersion before any store is opened, and to a later version once that is active.
	FormatVersion      volume.ClusterVersion `json:"format_version"`
	ClusterID          string                `json:"cluster_id"`
	ClusterFingerprint string                `json:"cluster_fingerprint"`
	NodeID             volume.NodeID         `json:"node_id"`
	NodeName           string                `json:"node_name"`
	Region             string                `json:"region"`
	// InitialAddress is the first address that was recorded. It binds nothing.
	InitialAddress string `json:"initial_address,omitempty"`
}

// openDataDirectory locks the data directory, and initializes it if it is empty.
func (node *Node) openDataDirectory() error {
	settings := node.Config
	lock, err := claimDirectory(node.FS, settings.DataDirectory, directoryIdentity{
		FormatVersion: volume.BaseClusterVersion, ClusterID: settings.Cluster.ID, ClusterFingerprint: settings.Cluster.Fingerprint(),
		NodeID: settings.ID, NodeName: settings.Name, Region: settings.Region, InitialAddress: settings.Address,
	})
	if err != nil {
		return fmt.Errorf("data directory %s: %w", settings.DataDirectory, err)
	}
	node.OnStop(lock.Close)
	identity, err := readIdentity(node.FS, settings.DataDirectory)
	node.hasMoved = identity.InitialAddress != settings.Address
	return err
}

// raiseDataFormat makes builds that lack version refuse the data directory.
func (node *Node) raiseDataFormat(version volume.ClusterVersion) error {
	identity, err := readIdentity(node.FS, node.Config.DataDirectory)
	if err != nil {
		return err
	}
	// An earlier attempt may have renamed the file without syncing its directory.
	if identity.FormatVersion >= version {
		return syncAncestors(node.FS, node.Config.DataDirectory)
	}
	identity.FormatVersion = version
	return writeIdentity(node.FS, node.Config.DataDirectory, identity)
}

// claimDirectory leaves a directory that Kivo did not create unchanged.
func claimDirectory(filesystem vfs.FS, directory string, expected directoryIdentity) (io.Closer, error) {
	if err := filesystem.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	names, err := filesystem.List(directory)
	if err != nil {
		return nil, err
	}
	if !slices.Contains(names, identityFileName) {
		for _, name := range names {
			if name != lockFileName && name != temporaryIdentityName && name != "lost+found" {
				return nil, fmt.Errorf("contains %q but no %s: expected an empty or a Kivo data directory", name, identityFileName)
			}
		}
	}
	lock, err := filesystem.Lock(filesystem.PathJoin(directory, lockFileName))
	if err != nil {
		return nil, fmt.Errorf("cannot be locked; another kivo server may be using it: %w", err)
	}
	actual, err := readIdentity(filesystem, directory)
	if errors.Is(err, fs.ErrNotExist) {
		err = writeIdentity(filesystem, directory, expected)
	} else if err == nil {
		expected.InitialAddress = cmp.Or(actual.InitialAddress, expected.InitialAddress)
		expected.FormatVersion = max(actual.FormatVersion, expected.FormatVersion)
		if err = checkIdentity(actual, expected); err == nil && actual != expected {
			err = writeIdentity(filesystem, directory, expected)
		}
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

func checkIdentity(actual, expected directoryIdentity) error {
	if latest := volume.LatestClusterVersion; actual.FormatVersion < 1 || actual.FormatVersion > latest {
		return fmt.Errorf("has format version %d, but this build supports versions 1 to %d", actual.FormatVersion, latest)
	}
	actual.FormatVersion, actual.InitialAddress = expected.FormatVersion, expected.InitialAddress
	switch {
	case actual.ClusterID != expected.ClusterID:
		return fmt.Errorf("belongs to cluster %s, not to cluster %s", actual.ClusterID, expected.ClusterID)
	case actual.ClusterFingerprint != expected.ClusterFingerprint:
		return errors.New("was created with other regions, shards, placement_groups or nodes in the cluster file; " +
			"restore the file, and change members with `kivo node`")
	case actual != expected:
		return fmt.Errorf("belongs to node %q (ID %d, region %s), not to node %q (ID %d, region %s)",
			actual.NodeName, actual.NodeID, actual.Region, expected.NodeName, expected.NodeID, expected.Region)
	}
	return nil
}

func readIdentity(filesystem vfs.FS, directory string) (identity directoryIdentity, err error) {
	file, err := filesystem.Open(filesystem.PathJoin(directory, identityFileName))
	if err != nil {
		return identity, err
	}
	defer file.Close()
	if err := json.NewDecoder(io.LimitReader(file, maxIdentitySize)).Decode(&identity); err != nil {
		return identity, fmt.Errorf("%s is corrupt: %w", identityFileName, err)
	}
	return identity, nil
}

func writeIdentity(filesystem vfs.FS, directory string, identity directoryIdentity) error {
	temporaryPath := filesystem.PathJoin(directory, temporaryIdentityName)
	file, err := filesystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := cmp.Or(json.NewEncoder(file).Encode(identity), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := filesystem.Rename(temporaryPath, filesystem.PathJoin(directory, identityFileName)); err != nil {
		return err
	}
	return syncAncestors(filesystem, directory)
}

// syncAncestors syncs directory and each ancestor that MkdirAll may have changed.
func syncAncestors(filesystem vfs.FS, directory string) error {
	for {
		handle, err := filesystem.OpenDir(directory)
		if errors.Is(err, fs.ErrPermission) {
			return nil // This process created nothing in a directory that it cannot read.
		} else if err != nil {
			return err
		}
		// Read-only file systems, such as a container's root, may not support fsync.
		if err := cmp.Or(handle.Sync(), handle.Close()); err != nil && !errors.Is(err, syscall.EINVAL) && !errors.Is(err, syscall.EROFS) {
			return err
		}
		parent := filesystem.PathDir(directory)
		if parent == directory {
			return nil
		}
		directory = parent
	}
}
