package transfer

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/kivane/kivo/client"
)

// A run never removes, replaces or fills one of its inputs: a source directory, or one of Options.InputPaths.
// checkNotInput enforces that by inode at each such change. The checks of the operands only refuse it earlier, before any change.

// ancestry is a directory and those above it, as far as its client or mount can see.
type ancestry struct {
	ids []fileID
	// boundaries are the elements of ids whose own ancestors may be missing, such as the root of a tenant or of a bind mount.
	boundaries []fileID
}

// addVolumeAncestors appends the result of [client.InodeClient.ListAncestors].
func (found *ancestry) addVolumeAncestors(clusterID string, inodes []client.Inode) {
	for _, inode := range inodes {
		found.ids = append(found.ids, fileID{clusterID, inode})
	}
	if last := len(inodes) - 1; last >= 0 && inodes[last] != client.RootInode {
		found.boundaries = append(found.boundaries, fileID{clusterID, inodes[last]})
	}
}

// isInside reports whether the directory with the ancestry inner is the directory outer, or below it.
func isInside(ctx context.Context, inner ancestry, outer *entry) (bool, error) {
	if slices.Contains(inner.ids, outer.id) {
		return true, nil
	}
	for _, boundary := range inner.boundaries {
		if boundary.fileSystem != outer.id.fileSystem {
			continue
		}
		if isFound, err := containsBoundary(ctx, outer, boundary); isFound || err != nil {
			return isFound, err
		}
	}
	return false, nil
}

// containsBoundary reports whether boundary is below outer, by what the client or mount of outer can see.
func containsBoundary(ctx context.Context, outer *entry, boundary fileID) (bool, error) {
	above, err := outer.parent.listAncestors(ctx)
	if err != nil || slices.Contains(above.ids, boundary) {
		return false, err
	}
	parent, hasClient := outer.parent.(*volumeDirectory)
	if !hasClient {
		return searchDirectories(ctx, outer.parent, outer.getDirectoryEntry(), boundary)
	}
	// A boundary in a volume is the root of a tenant, and tenants do not nest.
	if parent.inodes.GetRoot() != client.RootInode {
		return false, nil
	}
	inodes, err := parent.inodes.ListAncestors(ctx, boundary.inode)
	return slices.Contains(inodes, outer.Inode), err
}

// searchDirectories reports whether the tree at child contains the directory expected. It enters no other file system.
func searchDirectories(ctx context.Context, parent directory, child client.DirectoryEntry, expected fileID) (bool, error) {
	opened, err := parent.openDirectory(ctx, child)
	if err != nil {
		return false, ignoreUnresolvable(err)
	}
	defer opened.close()
	if id := opened.getID(); id == expected || id.fileSystem != expected.fileSystem || ctx.Err() != nil {
		return id == expected, ctx.Err()
	}
	children, err := opened.listEntries(ctx, "")
	for _, child := range children {
		if child.Type != syscall.S_IFDIR {
			continue
		}
		if isFound, err := searchDirectories(ctx, opened, child, expected); isFound || err != nil {
			return isFound, err
		}
	}
	return false, ignoreUnresolvable(err)
}

// checkInputPaths adds Options.InputPaths to t.inputs. It fails if parent, the directory that gets the copies, is inside one of them,
// or if one is inside pruned, a directory whose extra entries the run removes. pruned may be nil.
func (t *transfer) checkInputPaths(ctx context.Context, parent directory, pruned *entry) error {
	for _, path := range t.InputPaths {
		if err := t.checkInputPath(ctx, path, parent, pruned); err != nil {
			return fmt.Errorf("%q, which this command reads: %w", path, err)
		}
	}
	return nil
}

func (t *transfer) checkInputPath(ctx context.Context, path string, parent directory, pruned *entry) error {
	realPath, err := filepath.EvalSymlinks(path)
	if err != nil {
		return ignoreUnresolvable(err) // A pipe has no path.
	}
	holder, err := openLocalDirectory(nil, realPath, 0)
	name := selfName
	if errors.Is(err, syscall.ENOTDIR) {
		holder, err = openLocalDirectory(nil, filepath.Dir(realPath), 0)
		name = filepath.Base(realPath)
	}
	if err != nil {
		return err
	}
	defer holder.close()
	input, err := holder.describeChild(name)
	if err != nil {
		return err
	}
	if t.inputs[input.id] = path; input.IsDirectory() {
		ancestors, err := parent.listAncestors(ctx)
		if err != nil {
			return err
		}
		if err := refuseIfInside(ctx, ancestors, input, errors.New("the destination is inside it")); err != nil {
			return err
		}
	}
	if pruned == nil || !pruned.IsDirectory() {
		return nil
	}
	ancestors, err := holder.listAncestors(ctx)
	if err != nil {
		return err
	}
	return refuseIfInside(ctx, ancestors, pruned, fmt.Errorf("it is inside the destination %q, and would be removed", pruned.getPath()))
}

// refuseIfInside returns refusal if isInside holds.
func refuseIfInside(ctx context.Context, inner ancestry, outer *entry, refusal error) error {
	isFound, err := isInside(ctx, inner, outer)
	if isFound {
		return refusal
	}
	return err
}

// checkNotInput precedes the removal or replacement of the inode id, and any change of its entries.
func (t *transfer) checkNotInput(id fileID) error {
	if path, isInput := t.inputs[id]; isInput {
		return fmt.Errorf("refusing to change %q, which this command reads", path)
	}
	return nil
}

// checkFileNotInput is checkNotInput for a non-directory in a listing of parent.
func (t *transfer) checkFileNotInput(ctx context.Context, parent directory, file client.DirectoryEntry) (err error) {
	if len(t.InputPaths) == 0 {
		return nil
	}
	id := fileID{parent.getID().fileSystem, file.Inode}
	// A local listing has no inode numbers.
	if file.Inode == 0 {
		if id, err = parent.getChildID(ctx, file.Name); err != nil {
			return err
		}
	}
	return t.checkNotInput(id)
}
