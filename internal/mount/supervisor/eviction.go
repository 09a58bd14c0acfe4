package supervisor

import (
	"encoding/binary"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// PruneNode drops the entries of a node that nothing uses, and with the last one the node. It takes no lock of a directory.
// It fails with EINVAL on a kernel without FUSE_NOTIFY_PRUNE.
func (link *Link) PruneNode(nodeID uint64) error {
	return link.notifier.notify(fuse.NOTIFY_PRUNE, fuse.NotifyPruneOut{Count: 1}, newVector(binary.NativeEndian.AppendUint64(nil, nodeID)))
}
