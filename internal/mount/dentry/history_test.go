package dentry

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/supervisor"
)

const (
	testInode       client.Inode = 7
	testGracePeriod              = time.Second
)

var testName = client.Name{Directory: 5, Name: "a"}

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
	history := NewHistory(newHistoryTable(t), testGracePeriod, isInKernel)
	target := client.Name{Directory: testName.Directory, Name: "target"}
	assertSources := func(expected []client.Name, expectsUnknown bool) {
		t.Helper()
		sources, hasUnknown := history.GetSources(target, entry)
		assert.Equal(t, expected, sources)
		assert.Equal(t, expectsUnknown, hasUnknown)
	}
	history.AddName(testName, entry, 0)
	history.AddName(target, entry, 0)
	assertSources([]client.Name{testName}, false)
	history.AddBarrier(target, testInode, history.GetSequence())
	assertSources(nil, false)
	history.AddName(testName, entry, 0)
	assertSources([]client.Name{testName}, false)
	history.ForgetNode(testInode, 3)
	assertSources(nil, false)

	for index := range maxHistoryNameCount + 1 {
		history.AddName(client.Name{Directory: testName.Directory, Name: fmt.Sprint(index)}, entry, 0)
	}
	_, hasUnknown := history.GetSources(target, entry)
	assert.True(t, hasUnknown)

	// A mutation rules out only a source that the kernel must look up again.
	for timeout, expected := range map[time.Duration][]client.Name{0: nil, time.Minute: {testName}} {
		history = NewHistory(newHistoryTable(t), testGracePeriod, isInKernel)
		history.AddName(testName, entry, timeout)
		time.Sleep(time.Millisecond)
		history.NoteMutation(target.Directory)
		assertSources(expected, false)
		history.AddName(testName, entry, 0)
		assertSources([]client.Name{testName}, false)
	}

	history = NewHistory(history.slots.shared, testGracePeriod, isInKernel)
	assertSources(nil, true)
	history.AddBarrier(target, testInode, history.GetSequence())
	assertSources(nil, false)

	// The only name of a node is no conflict for later daemons, and every other name is one.
	history.AddName(target, entry, 0)
	for range 2 {
		history = NewHistory(history.slots.shared, testGracePeriod, isInKernel)
		assertSources(nil, false)
		_, hasUnknown = history.GetSources(testName, entry)
		assert.True(t, hasUnknown)
		history.AddName(target, entry, 0)
	}
}

func hasConflict(history *History, target client.Name, entry *client.Entry) bool {
	sources, hasUnknown := history.GetSources(target, entry)
	return len(sources) > 0 || hasUnknown
}

func TestBarriersLastAsLongAsTheirNode(t *testing.T) {
	const linkCount = 3 * maxHistoryNameCount
	getLink := func(index int) client.Name {
		return client.Name{Directory: testName.Directory, Name: fmt.Sprint(index)}
	}
	history, entry := NewHistory(newHistoryTable(t), testGracePeriod, nil), newLinkedEntry(linkCount, 1)
	history.AddName(testName, entry, 0)
	for index := range linkCount - 1 {
		history.AddName(getLink(index), entry, 0)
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
		history.AddCreatedName(getLink(-1), testInode+1+index)
	}
	require.False(t, history.byInode.Contains(testInode))
	assertBarriers()
	history = NewHistory(history.slots.shared, testGracePeriod, nil)
	assertBarriers()

	// testName may have been absent at this reply.
	history.AddName(getLink(0), changed, 0)
	history = NewHistory(history.slots.shared, testGracePeriod, nil)
	assert.True(t, hasConflict(history, testName, newLinkedEntry(linkCount, 3)))

	history.ForgetNode(testInode, linkCount+1)
	assert.NotContains(t, NewHistory(history.slots.shared, testGracePeriod, nil).slots.byInode, testInode)
}

func TestBarrierCoversNoReplyWithOtherLinks(t *testing.T) {
	history, target := NewHistory(newHistoryTable(t), testGracePeriod, nil), client.Name{Directory: testName.Directory, Name: "target"}
	older, newer := newLinkedEntry(2, 1), newLinkedEntry(2, 2)
	history.AddName(testName, older, 0)
	require.True(t, hasConflict(history, target, newer))
	history.AddBarrier(target, testInode, history.GetSequence())
	history.AddName(testName, older, 0)
	assert.True(t, hasConflict(history, target, newer))
}

func TestHolderOfTheSourceDirectoryRulesOutEarlierSources(t *testing.T) {
	history := NewHistory(newHistoryTable(t), testGracePeriod, func(client.Inode) bool { return true })
	entry := &client.Entry{Attributes: client.Attributes{Inode: testInode, LinkCount: 1}}
	target := client.Name{Directory: testName.Directory + 100, Name: "target"}
	history.AddName(testName, entry, 0)
	history.NoteLockHolder(testName.Directory, time.Now().Add(-time.Minute))
	sources, _ := history.GetSources(target, entry)
	assert.Equal(t, []client.Name{testName}, sources)
	history.NoteLockHolder(testName.Directory, time.Now().Add(time.Millisecond))
	sources, _ = history.GetSources(target, entry)
	assert.Empty(t, sources)
}
