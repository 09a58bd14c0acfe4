package snapshotdiff

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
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

// ListEntries is [client.Snapshot.ListDirectory] for an inode that a damaged snapshot may lack, or have as no directory. It then returns none.
func ListEntries(ctx context.Context, snapshot *client.Snapshot, directory client.Inode) ([]client.DirectoryEntry, error) {
	entries, err := snapshot.ListDirectory(ctx, directory)
	if errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.ESTALE) && !errors.Is(err, client.ErrSnapshotDeleted) {
		return nil, nil
	}
	return entries, err
}

// setPath keeps the first path of a directory that has several entries.
func (resolver *pathResolver) setPath(directory client.Inode, directoryPath string) {
	resolver.mu.Lock()
	defer resolver.mu.Unlock()
	resolver.paths[directory] = cmp.Or(resolver.paths[directory], directoryPath)
}

func (resolver *pathResolver) getKnownPath(directory client.Inode) string {
	resolver.mu.Lock()
	defer resolver.mu.Unlock()
	return resolver.paths[directory]
}

// formatInode stands for the path of an inode that no parent leads to.
func formatInode(inode client.Inode) string { return fmt.Sprintf("<inode %d>", inode) }

// getPath finds the path of directory, for which the calls for its descendants wait. In a damaged snapshot it can be among those.
func (resolver *pathResolver) getPath(ctx context.Context, directory client.Inode, descendants ...client.Inode) (string, error) {
	if known := resolver.getKnownPath(directory); known != "" {
		return known, nil
	}
	inodes, err := resolver.snapshot.DescribeInodes(ctx, []client.Inode{directory})
	described := inodes[0]
	if err != nil || !isLinked(described) || slices.Contains(descendants, directory) {
		return formatInode(directory), err
	}
	parentPath, err := resolver.getPath(ctx, described.Parent, append(descendants, directory)...)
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
		listing.err = resolver.addSubdirectories(ctx, described.Parent, parentPath)
		close(listing.done)
	}
	if <-listing.done; listing.err != nil {
		return "", listing.err
	}
	return cmp.Or(resolver.getKnownPath(directory), formatInode(directory)), nil
}

func (resolver *pathResolver) addSubdirectories(ctx context.Context, parent client.Inode, parentPath string) error {
	entries, err := ListEntries(ctx, resolver.snapshot, parent)
	for _, entry := range entries {
		if entry.Type == syscall.S_IFDIR {
			resolver.setPath(entry.Inode, path.Join(parentPath, entry.Name))
		}
	}
	return err
}
