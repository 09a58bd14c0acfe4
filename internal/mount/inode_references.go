package mount

import (
	"sync"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/supervisor"
)

// referenceKey has either the handle of an open directory or a node, which the kernel can use without a request.
type referenceKey struct {
	node            client.Inode
	directoryHandle uint64
}

type inodeReference struct {
	inode     client.Inode
	slotIndex int
	// referenceCount counts only this daemon's replies, and only for a directory or a FIFO.
	referenceCount uint64
	// release is nil until the daemon has a session.
	release func()
}

// inodeReferenceTable keeps the cluster from collecting open directories, and the FIFOs and unlinked nodes that the
// kernel has not forgotten. The supervisor's table mirrors it.
type inodeReferenceTable struct {
	shared *supervisor.HandleTable

	mu          sync.Mutex
	references  map[referenceKey]*inodeReference
	freeIndexes []int
}

func newInodeReferenceTable(shared *supervisor.HandleTable) *inodeReferenceTable {
	table := &inodeReferenceTable{shared: shared, references: make(map[referenceKey]*inodeReference)}
	slots := shared.GetReferenceSlots()
	for index := range slots {
		if inode := client.Inode(slots[index].Inode.Load()); inode != 0 {
			key := referenceKey{directoryHandle: slots[index].DirectoryHandle.Load()}
			if key.directoryHandle == 0 {
				key.node = inode
			}
			table.references[key] = &inodeReference{inode: inode, slotIndex: index}
		} else {
			table.freeIndexes = append(table.freeIndexes, index)
		}
	}
	return table
}

// retainInherited precedes the first addReferences.
func (table *inodeReferenceTable) retainInherited(inodes *client.InodeClient) {
	table.mu.Lock()
	defer table.mu.Unlock()
	for _, inherited := range table.references {
		inherited.release = inodes.Retain(inherited.inode)
	}
}

// addReferences fails with ENFILE if the table has supervisor.MaxHandleCount keys.
func (table *inodeReferenceTable) addReferences(inodes *client.InodeClient, key referenceKey, inode client.Inode, count uint64) error {
	table.mu.Lock()
	defer table.mu.Unlock()
	if table.references[key] == nil {
		index, err := supervisor.AllocateIndex(&table.freeIndexes, table.shared.AddReferenceSlot)
		if err != nil {
			return err
		}
		slot := &table.shared.GetReferenceSlots()[index]
		slot.DirectoryHandle.Store(key.directoryHandle)
		slot.Inode.Store(uint64(inode))
		table.references[key] = &inodeReference{inode: inode, slotIndex: index, release: inodes.Retain(inode)}
	}
	table.references[key].referenceCount += count
	return nil
}

// removeReferences ignores an unknown key. isInKernel is asked about a node that may have only uncounted references left.
func (table *inodeReferenceTable) removeReferences(key referenceKey, count uint64, isInKernel func(client.Inode) bool) {
	table.mu.Lock()
	defer table.mu.Unlock()
	known := table.references[key]
	if known == nil {
		return
	}
	if known.referenceCount -= min(count, known.referenceCount); known.referenceCount > 0 || key.node != 0 && isInKernel(key.node) {
		return
	}
	if known.release != nil {
		known.release()
	}
	delete(table.references, key)
	table.shared.GetReferenceSlots()[known.slotIndex].Inode.Store(0)
	table.freeIndexes = append(table.freeIndexes, known.slotIndex)
}
