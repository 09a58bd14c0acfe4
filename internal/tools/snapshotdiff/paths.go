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
	// listings has each parent whose subdirectories are, or are being, added to paths.
	listings map[client.Inode]*parentListing
}

type parentListing struct {
	// err is set before done is closed.
	done chan struct{}
	err  error
}

func newPathResolver(snapshot *client.Snapshot) *pathResolver {
	return &pathResolver{
		snapshot: snapshot, paths: map[client.Inode]string{client.RootInode: "/"}, listings: map[client.Inode]*parentListing{},
	}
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
	listing, isStarted := resolver.listings[described.Parent]
	if !isStarted {
		listing = &parentListing{done: make(chan struct{})}
		resolver.listings[described.Parent] = listing
	}
	resolver.mu.Unlock()
	if !isStarted {
		listing.err = resolver.addSubdirectories(ctx, described.Parent)
		close(listing.done)
	}
	if <-listing.done; listing.err != nil {
		return "", listing.err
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
