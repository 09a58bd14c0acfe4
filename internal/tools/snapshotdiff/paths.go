package snapshotdiff

import (
	"context"
	"fmt"
	"path"
	"sync"
	"syscall"

	"github.com/kivane/kivo/client"
)

// pathResolver finds the paths of the directories of one snapshot. It lists each ancestor once, and is safe for concurrent use.
type pathResolver struct {
	snapshot *client.Snapshot

	mu    sync.Mutex
	paths map[client.Inode]string
	// listings has, for each parent, a function that adds the paths of its subdirectories once.
	listings map[client.Inode]func() error
}

func newPathResolver(snapshot *client.Snapshot) *pathResolver {
	return &pathResolver{snapshot: snapshot, paths: map[client.Inode]string{client.RootInode: "/"}, listings: map[client.Inode]func() error{}}
}

func (resolver *pathResolver) setPath(directory client.Inode, directoryPath string) {
	resolver.mu.Lock()
	defer resolver.mu.Unlock()
	resolver.paths[directory] = directoryPath
}

func (resolver *pathResolver) getKnownPath(directory client.Inode) string {
	resolver.mu.Lock()
	defer resolver.mu.Unlock()
	return resolver.paths[directory]
}

func (resolver *pathResolver) getPath(ctx context.Context, directory client.Inode) (string, error) {
	if known := resolver.getKnownPath(directory); known != "" {
		return known, nil
	}
	described, err := resolver.snapshot.Describe(ctx, directory)
	if err != nil {
		return "", err
	}
	resolver.mu.Lock()
	listParent := resolver.listings[described.Parent]
	if listParent == nil {
		listParent = sync.OnceValue(func() error { return resolver.addSubdirectories(ctx, described.Parent) })
		resolver.listings[described.Parent] = listParent
	}
	resolver.mu.Unlock()
	if err := listParent(); err != nil {
		return "", err
	}
	if known := resolver.getKnownPath(directory); known != "" {
		return known, nil
	}
	return "", fmt.Errorf("directory %d has no entry in its parent %d of snapshot %q", directory, described.Parent, resolver.snapshot.Name)
}

func (resolver *pathResolver) addSubdirectories(ctx context.Context, parent client.Inode) error {
	parentPath, err := resolver.getPath(ctx, parent)
	if err != nil {
		return err
	}
	entries, err := resolver.snapshot.ListDirectory(ctx, parent)
	for _, entry := range entries {
		if entry.Type == syscall.S_IFDIR {
			resolver.setPath(entry.Inode, path.Join(parentPath, entry.Name))
		}
	}
	return err
}
