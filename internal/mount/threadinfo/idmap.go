package threadinfo

import (
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"
	"sync"
)

// UnknownID is FUSE_INVALID_UIDGID. No inode has it, so the shards treat such a caller as any other user.
const UnknownID = math.MaxUint32

// IDMap is the content of /proc/PID/uid_map or gid_map, or identityMap.
type IDMap string

const identityMap IDMap = "0 0 4294967295"

// Translate returns the ID inside the namespace that corresponds to id outside it.
func (mapping IDMap) Translate(id uint32) uint32 {
	for line := range strings.Lines(string(mapping)) {
		var inside, outside, count uint32
		if _, err := fmt.Sscan(line, &inside, &outside, &count); err == nil && id >= outside && id-outside < count {
			return id - outside + inside
		}
	}
	return UnknownID
}

// HasInsideID reports whether id exists inside the namespace.
func (mapping IDMap) HasInsideID(id uint32) bool {
	for line := range strings.Lines(string(mapping)) {
		var inside, outside, count uint32
		if _, err := fmt.Sscan(line, &inside, &outside, &count); err == nil && id >= inside && id-inside < count {
			return true
		}
	}
	return false
}

var getOwnIDMaps = sync.OnceValue(func() map[string]string {
	self := uint32(os.Getpid())
	return map[string]string{"uid_map": readThreadFile(self, "uid_map"), "gid_map": readThreadFile(self, "gid_map")}
})

// readIDMap returns the mapping from the daemon's IDs to those of a thread.
func readIDMap(threadID uint32, name string) IDMap {
	content := readThreadFile(threadID, name)
	// For a thread of the daemon's own namespace, the file describes the parent namespace.
	if content == getOwnIDMaps()[name] {
		return identityMap
	}
	return IDMap(content)
}

// GetFileSystemID returns the last ID of the field Uid or Gid.
func (status Status) GetFileSystemID(name string) uint32 {
	field := status.getField(name)
	id, err := strconv.ParseUint(field[strings.LastIndexByte(field, '\t')+1:], 10, 32)
	if err != nil {
		return UnknownID
	}
	return uint32(id)
}
