package mount

import (
	"errors"
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// Once FUSE_ALLOW_IDMAP is negotiated, only requests that create an inode name their user and group, even
// through a mount without an ID mapping. The shards need them to repeat the kernel's permission checks, so the
// daemon reads them from /proc. It assumes what container runtimes set up: the mapping of the caller's
// mount is that of its user namespace, so the caller's IDs in the volume are those that it sees itself.

// unknownID is FUSE_INVALID_UIDGID. No inode has it, so the shards treat such a caller as any other user.
const unknownID = math.MaxUint32

var errNoIDMapping = errors.New("--idmap needs FUSE_ALLOW_IDMAP, which Linux has since 6.12")

// idMap is the content of /proc/PID/uid_map or gid_map, or identityMap.
type idMap string

const identityMap idMap = "0 0 4294967295"

// translate returns the ID inside the namespace that corresponds to id outside it.
func (mapping idMap) translate(id uint32) uint32 {
	for line := range strings.Lines(string(mapping)) {
		var inside, outside, count uint32
		if _, err := fmt.Sscan(line, &inside, &outside, &count); err == nil && id >= outside && id-outside < count {
			return id - outside + inside
		}
	}
	return unknownID
}

// hasInsideID reports whether id exists inside the namespace.
func (mapping idMap) hasInsideID(id uint32) bool {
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
func readIDMap(threadID uint32, name string) idMap {
	content := readThreadFile(threadID, name)
	// For a thread of the daemon's own namespace, the file describes the parent namespace.
	if content == getOwnIDMaps()[name] {
		return identityMap
	}
	return idMap(content)
}

// hasOwnIDMaps reports whether the user namespace of threadID maps the same IDs as the daemon's.
func hasOwnIDMaps(threadID uint32) bool {
	return readIDMap(threadID, "uid_map") == identityMap && readIDMap(threadID, "gid_map") == identityMap
}

// getFileSystemID returns the last ID of the field Uid or Gid.
func (status threadStatus) getFileSystemID(name string) uint32 {
	field := status.getField(name)
	id, err := strconv.ParseUint(field[strings.LastIndexByte(field, '\t')+1:], 10, 32)
	if err != nil {
		return unknownID
	}
	return uint32(id)
}

// resolveCaller fills in the user and group that the kernel omitted, unless no permission is checked for the request.
func resolveCaller(header *fuse.InHeader) {
	if header.Uid != unknownID || header.Opcode == opcodeRead || header.Opcode == opcodeWrite || !getOperation(header.Opcode).needsSession() {
		return
	}
	status := readThreadStatus(header.Pid)
	header.Uid = readIDMap(header.Pid, "uid_map").translate(status.getFileSystemID("Uid"))
	header.Gid = readIDMap(header.Pid, "gid_map").translate(status.getFileSystemID("Gid"))
}

// getVolumeGroups returns the supplementary groups of the thread that has status, as the volume knows them.
func (fileSystem *fileSystem) getVolumeGroups(threadID uint32, status threadStatus) []uint32 {
	groups := status.getGroups()
	if fileSystem.options.AllowsIDMapping && len(groups) > 0 {
		mapping := readIDMap(threadID, "gid_map")
		for index, group := range groups {
			groups[index] = mapping.translate(group)
		}
	}
	return groups
}
