package provision

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kivane/kivo/internal/storage/disk"
)

const bootstrapMarkerName = "bootstrapped"

// IsBootstrapped reports whether MarkBootstrapped has been called.
func (directory *Directory) IsBootstrapped() (bool, error) {
	_, err := os.Stat(filepath.Join(directory.Path, bootstrapMarkerName))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// MarkBootstrapped durably records that the cluster's one volume exists or is being created.
func (directory *Directory) MarkBootstrapped() error {
	content := []byte("The volume of this cluster has been created. While this file exists, `kivo bootstrap` creates no other.\n")
	if err := replaceFile(filepath.Join(directory.Path, bootstrapMarkerName), content, 0o644); err != nil {
		return err
	}
	return disk.SyncDirectory(vfs.Default, directory.Path)
}
