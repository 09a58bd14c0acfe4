// Package archivetree reads a zip or tar archive into a tree. It verifies the whole archive first, and writes no file under a name of the archive's.
package archivetree

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// MaxEntryCount bounds the entries of an archive together with the directories that their paths imply.
	MaxEntryCount = 1 << 20
	// DefaultMaxSize is the default of Options.MaxSize.
	DefaultMaxSize = 16 << 30
	// The limits of Linux on one path resolution.
	maxPathSize     = 4095
	maxSymlinkCount = 40
)

var (
	// ErrOutside is wrapped by the error of an entry whose path or target is not below the root of the tree.
	ErrOutside = errors.New("it leaves the destination")
	// ErrTooLarge is wrapped by the error of an archive that exceeds Options.MaxSize.
	ErrTooLarge = errors.New("the archive's content exceeds the size limit")

	errTooManyEntries = fmt.Errorf("the archive has more than %d entries", MaxEntryCount)
	errTypeConflict   = errors.New("the archive has a directory and a non-directory of one name")
)

// Options configure Read.
type Options struct {
	// StripCount is the number of leading components that each path loses. A non-directory with no more than these is skipped.
	StripCount int
	// MaxSize bounds the bytes of all files. They are kept in one unlinked file in os.TempDir.
	MaxSize int64
	// AllowsExternalLinks accepts symbolic links that lead out of the tree. No entry is ever placed behind a symbolic link.
	AllowsExternalLinks bool
}

// Inode is a directory, a regular file or a symbolic link.
type Inode struct {
	Number uint64
	// Mode has the type and the lower nine permission bits.
	Mode          uint32
	ModifyTime    time.Time
	LinkCount     uint32
	SymlinkTarget string
	// Content is set for a regular file, and Children for a directory.
	Content  *io.SectionReader
	Children map[string]*Inode
}

// Tree is the content of an archive. It is read-only once Read has returned.
type Tree struct {
	Root *Inode
	// IsRootListed is set if an entry has given Root its attributes.
	IsRootListed bool
	options      Options
	// contents holds the bytes of all files, back to back.
	contents    *os.File
	contentSize int64
	entryCount  int
	inodeCount  uint64
}

// Close releases the content of the files.
func (tree *Tree) Close() error { return tree.contents.Close() }

// member is one entry of an archive, in any format.
type member struct {
	path       string
	mode       uint32
	modifyTime time.Time
	// target is that of a symbolic link, or with isHardLink the path of an earlier member.
	target     string
	isHardLink bool
	content    io.Reader
	// size is what the archive declares for content.
	size uint64
}

// splitPath returns the components that remain after Options.StripCount, or isSkipped if there are too few.
// As in GNU tar, "." counts as a component.
func (tree *Tree) splitPath(path string) (components []string, isSkipped bool, err error) {
	if len(path) > maxPathSize {
		return nil, false, syscall.ENAMETOOLONG
	}
	components = slices.DeleteFunc(strings.Split(path, "/"), func(name string) bool { return name == "" })
	if strings.HasPrefix(path, "/") || slices.Contains(components, "..") {
		return nil, false, ErrOutside
	}
	for _, name := range components {
		if errno := posix.CheckName([]byte(name)); errno != 0 && name != "." {
			return nil, false, errno
		}
	}
	if len(components) < tree.options.StripCount {
		return nil, true, nil
	}
	return slices.DeleteFunc(components[tree.options.StripCount:], func(name string) bool { return name == "." }), false, nil
}

func (tree *Tree) newInode(mode uint32, modifyTime time.Time) *Inode {
	tree.inodeCount++
	inode := &Inode{Number: tree.inodeCount, Mode: mode & (syscall.S_IFMT | 0o777), ModifyTime: modifyTime}
	if posix.IsDirectory(mode) {
		inode.Children = map[string]*Inode{}
	}
	return inode
}

// addMember replaces an earlier non-directory of the same path, as tar does.
func (tree *Tree) addMember(current member) error {
	if tree.entryCount++; tree.entryCount > MaxEntryCount {
		return errTooManyEntries
	}
	components, isSkipped, err := tree.splitPath(current.path)
	isDirectory := posix.IsDirectory(current.mode)
	switch {
	case strings.Trim(current.path, "/") == "" && (isDirectory || current.size == 0):
		return nil // Some producers list their root as "/" or "".
	case err != nil:
		return err
	case len(components) == 0 && !isDirectory && tree.options.StripCount == 0 && current.size > 0:
		return errTypeConflict
	case isSkipped || len(components) == 0 && !isDirectory:
		return nil
	case isDirectory:
		directory, err := tree.createDirectories(components)
		if err == nil {
			directory.Mode, directory.ModifyTime = current.mode&(syscall.S_IFMT|0o777), current.modifyTime
			tree.IsRootListed = tree.IsRootListed || directory == tree.Root
		}
		return err
	}
	name := components[len(components)-1]
	parent, err := tree.createDirectories(components[:len(components)-1])
	if err != nil {
		return err
	}
	inode, err := tree.createFile(current)
	if err != nil {
		return err
	}
	if previous := parent.Children[name]; previous != nil && previous.Children != nil {
		return errTypeConflict
	} else if previous != nil {
		previous.LinkCount--
	}
	parent.Children[name] = inode
	inode.LinkCount++
	return nil
}

