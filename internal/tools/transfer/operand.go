package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
)

// maxSymlinkCount is the limit of Linux on one path resolution.
const maxSymlinkCount = 40

var errNotRecursive = errors.New("is a directory, which needs --recursive")

// operandAccess is what a command does with an operand.
type operandAccess int

const (
	accessRead operandAccess = iota
	accessWrite
	accessRemove
)

// operand is a path that the user gave.
type operand struct {
	path string
	// parent holds name, which is selfName if the path ends in "." or "..", or is a root. parent is nil if it does not exist.
	parent directory
	name   string
	// entry is nil if the path does not exist. For a directory it may have been found in itself, since that can be another file system.
	entry *entry
}

// splitPath returns the last component of path, and the path of the directory that holds it.
func splitPath(path string) (parentPath, name string) {
	rest, isVolumePath := strings.CutPrefix(path, VolumePrefix)
	trimmed := strings.TrimRight(rest, "/")
	split := strings.LastIndexByte(trimmed, '/') + 1
	if parentPath, name = trimmed[:split], trimmed[split:]; name == "" || name == "." || name == ".." {
		return path, selfName
	}
	if isVolumePath {
		return VolumePrefix + cmp.Or(parentPath, "/"), name
	}
	return cmp.Or(parentPath, "."), name
}

// resolveOperands reads the operands of one directory together, since a shell may have expanded a pattern to thousands.
func (t *transfer) resolveOperands(ctx context.Context, paths []string, access operandAccess) ([]operand, error) {
	operands := make([]operand, len(paths))
	byParent := map[directory][]*operand{}
	for index, path := range paths {
		parentPath, name := splitPath(path)
		parent, err := t.openPath(ctx, parentPath, access != accessRead)
		current := &operands[index]
		switch *current = (operand{path: path, parent: parent, name: name}); {
		case err != nil && access == accessRemove && t.IgnoresMissing && isAbsent(err):
		case err != nil:
			return nil, err
		case name == selfName:
			if current.entry, err = describeEntry(ctx, parent, selfName); err != nil {
				return nil, err
			}
		default:
			byParent[parent] = append(byParent[parent], current)
		}
	}
	for parent, members := range byParent {
		names := make([]string, len(members))
		for index, current := range members {
			names[index] = current.name
		}
		for index, found := range t.describeNames(ctx, parent, names) {
			if members[index].entry = found.entry; found.err != nil {
				return nil, found.err
			}
			if err := t.enterOperand(ctx, members[index], access); err != nil {
				return nil, err
			}
		}
	}
	return operands, nil
}

// describeNames is describeEntries for any number of names.
func (t *transfer) describeNames(ctx context.Context, parent directory, names []string) []lookupResult {
	pages := slices.Collect(slices.Chunk(names, pageSize))
	results := make([][]lookupResult, len(pages))
	var group sync.WaitGroup
	for index, page := range pages {
		t.spawn(&group, func() { results[index] = parent.describeEntries(ctx, page) })
	}
	group.Wait()
	return slices.Concat(results...)
}

// enterOperand follows a symbolic link or mount point at the end of an operand, as far as the command does.
func (t *transfer) enterOperand(ctx context.Context, current *operand, access operandAccess) error {
	if current.entry == nil {
		return nil
	}
	_, isLocal := current.parent.(*localDirectory)
	hasSlash, isSymlink := strings.HasSuffix(current.path, "/"), current.entry.getType() == syscall.S_IFLNK
	isFollowed := access == accessWrite && !t.IsExactDestination || access != accessRemove && hasSlash ||
		access == accessRead && t.command == commandSync
	switch {
	case current.entry.IsDirectory() && isLocal, isSymlink && isFollowed:
		opened, err := t.openPath(ctx, current.path, access != accessRead)
		if isSymlink && !hasSlash && (isAbsent(err) && access != accessRead || errors.Is(err, syscall.ENOTDIR)) {
			return nil // The link itself is replaced.
		}
		if err == nil {
			current.entry, err = describeEntry(ctx, opened, selfName)
		}
		return err
	case hasSlash && !current.entry.IsDirectory():
		return fmt.Errorf("%q: %w", current.path, syscall.ENOTDIR)
	}
	return nil
}

// followSymlinks returns what source leads to, which may be nil.
func (t *transfer) followSymlinks(ctx context.Context, source operand) (*entry, error) {
	for range maxSymlinkCount {
		if source.entry == nil || source.entry.getType() != syscall.S_IFLNK {
			return source.entry, nil
		}
		path, err := source.parent.readLink(ctx, source.entry)
		switch {
		case err != nil:
			return nil, err
		case !strings.HasPrefix(path, "/"):
			path = source.parent.getPath(path)
		case strings.HasPrefix(source.path, VolumePrefix):
			path = VolumePrefix + path
		}
		resolved, err := t.resolveOperands(ctx, []string{path}, accessRead)
		if err != nil {
			return nil, err
		}
		source = resolved[0]
	}
	return nil, syscall.ELOOP
}
