package mount

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/supervisor"
)

func newHistoryTable(t *testing.T) *supervisor.HandleTable {
	table, err := supervisor.NewHandleTable()
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, table.Close()) })
	return table
}

func newLinkedEntry(linkCount uint32, changeTime int64) *client.Entry {
	return &client.Entry{Attributes: client.Attributes{Inode: testInode, LinkCount: linkCount, ChangeTime: time.Unix(0, changeTime)}}
}

func TestNameHistory(t *testing.T) {
	isInKernel := func(client.Inode) bool { return true }
	entry := newLinkedEntry(1, 1)
	history := newNameHistory(newHistoryTable(t), isInKernel)
	target := client.Name{Directory: testName.Directory, Name: "target"}
	assertSources := func(expected []client.Name, expectsUnknown bool) {
		t.Helper()
		sources, hasUnknown := history.getSources(target, entry)
		assert.Equal(t, expected, sources)
		assert.Equal(t, expectsUnknown, hasUnknown)
	}
	history.addName(testName, entry, 0)
	history.addName(target, entry, 0)
	assertSources([]client.Name{testName}, false)
	history.addBarrier(target, testInode, history.getSequence())
	assertSources(nil, false)
	history.addName(testName, entry, 0)
	assertSources([]client.Name{testName}, false)
	history.forgetNode(testInode, 3)
	assertSources(nil, false)

	for index := range maxHistoryNameCount + 1 {
		history.addName(client.Name{Directory: testName.Directory, Name: fmt.Sprint(index)}, entry, 0)
	}
	_, hasUnknown := history.getSources(target, entry)
	assert.True(t, hasUnknown)

	// A mutation rules out only a source that the kernel must look up again.
	for timeout, expected := range map[time.Duration][]client.Name{0: nil, time.Minute: {testName}} {
		history = newNameHistory(newHistoryTable(t), isInKernel)
		history.addName(testName, entry, timeout)
		time.Sleep(time.Millisecond)
		history.noteMutation(target.Directory)
		assertSources(expected, false)
		history.addName(testName, entry, 0)
		assertSources([]client.Name{testName}, false)
	}

	history = newNameHistory(history.slots.shared, isInKernel)
	assertSources(nil, true)
	history.addBarrier(target, testInode, history.getSequence())
	assertSources(nil, false)

	// The only name of a node is no conflict for later daemons, and every other name is one.
	history.addName(target, entry, 0)
	for range 2 {
		history = newNameHistory(history.slots.shared, isInKernel)
		assertSources(nil, false)
		_, hasUnknown = history.getSources(testName, entry)
		assert.True(t, hasUnknown)
		history.addName(target, entry, 0)
	}
}

func hasConflict(history *nameHistory, target client.Name, entry *client.Entry) bool {
	sources, hasUnknown := history.getSources(target, entry)
	return len(sources) > 0 || hasUnknown
}

func TestBarriersLastAsLongAsTheirNode(t *testing.T) {
	const linkCount = 3 * maxHistoryNameCount
	getLink := func(index int) client.Name {
		return client.Name{Directory: testName.Directory, Name: fmt.Sprint(index)}
	}
	history, entry := newNameHistory(newHistoryTable(t), nil), newLinkedEntry(linkCount, 1)
	history.addName(testName, entry, 0)
	for index := range linkCount - 1 {
		history.addName(getLink(index), entry, 0)
	}
	changed := newLinkedEntry(linkCount, 2)
	assertBarriers := func() {
		t.Helper()
		assert.False(t, hasConflict(history, testName, changed))
		assert.False(t, hasConflict(history, getLink(0), changed))
		assert.True(t, hasConflict(history, getLink(linkCount), changed))
	}
	assertBarriers()
	for index := range client.Inode(maxHistoryNodeCount) {
		history.addCreatedName(getLink(-1), testInode+1+index)
	}
	require.False(t, history.byInode.Contains(testInode))
	assertBarriers()
	history = newNameHistory(history.slots.shared, nil)
	assertBarriers()

	// testName may have been absent at this reply.
	history.addName(getLink(0), changed, 0)
	history = newNameHistory(history.slots.shared, nil)
	assert.True(t, hasConflict(history, testName, newLinkedEntry(linkCount, 3)))

	history.forgetNode(testInode, linkCount+1)
	assert.NotContains(t, newNameHistory(history.slots.shared, nil).slots.byInode, testInode)
}

func TestBarrierCoversNoReplyWithOtherLinks(t *testing.T) {
	history, target := newNameHistory(newHistoryTable(t), nil), client.Name{Directory: testName.Directory, Name: "target"}
	older, newer := newLinkedEntry(2, 1), newLinkedEntry(2, 2)
	history.addName(testName, older, 0)
	require.True(t, hasConflict(history, target, newer))
	history.addBarrier(target, testInode, history.getSequence())
	history.addName(testName, older, 0)
	assert.True(t, hasConflict(history, target, newer))
}

func TestHolderOfTheSourceDirectoryRulesOutEarlierSources(t *testing.T) {
	history := newNameHistory(newHistoryTable(t), func(client.Inode) bool { return true })
	entry := &client.Entry{Attributes: client.Attributes{Inode: testInode, LinkCount: 1}}
	target := client.Name{Directory: testName.Directory + 100, Name: "target"}
	history.addName(testName, entry, 0)
	history.noteLockHolder(testName.Directory, time.Now().Add(-time.Minute))
	sources, _ := history.getSources(target, entry)
	assert.Equal(t, []client.Name{testName}, sources)
	history.noteLockHolder(testName.Directory, time.Now().Add(time.Millisecond))
	sources, _ = history.getSources(target, entry)
	assert.Empty(t, sources)
}