func (tree *Tree) createDirectories(components []string) (*Inode, error) {
	directory := tree.Root
	for index, name := range components {
		child := directory.Children[name]
		switch {
		case child == nil:
			if tree.entryCount += min(1, len(components)-1-index); tree.entryCount > MaxEntryCount {
				return nil, errTooManyEntries
			}
			child = tree.newInode(syscall.S_IFDIR|0o777, time.Now())
			directory.Children[name] = child
		case child.SymlinkTarget != "":
			return nil, fmt.Errorf("%w: %q is a symbolic link", ErrOutside, strings.Join(components[:index+1], "/"))
		case child.Children == nil:
			return nil, errTypeConflict
		}
		directory = child
	}
	return directory, nil
}

// createFile returns the inode of a non-directory.
func (tree *Tree) createFile(current member) (*Inode, error) {
	if current.isHardLink {
		return tree.findLinkedFile(current.target)
	}
	inode := tree.newInode(current.mode, current.modifyTime)
	switch current.mode & syscall.S_IFMT {
	case syscall.S_IFLNK:
		if current.target == "" || len(current.target) > volume.MaxSymlinkSize || strings.Contains(current.target, "\x00") {
			return nil, fmt.Errorf("the target of a symbolic link needs 1 to %d bytes other than NUL", volume.MaxSymlinkSize)
		}
		inode.Mode, inode.SymlinkTarget = syscall.S_IFLNK|0o777, current.target
	case syscall.S_IFREG:
		size, err := copyLimited(tree.contents, current.content, tree.options.MaxSize-tree.contentSize)
		if err != nil {
			return nil, err
		}
		inode.Content = io.NewSectionReader(tree.contents, tree.contentSize, size)
		tree.contentSize += size
	default:
		return nil, errors.New("it is no directory, regular file or link")
	}
	return inode, nil
}

// copyLimited fails with ErrTooLarge if source has more than maxSize bytes.
func copyLimited(destination io.Writer, source io.Reader, maxSize int64) (int64, error) {
	size, err := io.Copy(destination, io.LimitReader(source, maxSize+1))
	if err == nil && size > maxSize {
		err = ErrTooLarge
	}
	return size, err
}

func (tree *Tree) findLinkedFile(path string) (*Inode, error) {
	components, _, err := tree.splitPath(path)
	if err != nil {
		return nil, fmt.Errorf("hard link to %q: %w", path, err)
	}
	inode := tree.Root
	for _, name := range components {
		if inode = inode.Children[name]; inode == nil {
			break
		}
	}
	if inode == nil || inode.Children != nil {
		return nil, fmt.Errorf("hard link to %q, which is no earlier file of the tree", path)
	}
	return inode, nil
}

// checkSymlinks fails for a symbolic link below the last of ancestors that leads out of the tree. path is that of the directory.
func checkSymlinks(ancestors []*Inode, path string) error {
	children := ancestors[len(ancestors)-1].Children
	for _, name := range slices.Sorted(maps.Keys(children)) {
		if child := children[name]; child.Children != nil {
			if err := checkSymlinks(append(ancestors, child), path+name+"/"); err != nil {
				return err
			}
		} else if child.SymlinkTarget != "" && leadsOutside(ancestors, name) {
			return fmt.Errorf("entry %q: symbolic link to %q: %w", path+name, child.SymlinkTarget, ErrOutside)
		}
	}
	return nil
}

// leadsOutside resolves path as Linux does, from the last of ancestors. It takes an absent name for a directory, which someone may create later.
func leadsOutside(ancestors []*Inode, path string) bool {
	ancestors = slices.Clone(ancestors)
	for remaining, symlinkCount := path, 0; remaining != "" && symlinkCount <= maxSymlinkCount; {
		var name string
		name, remaining, _ = strings.Cut(remaining, "/")
		switch child := ancestors[len(ancestors)-1].Children[name]; {
		case name == "" || name == ".":
		case name == ".." && len(ancestors) == 1:
			return true
		case name == "..":
			ancestors = ancestors[:len(ancestors)-1]
		case child == nil:
			ancestors = append(ancestors, &Inode{})
		case child.SymlinkTarget == "":
			ancestors = append(ancestors, child)
		case strings.HasPrefix(child.SymlinkTarget, "/"):
			return true
		default:
			remaining, symlinkCount = child.SymlinkTarget+"/"+remaining, symlinkCount+1
		}
	}
	return false
}
