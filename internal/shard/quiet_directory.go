package shard

import (
	"syscall"

	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/volume"
)

// maxListedInlineSize bounds the inline data in one page of a listing.
const maxListedInlineSize = 256 << 10

// addQuietEntryCount lets the client decide whether to fetch all of directory, instead of more single names.
func (attempt *readAttempt) addQuietEntryCount(directory volume.InodeID) {
	replica := attempt.replica
	if _, isQuiet := replica.leasePolicy.FindQuietSubtree([]volume.InodeID{directory}, attempt.now); !isQuiet || replica.leasePolicy.IsVolatile(directory, attempt.now) {
		return
	}
	if count := namespace.GetEntryCount(replica.store, directory); count <= maxPageSizeWithInodes {
		attempt.response.QuietEntryCount = uint32(count)
	}
}

// addListedExtents completes the leased inodes of small files, so that reading one needs no further request.
func (attempt *readAttempt) addListedExtents() {
	inlineSize := 0
	for _, fact := range attempt.response.Inodes {
		attributes := fact.Attributes
		if !fact.IsLeased || attributes.Mode&syscall.S_IFMT != syscall.S_IFREG || attributes.Size == 0 || attributes.Size > volume.MaxChunkSize {
			continue
		}
		extents, end, errno := namespace.GetExtents(attempt.replica.store, volume.InodeID(attributes.Inode), 0, firstExtentCount, firstInlineSize)
		if errno != 0 {
			continue
		}
		fact.Extents, fact.ExtentsEnd = extents, end
		for _, extent := range extents {
			inlineSize += len(extent.InlineData)
		}
		if inlineSize >= maxListedInlineSize {
			return
		}
	}
}
