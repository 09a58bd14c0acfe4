// Package fsmodel tests a file system by running random operations on it and on
// a simple model, and comparing every result. Only tests import it.
package fsmodel

import (
	"slices"
	"syscall"
)

// The flags of renameat2.
const (
	renameNoReplace = 1
	renameExchange  = 2
)

// node is an inode of the model.
type node struct {
	// inode is the number that the file system under test gave the node.
	inode     uint64
	mode, gid uint32
	// nameCount is the number of entries that name the node.
	nameCount uint32
	content   []byte
	xattrs    map[string]string
	children  map[string]*node
}

func newNode(mode, gid uint32) *node {
	return &node{mode: mode, gid: gid, xattrs: map[string]string{}, children: map[string]*node{}}
}

func (n *node) isDirectory() bool { return n != nil && n.mode&syscall.S_IFMT == syscall.S_IFDIR }

// contains reports whether other is n or a descendant.
func (n *node) contains(other *node) bool {
	for _, child := range n.children {
		if child.contains(other) {
			return true
		}
	}
	return n == other
}

// setChild replaces an entry. A nil child removes it.
func (n *node) setChild(name string, child *node) {
	if old := n.children[name]; old != nil {
		old.nameCount--
	}
	delete(n.children, name)
	if child != nil {
		child.nameCount++
		n.children[name] = child
	}
}

func (n *node) create(name string, child *node) syscall.Errno {
	if n.children[name] != nil {
		return syscall.EEXIST
	}
	if n.mode&syscall.S_ISGID != 0 {
		child.gid = n.gid
		if child.isDirectory() {
			child.mode |= syscall.S_ISGID
		}
	}
	n.setChild(name, child)
	return 0
}

func (n *node) link(name string, child *node) syscall.Errno {
	if n.children[name] != nil {
		return syscall.EEXIST
	}
	n.setChild(name, child)
	return 0
}

func (n *node) remove(name string, isDirectory bool) syscall.Errno {
	if n.children[name] == nil {
		return syscall.ENOENT
	}
	errno := checkReplaceable(n.children[name], isDirectory)
	if errno == 0 {
		n.setChild(name, nil)
	}
	return errno
}

func checkReplaceable(victim *node, byDirectory bool) syscall.Errno {
	switch {
	case victim == nil:
		return 0
	case byDirectory && !victim.isDirectory():
		return syscall.ENOTDIR
	case !byDirectory && victim.isDirectory():
		return syscall.EISDIR
	case len(victim.children) > 0:
		return syscall.ENOTEMPTY
	}
	return 0
}

func rename(from *node, fromName string, to *node, toName string, flags uint32) syscall.Errno {
	source, target := from.children[fromName], to.children[toName]
	switch {
	case source == nil, flags == renameExchange && target == nil:
		return syscall.ENOENT
	case flags == renameNoReplace && target != nil:
		return syscall.EEXIST
	case source == target:
		return 0
	case source.contains(to), flags == renameExchange && target.contains(from):
		return syscall.EINVAL
	}
	if flags != renameExchange {
		if errno := checkReplaceable(target, source.isDirectory()); errno != 0 {
			return errno
		}
		target = nil
	}
	from.setChild(fromName, target)
	to.setChild(toName, source)
	return 0
}

func (n *node) resize(size int) {
	n.content = append(n.content, make([]byte, max(0, size-len(n.content)))...)[:size]
}

func (n *node) edit(edit Edit) {
	switch edit.Kind {
	case EditTruncate:
		n.resize(int(edit.Offset))
	case EditAppend:
		n.content = append(n.content, edit.Data...)
	case EditWrite:
		n.resize(max(len(n.content), int(edit.Offset)+len(edit.Data)))
		copy(n.content[edit.Offset:], edit.Data)
	}
}

func (n *node) describe() Description {
	description := Description{
		Mode: n.mode, GID: n.gid, LinkCount: n.nameCount, Content: slices.Clone(n.content), Xattrs: n.xattrs, Entries: map[string]uint64{},
	}
	if n.isDirectory() {
		description.LinkCount = 2
	}
	for name, child := range n.children {
		description.Entries[name] = child.inode
		if child.isDirectory() {
			description.LinkCount++
		}
	}
	return description
}
