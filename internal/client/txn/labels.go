package txn

import (
	"context"
	"slices"
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/volume"
)

// maxCrossingCount is the number of successive attempts that must find a boundary before the operation fails with EXDEV.
// A walk over ancestors is not atomic, and the boundary of a tenant that is being deleted is about to end.
const maxCrossingCount = 5

// side is the position of an inode relative to the tree of a changing tenant.
type side int

const (
	sideUnknown side = iota
	sideInside
	sideOutside
)

// labelOperands labels the inodes of failed that are in the tree of tenant, so that the operation waits for their depth
// and not for the size of that tree. It fails with EXDEV if the operation crosses the tree's boundary.
func (state *contention) labelOperands(ctx context.Context, failed *metapb.Transaction, tenant uint64) error {
	var sides []side
	for _, step := range failed.GetEntries() {
		if !posix.IsCheckOnly(step) {
			sides = append(sides, state.labelPath(ctx, volume.InodeID(step.Directory), tenant))
		}
	}
	for _, change := range posix.DeriveLinkChanges(failed.GetEntries()) {
		if change.To != 0 && uint64(change.Inode) != failed.NewInode.GetInode() {
			// A moved inode is on the side of its source directory, unless it is the tenant's root.
			if inodeSide := state.labelPath(ctx, change.Inode, tenant); change.From == 0 {
				sides = append(sides, inodeSide)
			}
		}
	}
	if !slices.Contains(sides, sideInside) || !slices.Contains(sides, sideOutside) {
		state.crossingCount = 0
	} else if state.crossingCount++; state.crossingCount == maxCrossingCount {
		return syscall.EXDEV
	}
	return nil
}

// labelPath labels inode and its ancestors from the top down, if one of them has the label of tenant. After a failure the next attempt repeats it.
func (c *Coordinator) labelPath(ctx context.Context, inode volume.InodeID, tenant uint64) side {
	var unlabelled []*metapb.Attributes
	for {
		attributes, err := c.backend.GetAttributes(ctx, inode)
		if err != nil || len(unlabelled) > posix.MaxDirectoryDepth {
			return sideUnknown
		}
		if attributes.Tenant == tenant {
			break
		}
		unlabelled = append(unlabelled, attributes)
		if inode == volume.RootInode {
			// Another link of a file may be inside.
			if first := unlabelled[0]; !posix.IsDirectory(first.Mode&syscall.S_IFMT) && first.LinkCount > 1 {
				return sideUnknown
			}
			return sideOutside
		}
		if inode = volume.InodeID(attributes.Parent); inode == 0 {
			return sideUnknown
		}
	}
	for _, attributes := range slices.Backward(unlabelled) {
		request := &metapb.LabelInode{Inode: attributes.Inode, Parent: attributes.Parent, Tenant: tenant}
		isLabelled := make(chan bool, 1)
		c.backend.Submit(volume.InodeID(attributes.Inode).Shard(), &metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_LabelInode{LabelInode: request}},
			func(result *metapb.NamespaceResult, err error) { isLabelled <- err == nil && result.GetErrno() == 0 })
		select {
		case isSuccess := <-isLabelled:
			if !isSuccess {
				return sideUnknown
			}
		case <-ctx.Done():
			return sideUnknown
		}
	}
	return sideInside
}
