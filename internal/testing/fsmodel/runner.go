package fsmodel

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
)

// names is small, so that operations collide. One name is not valid UTF-8.
var names = []string{"a", "b", "c", "d", "e", "\xff\n"}

// reportedStepCount is the number of most recent steps that a failure prints.
const reportedStepCount = 40

// Runner applies one seeded sequence of operations, each through a random client.
type Runner struct {
	t       testing.TB
	random  *rand.Rand
	clients []FileSystem
	root    *node
	steps   []string
	// ErrnoCounts counts the operations by result, so that a test can require variety.
	ErrnoCounts map[syscall.Errno]int
}

// NewRunner returns a runner that works below root, an empty directory with permissions 0755 and group 0.
func NewRunner(t testing.TB, seed, root uint64, clients ...FileSystem) *Runner {
	r := &Runner{t: t, random: rand.New(rand.NewPCG(seed, 0)), clients: clients, root: newNode(syscall.S_IFDIR|0o755, 0), ErrnoCounts: map[syscall.Errno]int{}}
	r.root.inode = root
	return r
}

func pick[T any](r *Runner, items []T) T { return items[r.random.IntN(len(items))] }

// listNodes returns the reachable nodes that satisfy isSelected, in a fixed order.
func (r *Runner) listNodes(isSelected func(*node) bool) []*node {
	var selected []*node
	for queue := []*node{r.root}; len(queue) > 0; queue = queue[1:] {
		if isSelected(queue[0]) {
			selected = append(selected, queue[0])
		}
		for _, name := range slices.Sorted(maps.Keys(queue[0].children)) {
			queue = append(queue, queue[0].children[name])
		}
	}
	return selected
}

// pickName returns a directory and a name, which is usually present if prefersPresent.
func (r *Runner) pickName(prefersPresent bool) (*node, string) {
	directories := r.listNodes((*node).isDirectory)
	for attempt := 0; ; attempt++ {
		directory, name := pick(r, directories), pick(r, names)
		if !prefersPresent || directory.children[name] != nil || attempt == 6 {
			return directory, name
		}
	}
}

func (r *Runner) fail(format string, arguments ...any) {
	r.t.Helper()
	recent := r.steps[max(0, len(r.steps)-reportedStepCount):]
	r.t.Fatalf("after %d steps, ending with\n%s\n%s", len(r.steps), strings.Join(recent, "\n"), fmt.Sprintf(format, arguments...))
}

// expect records a step and compares its result with the model's.
func (r *Runner) expect(expected syscall.Errno, err error, format string, arguments ...any) {
	r.t.Helper()
	r.steps[len(r.steps)-1] += fmt.Sprintf(format, arguments...) + fmt.Sprintf(" = %v", err)
	r.ErrnoCounts[expected]++
	if (expected == 0 && err != nil) || (expected != 0 && !errors.Is(err, expected)) {
		r.fail("the result is %v, expected errno %d (%v)", err, expected, expected)
	}
}

// Step runs one operation, and reads what it touched through a random client.
func (r *Runner) Step() {
	r.t.Helper()
	position := r.random.IntN(len(r.clients))
	r.steps = append(r.steps, fmt.Sprintf("client %d: ", position))
	operation := pick(r, []func(FileSystem) []*node{
		r.create, r.create, r.create, r.link, r.remove, r.rename, r.rename, r.rename, r.edit, r.edit, r.setPermissions, r.changeXattr,
	})
	reader := pick(r, r.clients)
	for _, touched := range operation(r.clients[position]) {
		if touched != nil && (touched.nameCount > 0 || touched == r.root) {
			r.compare(reader, touched)
		}
	}
}

// AddDirectories creates count numbered directories in the root, which the placement
// policy spreads over the shards. Steps work within them, and never move or remove them.
func (r *Runner) AddDirectories(count int) {
	r.t.Helper()
	for number := range count {
		r.steps = append(r.steps, "client 0: ")
		r.createNode(r.clients[0], r.root, fmt.Sprint(number), newNode(syscall.S_IFDIR|0o755, 0))
	}
}

