package mount

import (
	"maps"
	"sync"
	"time"

	"github.com/kivane/kivo/client"
)

// aliasBit, which no inode number has, marks the second node ID of an inode.
//
// The kernel looks up the source of a rename, then the target, and returns
// success without a request if both are one node. If another mount performs the
// same rename between the two lookups, both callers would be told that they won.
// So a name gets another node ID than the name under which its inode was just
// served, and the rename reaches the volume. Nothing is cached under an alias.
const aliasBit client.Inode = 1 << 63

// getVolumeInode returns the inode behind an identity that the kernel knows.
func getVolumeInode(identity client.Inode) client.Inode { return identity &^ aliasBit }

// servedName is a name that the kernel may have resolved to an inode.
type servedName struct {
	name     client.Name
	identity client.Inode
	// expiry is the last time at which the target lookup of a rename from this name can start.
	expiry time.Time
}

// nameHistory remembers the last two names of each inode that was looked up recently.
type nameHistory struct {
	mutex   sync.Mutex
	byInode map[client.Inode][2]servedName // The latest is first.
	byName  map[client.Name]client.Inode
}

func newNameHistory() *nameHistory {
	return &nameHistory{byInode: make(map[client.Inode][2]servedName), byName: make(map[client.Name]client.Inode)}
}

// addName records that a reply resolves name to identity, with an entry timeout.
func (history *nameHistory) addName(name client.Name, identity client.Inode, timeout time.Duration) {
	history.mutex.Lock()
	defer history.mutex.Unlock()
	inode := getVolumeInode(identity)
	names := history.byInode[inode]
	if names[0].name != name {
		names[1] = names[0]
	}
	names[0] = servedName{name, identity, time.Now().Add(timeout + retentionTime)}
	history.byInode[inode], history.byName[name] = names, inode
}

// removeName is called when this mount has changed name. It held the directory lock, so no rename from name is in progress.
func (history *nameHistory) removeName(name client.Name) {
	history.mutex.Lock()
	defer history.mutex.Unlock()
	inode, isKnown := history.byName[name]
	if !isKnown {
		return
	}
	delete(history.byName, name)
	names := history.byInode[inode]
	for index := range names {
		if names[index].name == name {
			names[index].expiry = time.Time{}
		}
	}
	history.byInode[inode] = names
}

// getDistinctIdentity returns the identity that keeps name apart from the last
// other name of inode, for a lookup that started at startTime.
func (history *nameHistory) getDistinctIdentity(name client.Name, inode client.Inode, startTime time.Time) client.Inode {
	history.mutex.Lock()
	defer history.mutex.Unlock()
	for _, served := range history.byInode[inode] {
		if served.name != name && served.expiry.After(startTime) {
			return served.identity ^ aliasBit
		}
	}
	return inode
}

// removeLapsedNames keeps what lookups that started at oldestStartTime or later need.
func (history *nameHistory) removeLapsedNames(oldestStartTime time.Time) {
	history.mutex.Lock()
	defer history.mutex.Unlock()
	maps.DeleteFunc(history.byInode, func(_ client.Inode, names [2]servedName) bool {
		return names[0].expiry.Before(oldestStartTime) && names[1].expiry.Before(oldestStartTime)
	})
	maps.DeleteFunc(history.byName, func(name client.Name, inode client.Inode) bool {
		names := history.byInode[inode]
		return names[0].name != name && names[1].name != name
	})
}

// chooseIdentity returns the identity for the reply to a lookup by a thread.
func (handler *handler) chooseIdentity(name client.Name, entry *client.Entry, threadID uint32) client.Inode {
	identity := handler.names.getDistinctIdentity(name, entry.Inode, handler.reply.startTime)
	// An alias must not become a working directory, and hard links normally have several names at once.
	if identity != entry.Inode && (entry.IsDirectory() || entry.LinkCount > 1) && !isRenaming(threadID) {
		return entry.Inode
	}
	return identity
}
