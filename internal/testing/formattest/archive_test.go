package formattest

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"os"
	"path"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/testing/testcluster"
)

// An archive has one directory per node. Each test cluster has a new random ID and
// therefore a new fingerprint, so identityFileName holds placeholders for the two.
const (
	identityFileName       = "identity.json"
	idPlaceholder          = "CLUSTER_ID"
	fingerprintPlaceholder = "CLUSTER_FINGERPRINT"
)

// writeArchive saves the disks of a stopped cluster. It refuses to replace a file.
func writeArchive(t *testing.T, cluster *testcluster.Cluster, archivePath string) {
	settings := cluster.Directory.Cluster
	replacer := strings.NewReplacer(settings.ID, idPlaceholder, settings.Fingerprint(), fingerprintPlaceholder)
	output, err := os.OpenFile(archivePath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	require.NoError(t, err)
	compressor := gzip.NewWriter(output)
	archive := tar.NewWriter(compressor)
	for _, member := range settings.Nodes {
		visitFiles(t, cluster.Disk(member.Name), testcluster.DataDirectory, func(filePath string, content []byte) {
			if path.Base(filePath) == identityFileName {
				content = []byte(replacer.Replace(string(content)))
			}
			require.NoError(t, archive.WriteHeader(&tar.Header{Name: member.Name + filePath, Mode: 0o600, Size: int64(len(content))}))
			_, err := archive.Write(content)
			require.NoError(t, err)
		})
	}
	require.NoError(t, errors.Join(archive.Close(), compressor.Close(), output.Close()))
}

func visitFiles(t *testing.T, disk vfs.FS, filePath string, visit func(filePath string, content []byte)) {
	info, err := disk.Stat(filePath)
	require.NoError(t, err)
	if !info.IsDir() {
		file, err := disk.Open(filePath)
		require.NoError(t, err)
		content, err := io.ReadAll(file)
		require.NoError(t, errors.Join(err, file.Close()))
		visit(filePath, content)
		return
	}
	names, err := disk.List(filePath)
	require.NoError(t, err)
	for _, name := range names {
		visitFiles(t, disk, path.Join(filePath, name), visit)
	}
}

// restoreArchive stops the nodes of cluster and replaces their disks.
func restoreArchive(t *testing.T, cluster *testcluster.Cluster, archivePath string) {
	settings := cluster.Directory.Cluster
	replacer := strings.NewReplacer(idPlaceholder, settings.ID, fingerprintPlaceholder, settings.Fingerprint())
	compressed, err := os.ReadFile(archivePath)
	require.NoError(t, err)
	decompressor, err := gzip.NewReader(bytes.NewReader(compressed))
	require.NoError(t, err)
	cluster.Wipe("all")
	for archive := tar.NewReader(decompressor); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return
		}
		require.NoError(t, err)
		content, err := io.ReadAll(archive)
		require.NoError(t, err)
		nodeName, filePath, _ := strings.Cut(header.Name, "/")
		if path.Base(filePath) == identityFileName {
			content = []byte(replacer.Replace(string(content)))
		}
		disk := cluster.Disk(nodeName)
		require.NoError(t, disk.MkdirAll(path.Dir("/"+filePath), 0o700))
		file, err := disk.Create("/"+filePath, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(content)
		require.NoError(t, errors.Join(err, file.Close()))
	}
}