// CompareAll reads the whole tree through every client.
func (r *Runner) CompareAll() {
	r.t.Helper()
	for _, client := range r.clients {
		for _, n := range r.listNodes(func(*node) bool { return true }) {
			r.compare(client, n)
		}
	}
}

func (r *Runner) compare(client FileSystem, n *node) {
	r.t.Helper()
	position := slices.Index(r.clients, client)
	actual, err := client.Describe(n.inode)
	if err != nil {
		r.fail("client %d cannot read inode %d: %v", position, n.inode, err)
	}
	expected := n.describe()
	if !bytes.Equal(expected.Content, actual.Content) {
		offset := 0
		for offset < min(len(expected.Content), len(actual.Content)) && expected.Content[offset] == actual.Content[offset] {
			offset++
		}
		r.fail("client %d reads %d bytes of inode %d, expected %d; they differ at offset %d", position, len(actual.Content), n.inode, len(expected.Content), offset)
	}
	if difference := cmp.Diff(expected, actual, cmpopts.EquateEmpty(), cmpopts.IgnoreFields(Description{}, "Content")); difference != "" {
		r.fail("client %d reads inode %d wrongly (-expected +actual):\n%s", position, n.inode, difference)
	}
	if !n.isDirectory() {
		return
	}
	name := pick(r, names)
	if inode, err := client.Lookup(n.inode, name); err != nil || inode != expected.Entries[name] {
		r.fail("client %d finds inode %d (%v) as %q in %d, expected %d", position, inode, err, name, n.inode, expected.Entries[name])
	}
}

func (r *Runner) create(client FileSystem) []*node {
	directory, name := r.pickName(false)
	mode := pick(r, []uint32{
		syscall.S_IFDIR | 0o755, syscall.S_IFDIR | 0o700, syscall.S_IFREG | 0o644, syscall.S_IFREG | 0o600, syscall.S_IFLNK | 0o777, syscall.S_IFIFO | 0o640,
	})
	child := newNode(mode, 1+r.random.Uint32N(3))
	if mode&syscall.S_IFMT == syscall.S_IFLNK {
		child.content = []byte("../" + pick(r, names))
	}
	r.createNode(client, directory, name, child)
	return []*node{directory, child}
}

func (r *Runner) createNode(client FileSystem, directory *node, name string, child *node) {
	var err error
	child.inode, err = client.Create(directory.inode, name, child.mode, child.gid, string(child.content))
	r.expect(directory.create(name, child), err, "create %d/%q with mode %#o as %d", directory.inode, name, child.mode, child.inode)
}

func (r *Runner) link(client FileSystem) []*node {
	files := r.listNodes(func(n *node) bool { return !n.isDirectory() })
	if len(files) == 0 {
		return r.create(client)
	}
	file := pick(r, files)
	directory, name := r.pickName(false)
	err := client.Link(file.inode, file.mode&syscall.S_IFMT, directory.inode, name)
	r.expect(directory.link(name, file), err, "link %d as %d/%q", file.inode, directory.inode, name)
	return []*node{directory, file}
}

func (r *Runner) remove(client FileSystem) []*node {
	directory, name := r.pickName(true)
	victim := directory.children[name]
	if isMismatched := r.random.IntN(8) == 0; victim.isDirectory() != isMismatched {
		r.expect(directory.remove(name, true), client.RemoveDirectory(directory.inode, name), "rmdir %d/%q", directory.inode, name)
	} else {
		r.expect(directory.remove(name, false), client.Unlink(directory.inode, name), "unlink %d/%q", directory.inode, name)
	}
	return []*node{directory, victim}
}

