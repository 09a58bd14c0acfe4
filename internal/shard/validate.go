package shard

import (
	"errors"
	"fmt"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

const maxRevalidateCount = 64 << 10

// validateRequest returns an error if request is malformed, exceeds a limit or names an inode of another shard.
func validateRequest(shard volume.ShardID, request *metapb.Request) error {
	switch kind := request.Kind.(type) {
	case *metapb.Request_Operation:
		return validateOperation(kind.Operation)
	case *metapb.Request_Lookup:
		return validateName(shard, kind.Lookup.GetDirectory(), kind.Lookup.GetName())
	case *metapb.Request_GetInode:
		return validateInode(shard, kind.GetInode.GetInode())
	case *metapb.Request_ReadDirectory:
		return validateName(shard, kind.ReadDirectory.GetDirectory(), kind.ReadDirectory.GetAfterName())
	case *metapb.Request_GetExtents:
		return validateInode(shard, kind.GetExtents.GetInode())
	case *metapb.Request_GetXattrs:
		return validateInode(shard, kind.GetXattrs.GetInode())
	case *metapb.Request_Revalidate:
		return validateRevalidate(shard, kind.Revalidate)
	case *metapb.Request_AcquireWriteLease:
		return validateWriteLease(shard, kind.AcquireWriteLease)
	case *metapb.Request_WatchDirectory:
		// The directory of a shard's files may be in any shard.
		directory := kind.WatchDirectory.GetDirectory()
		return validateInode(volume.InodeID(directory).Shard(), directory)
	case *metapb.Request_GetUsage:
		return nil
	default:
		return errors.New("the request has no known kind")
	}
}

func validateOperation(operation *metapb.Operation) error {
	switch size := operation.SizeVT(); {
	case operation.GetNamespace() == nil && operation.GetLock() == nil:
		return errors.New("the operation has no known kind")
	case size > volume.MaxOperationSize:
		return fmt.Errorf("the operation has %d bytes, and the limit is %d", size, volume.MaxOperationSize)
	case operation.Sequence == 0 || operation.LowWatermark > operation.Sequence:
		return fmt.Errorf("sequence %d must be at least 1 and at least low_watermark %d", operation.Sequence, operation.LowWatermark)
	case operation.Predecessor != 0 && (operation.Predecessor < operation.LowWatermark || operation.Predecessor >= operation.Sequence):
		return fmt.Errorf("predecessor %d is not between low_watermark %d and sequence %d", operation.Predecessor, operation.LowWatermark, operation.Sequence)
	default:
		return nil
	}
}

func validateRevalidate(shard volume.ShardID, revalidate *metapb.Revalidate) error {
	if count := len(revalidate.GetNames()) + len(revalidate.GetInodes()); count > maxRevalidateCount {
		return fmt.Errorf("the revalidation has %d facts, and the limit is %d", count, maxRevalidateCount)
	}
	for _, fact := range revalidate.GetNames() {
		if err := validateName(shard, fact.GetDirectory(), fact.GetEntry().GetName()); err != nil {
			return err
		}
	}
	for _, fact := range revalidate.GetInodes() {
		if err := validateInode(shard, fact.GetInode()); err != nil {
			return err
		}
	}
	return nil
}

func validateWriteLease(shard volume.ShardID, request *metapb.AcquireWriteLease) error {
	if _, isKnown := metapb.WriteMode_name[int32(request.GetMode())]; !isKnown {
		return fmt.Errorf("write lease mode %d is unknown", request.GetMode())
	}
	if request.LockKind != nil && (len(request.Name) > 0 || request.Mode != metapb.WriteMode_WRITE_MODE_EXCLUSIVE) {
		return errors.New("a write lease with locks must be exclusive, and of an existing file")
	}
	if kind := request.GetLockKind(); kind != metapb.LockKind_LOCK_KIND_FLOCK && kind != metapb.LockKind_LOCK_KIND_RECORD {
		return fmt.Errorf("a write lease cannot cover locks of kind %d", kind)
	}
	return validateName(shard, request.GetInode(), request.GetName())
}

func validateName(shard volume.ShardID, directory uint64, name []byte) error {
	if len(name) > volume.MaxNameSize {
		return fmt.Errorf("the name has %d bytes, and the limit is %d", len(name), volume.MaxNameSize)
	}
	return validateInode(shard, directory)
}

func validateInode(shard volume.ShardID, inode uint64) error {
	if inode == 0 || volume.InodeID(inode).Shard() != shard {
		return fmt.Errorf("inode %d is not in shard %d", inode, shard)
	}
	return nil
}
