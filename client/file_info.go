package client

import (
	"context"
	"io/fs"
	"path"
	"slices"
	"syscall"
	"time"

	"github.com/kivane/kivo/internal/client/metacache"
)

// specialModeBits pairs the bits of st_mode above the permissions with those of fs.FileMode.
var specialModeBits = [...]struct {
	posix uint32
	mode  fs.FileMode
}{{syscall.S_ISUID, fs.ModeSetuid}, {syscall.S_ISGID, fs.ModeSetgid}, {syscall.S_ISVTX, fs.ModeSticky}}

var fileTypes = map[uint32]fs.FileMode{
	syscall.S_IFDIR:  fs.ModeDir,
	syscall.S_IFLNK:  fs.ModeSymlink,
	syscall.S_IFIFO:  fs.ModeNamedPipe,
	syscall.S_IFSOCK: fs.ModeSocket,
	syscall.S_IFBLK:  fs.ModeDevice,
	syscall.S_IFCHR:  fs.ModeDevice | fs.ModeCharDevice,
}

func encodePermissions(mode fs.FileMode) uint32 {
	encoded := uint32(mode.Perm())
	for _, bit := range specialModeBits {
		if mode&bit.mode != 0 {
			encoded |= bit.posix
		}
	}
	return encoded
}

func decodeMode(encoded uint32) fs.FileMode {
	mode := fs.FileMode(encoded).Perm() | fileTypes[encoded&syscall.S_IFMT]
	for _, bit := range specialModeBits {
		if encoded&bit.posix != 0 {
			mode |= bit.mode
		}
	}
	return mode
}

// fileInfo implements fs.FileInfo.
type fileInfo struct {
	name       string
	attributes Attributes
}

// newFileInfo passes err through if it is not nil.
func newFileInfo(name string, attributes Attributes, err error) (fs.FileInfo, error) {
	if err != nil {
		return nil, err
	}
	return &fileInfo{name, attributes}, nil
}

func (info *fileInfo) Name() string       { return info.name }
func (info *fileInfo) Size() int64        { return int64(info.attributes.Size) }
func (info *fileInfo) Mode() fs.FileMode  { return decodeMode(info.attributes.Mode) }
func (info *fileInfo) ModTime() time.Time { return info.attributes.ModifyTime }
func (info *fileInfo) IsDir() bool        { return info.attributes.IsDirectory() }
func (info *fileInfo) Sys() any           { return &info.attributes }
func (info *fileInfo) String() string     { return fs.FormatFileInfo(info) }

// entryOrigin is the listing that has yielded a directoryEntry.
type entryOrigin struct {
	ctx           context.Context
	inodes        *InodeClient
	directoryPath string
}

// appendEntries allocates per page and not per name, because a consumer of a queue lists its whole backlog for each job.
func (origin *entryOrigin) appendEntries(entries []fs.DirEntry, page []metacache.ListingEntry) []fs.DirEntry {
	added := make([]directoryEntry, len(page))
	entries = slices.Grow(entries, len(page))
	for index := range page {
		added[index] = directoryEntry{origin, &page[index]}
		entries = append(entries, &added[index])
	}
	return entries
}

// directoryEntry implements fs.DirEntry. Info uses the context of the listing.
type directoryEntry struct {
	*entryOrigin
	entry *metacache.ListingEntry
}

func (entry *directoryEntry) Name() string      { return entry.entry.Name }
func (entry *directoryEntry) IsDir() bool       { return entry.entry.Type == syscall.S_IFDIR }
func (entry *directoryEntry) Type() fs.FileMode { return decodeMode(entry.entry.Type) }
func (entry *directoryEntry) String() string    { return fs.FormatDirEntry(entry) }

func (entry *directoryEntry) Info() (fs.FileInfo, error) {
	attributes, err := entry.inodes.GetAttributes(entry.ctx, Inode(entry.entry.Inode))
	if GetErrno(err) == syscall.ESTALE || err == nil && attributes.LinkCount == 0 {
		err = syscall.ENOENT
	}
	return newFileInfo(entry.Name(), attributes, wrapPathError("lstat", path.Join(entry.directoryPath, entry.Name()), err))
}
