package linkrepair

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"syscall"

	"github.com/kivane/kivo/internal/node/fsck"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

// maxPassCount bounds the repetitions of check and repair. One repair can expose another damage, such as a cycle.
const maxPassCount = 8

// Run repairs the volume, with an administrator's endpoint, and returns the result of a final check. It calls logChange after each change.
// The volume stays in use, but only one Run may be in progress.
func Run(ctx context.Context, endpoint transport.Endpoint, skipsChunks bool, logChange func(string)) (*fsck.Report, error) {
	for range maxPassCount {
		report, err := fsck.CheckCluster(ctx, endpoint, "", skipsChunks)
		if err != nil || len(report.LinkDamages) == 0 {
			return report, err
		}
		if err := repairAll(ctx, endpoint, report.LinkDamages, logChange); err != nil {
			return nil, err
		}
	}
	return fsck.CheckCluster(ctx, endpoint, "", skipsChunks)
}

type repairer struct {
	*session
	shardCount int
	logChange  func(string)
}

func repairAll(ctx context.Context, endpoint transport.Endpoint, damages []fsck.LinkDamage, logChange func(string)) error {
	opened, err := openSession(ctx, endpoint)
	if err != nil {
		return err
	}
	defer opened.close()
	current := repairer{opened, endpoint.Cluster.ShardCount, logChange}
	for _, damage := range damages {
		err := current.repairInode(ctx, damage)
		// After a shard's refusal the state may have changed. The next check reports what is left.
		if _, isRefusal := errors.AsType[refusalError](err); err != nil && !isRefusal {
			return fmt.Errorf("repair inode %d: %w", damage.Inode, err)
		}
	}
	return nil
}

func (r repairer) repairInode(ctx context.Context, damage fsck.LinkDamage) error {
	planned, inode := planRepair(damage), uint64(damage.Inode)
	for _, remote := range planned.surplusEntries {
		removal := &metapb.EntryStep{Directory: remote.Directory, Name: remote.Entry.Name, ExpectedInode: inode}
		if err := r.commitPart(ctx, volume.InodeID(remote.Directory).Shard(), remote.Tenant, removal); err != nil {
			return err
		}
		r.logChange(fmt.Sprintf("inode %d: removed its entry %q from directory %d", inode, remote.Entry.Name, remote.Directory))
	}
	if planned.missingCount == 0 && planned.staleParent == 0 {
		return nil
	}
	return r.replaceMissingLinks(ctx, damage, planned)
}

// replaceMissingLinks moves one of the links that have no entry to a new name, and drops the others.
func (r repairer) replaceMissingLinks(ctx context.Context, damage fsck.LinkDamage, planned plan) error {
	inode, shard, label := uint64(damage.Inode), damage.Inode.Shard(), damage.Expected.Tenant
	// The inode's shard does not look up the directory or the name of an entry in another shard.
	absentDirectory := uint64(volume.NewInodeID(volume.ShardID((int(shard)+1)%max(r.shardCount, 2)), math.MaxUint32, 1))
	source, name := cmp.Or(planned.staleParent, absentDirectory), []byte("missing")
	if planned.missingCount == 0 {
		// Only a move changes the parent, so that needs a link to move.
		if err := r.commitPart(ctx, shard, label, &metapb.EntryStep{Directory: source, Name: name, Inode: inode, Type: damage.Expected.Type}); err != nil {
			return err
		}
		planned.missingCount++
	}
	switch err := r.reattachInode(ctx, damage, &metapb.EntryStep{Directory: source, Name: name, ExpectedInode: inode}); {
	case err == nil:
		planned.missingCount, source = planned.missingCount-1, absentDirectory
	case !errors.Is(err, refusalError{syscall.EIO}): // A file that has lost writes can get no name.
		return err
	}
	for range planned.missingCount {
		if err := r.commitPart(ctx, shard, label, &metapb.EntryStep{Directory: source, Name: name, ExpectedInode: inode}); err != nil {
			return err
		}
		r.logChange(fmt.Sprintf("inode %d: dropped a link that had no entry", inode))
	}
	return nil
}

// reattachInode moves the link of removal to the root of the inode's tenant, or otherwise to that of the volume.
func (r repairer) reattachInode(ctx context.Context, damage fsck.LinkDamage, removal *metapb.EntryStep) error {
	label := damage.Expected.Tenant
	root, err := r.findTenantRoot(ctx, damage.Inode.Shard(), label)
	if err != nil {
		return err
	}
	if root == 0 || root == damage.Inode {
		root, label = volume.RootInode, 0
	}
	// The tenant cannot take a random name in advance.
	name := fmt.Appendf(nil, "lost+found.%d.%.8s", damage.Inode, rand.Text())
	addition := &metapb.EntryStep{Directory: uint64(root), Name: name, Inode: uint64(damage.Inode), Type: damage.Expected.Type}
	err = r.commitPart(ctx, damage.Inode.Shard(), label, removal, addition)
	if err == nil && root.Shard() != damage.Inode.Shard() {
		err = r.commitPart(ctx, root.Shard(), label, addition)
	}
	if err == nil {
		r.logChange(fmt.Sprintf("inode %d: added the entry %q to directory %d", damage.Inode, name, root))
	}
	return err
}
