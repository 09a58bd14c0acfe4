package client

import (
	"context"
	"time"

	"github.com/kivane/kivo/internal/client/router"
	"github.com/kivane/kivo/internal/volume"
)

// CollectionObserver is a [CacheObserver] whose users can hold an inode without opening it.
type CollectionObserver interface {
	// InspectCandidates gets inodes without links. Those that are retained when it returns are not collected.
	// Collection waits for it in the whole volume.
	InspectCandidates(ctx context.Context, candidates []Inode)
}

// inspectingListener is a [router.CandidateInspector].
type inspectingListener struct {
	listener
	observer CollectionObserver
}

// addCandidateInspector returns base unless observer is a CollectionObserver.
func addCandidateInspector(base listener, observer CacheObserver) router.Listener {
	if inspector, isInspector := observer.(CollectionObserver); isInspector {
		return inspectingListener{base, inspector}
	}
	return base
}

func (listener inspectingListener) InspectCandidates(ctx context.Context, ids []volume.InodeID) {
	candidates := make([]Inode, len(ids))
	for index, id := range ids {
		candidates[index] = Inode(id)
	}
	listener.observer.InspectCandidates(ctx, candidates)
}

// Retain makes inode count as open until release is called: it is not collected, and Open accepts it without a link.
// It makes no request. It is for a [CollectionObserver], or for a file that an earlier client had open, and must then soon follow Connect.
func (inodes *InodeClient) Retain(inode Inode) (release func()) {
	id := volume.InodeID(inode)
	for isPinned := false; !isPinned; isPinned = inodes.recentLinks.beginCall(id) {
		inodes.recentLinks.add(id, time.Now())
	}
	return func() { inodes.recentLinks.endCall(id, time.Now()) }
}
