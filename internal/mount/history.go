package mount

import (
	"maps"
	"sync"
	"time"

	"github.com/kivane/kivo/client"
)

// servedName is a name that the kernel may have resolved to an inode.
type servedName struct {
	name client.Name
	// expiry is the last time at which the target lookup of a rename from this name can start.
	expiry time.Time
}

// nameHistory remembers the last two names under which each inode was served recently with its own node ID.
type nameHistory struct {
	mu      sync.Mutex
	byInode map[client.Inode][2]servedName // The latest is first.
	byName  map[client.Name]client.Inode
}

func newNameHistory() *nameHistory {
	return &nameHistory{byInode: make(map[client.Inode][2]servedName), byName: make(map[client.Name]client.Inode)}
}

// addName records that a reply resolves name to inode, with an entry timeout.
func (history *nameHistory) addName(name client.Name, inode client.Inode, timeout time.Duration) {
	history.mu.Lock()
	defer history.mu.Unlock()
	names := history.byInode[inode]
	if names[0].name != name {
		names[1] = names[0]
	}
	names[0] = servedName{name, time.Now().Add(timeout + retentionTime)}
	history.byInode[inode], history.byName[name] = names, inode
}

// getInode returns the inode that name was last resolved to, or 0.
func (history *nameHistory) getInode(name client.Name) client.Inode {
	history.mu.Lock()
	defer history.mu.Unlock()
	return history.byName[name]
}

// detachName records that name now resolves to an alias. A rename in progress may still hold its old node.
func (history *nameHistory) detachName(name client.Name) {
	history.mu.Lock()
	defer history.mu.Unlock()
	delete(history.byName, name)
}

// removeName is called when this mount has changed name. It held the directory lock, so no rename from name is in progress.
func (history *nameHistory) removeName(name client.Name) {
	history.mu.Lock()
	defer history.mu.Unlock()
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

// getOtherNames returns the names of inode that can be the source of a rename whose lookup of name started at startTime.
func (history *nameHistory) getOtherNames(name client.Name, inode client.Inode, startTime time.Time) (others []client.Name) {
	history.mu.Lock()
	defer history.mu.Unlock()
	for _, served := range history.byInode[inode] {
		if served.name != name && served.expiry.After(startTime) {
			others = append(others, served.name)
		}
	}
	return others
}

// removeExpiredNames keeps what lookups that started at oldestStartTime or later need, and returns its count.
func (history *nameHistory) removeExpiredNames(oldestStartTime time.Time) int {
	history.mu.Lock()
	defer history.mu.Unlock()
	maps.DeleteFunc(history.byInode, func(_ client.Inode, names [2]servedName) bool {
		return names[0].expiry.Before(oldestStartTime) && names[1].expiry.Before(oldestStartTime)
	})
	maps.DeleteFunc(history.byName, func(name client.Name, inode client.Inode) bool {
		names := history.byInode[inode]
		return names[0].name != name && names[1].name != name
	})
	return len(history.byInode)
}
