package txn

import (
	"context"
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
)

// The flags of renameat2 on Linux.
const (
	RenameNoReplace = 1
	RenameExchange  = 2
)

// Rename moves the entry from to the name to, and returns the inodes that it moved or replaced.
func (c *Coordinator) Rename(ctx context.Context, from, to Name, flags uint32) ([]*metapb.Attributes, error) {
	if flags != 0 && flags != RenameNoReplace && flags != RenameExchange {
		return nil, syscall.EINVAL
	}
	if err := checkNames(from, to); err != nil {
		return nil, err
	}
	return c.run(ctx, func(v *view) (plan, error) { return planRename(ctx, v, from, to, flags) })
}

func planRename(ctx context.Context, v *view, from, to Name, flags uint32) (plan, error) {
	source, err := v.find(ctx, from)
	switch {
	case err != nil:
		return plan{}, err
	case !source.isPresent():
		return planResult(syscall.ENOENT, source), nil
	case from == to && flags == RenameNoReplace:
		return planResult(syscall.EEXIST, source), nil
	case from == to:
		return planResult(0, source), nil
	}
	target := v.getCachedEntry(to)
	moved := []fact{source}
	// The shard of a file checks that it may replace another, and so must know whether it does.
	isSourceRemote := !source.isDirectory() && source.inode.Shard() != to.Directory.Shard()
	if flags == RenameExchange || flags == 0 && isSourceRemote {
		target, err = v.find(ctx, to)
	} else if flags == 0 && target.isPresent() && !source.isDirectory() {
		target, err = v.findReplaced(ctx, to)
	}
	if err != nil {
		return plan{}, err
	}
	if flags == RenameExchange {
		moved = append(moved, target)
	}
	switch {
	case flags == RenameExchange && !target.isPresent():
		return planResult(syscall.ENOENT, target), nil
	case flags == RenameNoReplace && target.isPresent():
		return planResult(syscall.EEXIST, source, target), nil
	case !isExpectedTarget(ctx, target):
		return planResult(syscall.ESTALE, source, target), nil
	case source.inode == target.inode:
		return planResult(0, source, target), nil
	}

	var parentChecks []*metapb.ParentCheck
	for _, entry := range moved {
		destination := to.Directory
		if entry.name == to {
			destination = from.Directory
		}
		if !entry.isDirectory() {
			continue
		}
		checks, isDescendant, err := v.traceAncestors(ctx, destination, entry)
		if err != nil {
			return plan{}, err
		}
		if isDescendant {
			failure := planResult(syscall.EINVAL, source, target)
			failure.transaction.ParentChecks = checks
			return failure, nil
		}
		parentChecks = append(parentChecks, checks...)
	}

	sourceStep, targetStep := source.replaceBy(fact{}), target.replaceBy(source)
	switch {
	case flags == RenameExchange:
		sourceStep = source.replaceBy(target)
	case source.isDirectory() && target.isPresent() && !target.isDirectory():
		return planResult(syscall.ENOTDIR, source, target), nil
	case !source.isDirectory() && target.isDirectory():
		return planResult(syscall.EISDIR, source, target), nil
	case flags == 0 && !source.isDirectory():
		targetStep.ReplacesAnyLocalFile = v.mayReplaceAnyFile(target) && (target.isPresent() || !isSourceRemote)
	}
	return plan{transaction: &metapb.Transaction{Entries: []*metapb.EntryStep{sourceStep, targetStep}, ParentChecks: parentChecks}}, nil
}
