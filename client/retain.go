package client

import (
	"time"

	"github.com/kivane/kivo/internal/volume"
)

// Retain makes inode count as open until release is called: it is not collected, and Open accepts it without a link.
// It makes no request. It is for a file that an earlier client had open, and must soon follow Connect.
func (inodes *InodeClient) Retain(inode Inode) (release func()) {
	id := volume.InodeID(inode)
	for isPinned := false; !isPinned; isPinned = inodes.recentLinks.beginCall(id) {
		inodes.recentLinks.add(id, time.Now())
	}
	return func() { inodes.recentLinks.endCall(id, time.Now()) }
}
