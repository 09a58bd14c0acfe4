package mount

import (
	"sync"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/supervisor"
)

// retentionKey has either the handle of an open directory or a node, which the kernel can use without a request.
type retentionKey struct {
	node            client.Inode
	directoryHandle uint64
}

type retention struct {
	inode     client.Inode
	slotIndex int
	// referenceCount counts only this daemon's replies, and only for a directory or a FIFO.
	referenceCount uint64
	// release is nil until the daemon has a session.
	release func()
}

// retentionTable keeps the cluster from collecting open directories, and the FIFOs and unlinked nodes that the
// kernel has not forgotten. The supervisor's table mirrors it.
type retentionTable struct {
	shared *supervisor.HandleTable

	mu          sync.Mutex
	retentions  map[retentionKey]*retention
	freeIndexes []int
}

func newRetentionTable(shared *supervisor.HandleTable) *retentionTable {
	table := &retentionTable{shared: shared, retentions: make(map[retentionKey]*retention)}
	slots := shared.GetRetentionSlots()
	for index := range slots {
		if inode := client.Inode(slots[index].Inode.Load()); inode != 0 {
			key := retentionKey{directoryHandle: slots[index].DirectoryHandle.Load()}
			if key.directoryHandle == 0 {
				key.node = inode
			}
			table.retentions[key] = &retention{inode: inode, slotIndex: index}
		} else {
			table.freeIndexes = append(table.freeIndexes, index)
		}
	}
	return table
}

// retainInherited precedes the first addReferences.
func (table *retentionTable) retainInherited(inodes *client.InodeClient) {
	table.mu.Lock()
	defer table.mu.Unlock()
	for _, inherited := range table.retentions {
		inherited.release = inodes.Retain(inherited.inode)
	}
}

// addReferences fails with ENFILE if the table has supervisor.MaxHandleCount keys.
func (table *retentionTable) addReferences(inodes *client.InodeClient, key retentionKey, inode client.Inode, count uint64) error {
	table.mu.Lock()
	defer table.mu.Unlock()
	if table.retentions[key] == nil {
		index, err := supervisor.AllocateIndex(&table.freeIndexes, table.shared.AddRetentionSlot)
		if err != nil {
			return err
		}
		slot := &table.shared.GetRetentionSlots()[index]
		slot.DirectoryHandle.Store(key.directoryHandle)
		slot.Inode.Store(uint64(inode))
		table.retentions[key] = &retention{inode: inode, slotIndex: index, release: inodes.Retain(inode)}
	}
	table.retentions[key].referenceCount += count
	return nil
}

// removeReferences ignores an unknown key. isInKernel is asked about a node that may have only uncounted references left.
func (table *retentionTable) removeReferences(key retentionKey, count uint64, isInKernel func(client.Inode) bool) {
	table.mu.Lock()
	defer table.mu.Unlock()
	known := table.retentions[key]
	if known == nil {
		return
	}
	if known.referenceCount -= min(count, known.referenceCount); known.referenceCount > 0 || key.node != 0 && isInKernel(key.node) {
		return
	}
	if known.release != nil {
		known.release()
	}
	delete(table.retentions, key)
	table.shared.GetRetentionSlots()[known.slotIndex].Inode.Store(0)
	table.freeIndexes = append(table.freeIndexes, known.slotIndex)
}