func (r *Runner) rename(client FileSystem) []*node {
	flags := pick(r, []uint32{0, 0, 0, renameNoReplace, renameExchange})
	from, fromName := r.pickName(true)
	to, toName := r.pickName(flags == renameExchange || r.random.IntN(2) == 0)
	touched := []*node{from, to, from.children[fromName], to.children[toName]}
	err := client.Rename(from.inode, fromName, to.inode, toName, flags)
	r.expect(rename(from, fromName, to, toName, flags), err, "rename %d/%q to %d/%q with flags %d", from.inode, fromName, to.inode, toName, flags)
	return touched
}

func (r *Runner) newData(maxSize int) []byte {
	data := make([]byte, 1+r.random.IntN(maxSize))
	for position := range data {
		data[position] = byte(1 + r.random.UintN(255))
	}
	return data
}

// newEdits returns a few edits, or enough scattered ones that a later truncation meets hundreds of extents.
func (r *Runner) newEdits(size int) []Edit {
	var edits []Edit
	if r.random.IntN(6) == 0 {
		start := r.random.IntN(size + 1)
		for position := range 300 {
			edits = append(edits, Edit{Kind: EditWrite, Offset: uint64(start + 10*position), Data: r.newData(8)})
		}
		return edits
	}
	for range 1 + r.random.IntN(4) {
		edit := Edit{Kind: pick(r, []EditKind{EditWrite, EditWrite, EditAppend, EditTruncate}), Offset: uint64(r.random.IntN(size + 2000))}
		if edit.Kind != EditTruncate {
			edit.Data = r.newData(pick(r, []int{50, 4096, 30_000}))
		} else if r.random.IntN(3) == 0 {
			edit.Offset = 0
		}
		edits = append(edits, edit)
	}
	return edits
}

func (r *Runner) edit(client FileSystem) []*node {
	files := r.listNodes(func(n *node) bool { return n.mode&syscall.S_IFMT == syscall.S_IFREG })
	if len(files) == 0 {
		return r.create(client)
	}
	// Most edits go to a few files, so that they overlap.
	file := files[r.random.IntN(1+r.random.IntN(len(files)))]
	edits := r.newEdits(len(file.content))
	var summary []string
	for position, edit := range edits {
		file.edit(edit)
		if position < 4 {
			summary = append(summary, fmt.Sprintf("%s %d+%d", []string{"write", "append", "truncate"}[edit.Kind], edit.Offset, len(edit.Data)))
		}
	}
	r.expect(0, client.Edit(file.inode, edits), "%d edits of %d: %s", len(edits), file.inode, strings.Join(summary, ", "))
	return []*node{file}
}

// pickFileOrDirectory leaves out the types whose mode or extended attributes Linux does not let users set.
func (r *Runner) pickFileOrDirectory() *node {
	return pick(r, r.listNodes(func(n *node) bool { return n.isDirectory() || n.mode&syscall.S_IFMT == syscall.S_IFREG }))
}

func (r *Runner) setPermissions(client FileSystem) []*node {
	n, permissions := r.pickFileOrDirectory(), 0o700|r.random.Uint32N(0o100)
	if n.isDirectory() && r.random.IntN(2) == 0 {
		permissions |= syscall.S_ISGID
	}
	n.mode = n.mode&syscall.S_IFMT | permissions
	r.expect(0, client.SetPermissions(n.inode, permissions), "chmod %d to %#o", n.inode, permissions)
	return []*node{n}
}

func (r *Runner) changeXattr(client FileSystem) []*node {
	n, name := r.pickFileOrDirectory(), "user."+pick(r, names[:2])
	if r.random.IntN(3) > 0 {
		n.xattrs[name] = string(r.newData(20)[1:])
		r.expect(0, client.SetXattr(n.inode, name, n.xattrs[name]), "set %s of %d", name, n.inode)
		return []*node{n}
	}
	expected := syscall.ENODATA
	if _, isPresent := n.xattrs[name]; isPresent {
		expected = 0
	}
	delete(n.xattrs, name)
	r.expect(expected, client.RemoveXattr(n.inode, name), "remove %s of %d", name, n.inode)
	return []*node{n}
}
