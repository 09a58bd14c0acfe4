package demo

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/tools/devcluster"
)

// fileSystem is the part of client.Client that the demo uses.
type fileSystem interface {
	Mkdir(ctx context.Context, name string, mode fs.FileMode) error
	WriteFile(ctx context.Context, name string, data []byte, mode fs.FileMode) error
	ReadFile(ctx context.Context, name string) ([]byte, error)
	Close(ctx context.Context) error
}

// openFileSystem returns the first mount of region, or a Go API client if the cluster has no mounts.
func openFileSystem(ctx context.Context, layout *devcluster.Layout, region string) (fileSystem, error) {
	if path := layout.GetMountPath(region + "-0"); path != "" {
		return mountPoint(path), nil
	}
	return client.Connect(ctx, client.Options{ConfigPath: layout.ClientConfigs[region], Name: "demo-" + region})
}

type mountPoint string

func (root mountPoint) Mkdir(_ context.Context, name string, mode fs.FileMode) error {
	return os.Mkdir(filepath.Join(string(root), name), mode)
}

func (root mountPoint) WriteFile(_ context.Context, name string, data []byte, mode fs.FileMode) error {
	return os.WriteFile(filepath.Join(string(root), name), data, mode)
}

func (root mountPoint) ReadFile(_ context.Context, name string) ([]byte, error) {
	return os.ReadFile(filepath.Join(string(root), name))
}

func (mountPoint) Close(context.Context) error { return nil }
