package shardserver

import (
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// maxLocateCallCount bounds the concurrent requests of one GetPaths.
	maxLocateCallCount = 32
	// maxLocatedChildCount keeps a response of the longest names at about 1 MiB.
	maxLocatedChildCount = 4096
)

// GetPath returns a path of inode for a report. A part that cannot be found is shown as an inode number.
func (host *Host) GetPath(ctx context.Context, inode volume.InodeID) string {
	return host.GetPaths(ctx, []volume.InodeID{inode})[0]
}

// GetPaths is GetPath for each of inodes. It locates each ancestor once, and finds the names in one directory together.
func (host *Host) GetPaths(ctx context.Context, inodes []volume.InodeID) []string {
	parents := host.findParents(ctx, inodes)
	names := host.findNames(ctx, parents)
	paths := make([]string, len(inodes))
	for index, inode := range inodes {
		var parts []string
		for ; parents[inode] != 0 && len(parts) < posix.MaxDirectoryDepth; inode = parents[inode] {
			if name := names[inode]; name != "" {
				parts = append(parts, name)
			} else {
				parts = append(parts, describeInode(inode))
			}
		}
		top := "/"
		if inode != volume.RootInode {
			top = describeInode(inode)
		}
		slices.Reverse(parts)
		paths[index] = path.Join(top, path.Join(parts...))
	}
	return paths
}

// findParents returns the parent of each of inodes and of their ancestors, or 0 if it is unknown.
func (host *Host) findParents(ctx context.Context, inodes []volume.InodeID) map[volume.InodeID]volume.InodeID {
	parents := map[volume.InodeID]volume.InodeID{0: 0, volume.RootInode: 0}
	for depth := 0; depth < posix.MaxDirectoryDepth && len(inodes) > 0; depth++ {
		level := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(inodes))), func(inode volume.InodeID) bool {
			_, isKnown := parents[inode]
			return isKnown
		})
		inodes = make([]volume.InodeID, len(level))
		var calls errgroup.Group
		calls.SetLimit(maxLocateCallCount)
		for index, inode := range level {
			calls.Go(func() error {
				location, _ := host.locate(ctx, host.Region, &metapb.LocateRequest{Inode: uint64(inode)})
				inodes[index] = volume.InodeID(location.GetParent())
				return nil
			})
		}
		_ = calls.Wait()
		for index, inode := range level {
			parents[inode] = inodes[index]
		}
	}
	return parents
}

// findNames returns the name of each key of parents in its parent, if it finds one.
func (host *Host) findNames(ctx context.Context, parents map[volume.InodeID]volume.InodeID) map[volume.InodeID]string {
	childrenByParent := map[volume.InodeID][]uint64{}
	for child, parent := range parents {
		childrenByParent[parent] = append(childrenByParent[parent], uint64(child))
	}
	delete(childrenByParent, 0)
	names := map[volume.InodeID]string{}
	var mu sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(maxLocateCallCount)
	for parent, allChildren := range childrenByParent {
		for children := range slices.Chunk(allChildren, maxLocatedChildCount) {
			calls.Go(func() error {
				found := host.findChildNames(ctx, parent, children)
				mu.Lock()
				defer mu.Unlock()
				maps.Copy(names, found)
				return nil
			})
		}
	}
	_ = calls.Wait()
	return names
}

func (host *Host) findChildNames(ctx context.Context, parent volume.InodeID, children []uint64) map[volume.InodeID]string {
	names := map[volume.InodeID]string{}
	// A node of version 4 answers only for Child, and so needs a request for each.
	for len(children) > 0 {
		location, err := host.locate(ctx, host.Region, &metapb.LocateRequest{Inode: uint64(parent), Child: children[0], Children: children[1:]})
		if err != nil {
			break
		}
		found := append([][]byte{location.ChildName}, location.ChildNames...)
		for index, name := range found {
			names[volume.InodeID(children[index])] = string(name)
		}
		children = children[len(found):]
	}
	return names
}

func describeInode(inode volume.InodeID) string { return fmt.Sprintf("<inode %d>", inode) }
