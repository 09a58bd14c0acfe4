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
	testInode    client.Inode = 7
	testMaxCount int          = 4
)

var testOptions = HistoryOptions{MaxNodeCount: testMaxCount, MaxNameCount: 3, MaxTimeout: time.Second, GracePeriod: time.Second}

var testName = client.Name{Directory: 5, Name: "a"}

func newHistoryTable(t *testing.T) *supervisor.HandleTable {
	table, err := supervisor.NewHandleTable()
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, table.Close()) })
	return table
}

func newTestEntry() *client.Entry {
	return &client.Entry{Attributes: client.Attributes{Inode: testInode, LinkCount: 1, ChangeTime: time.Unix(0, 1)}}
}

func TestNameHistory(t *testing.T) {
	entry := newTestEntry()
	history := NewNameHistory(newHistoryTable(t), testOptions)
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
	history.SettleName(target, testInode, time.Now())
	assertSources(nil, false)
	history.AddName(testName, entry, 0)
	assertSources([]client.Name{testName}, false)
	history.ForgetNode(testInode, 3)
	assertSources(nil, false)

	for index := range testOptions.MaxNameCount + 1 {
		history.AddName(client.Name{Directory: testName.Directory, Name: fmt.Sprint(index)}, entry, 0)
	}
	_, hasUnknown := history.GetSources(target, entry)
	assert.True(t, hasUnknown)

	// A mutation rules out only a source that the kernel must look up again.
	for timeout, expected := range map[time.Duration][]client.Name{0: nil, time.Minute: {testName}} {
		history = NewNameHistory(newHistoryTable(t), testOptions)
		history.AddName(testName, entry, timeout)
		time.Sleep(time.Millisecond)
		history.NoteMutation(target.Directory)
		assertSources(expected, false)
		history.AddName(testName, entry, 0)
		assertSources([]client.Name{testName}, false)
	}

	history = NewNameHistory(history.slots.shared, testOptions)
	assertSources(nil, true)
	history.SettleName(target, testInode, time.Now())
	assertSources(nil, false)

	// The only name of a node is no conflict for later daemons, and every other name is one.
	history.AddName(target, entry, 0)
	for range 2 {
		history = NewNameHistory(history.slots.shared, testOptions)
		assertSources(nil, false)
		_, hasUnknown = history.GetSources(testName, entry)
		assert.True(t, hasUnknown)
		history.AddName(target, entry, 0)
	}
}

func hasConflict(history *NameHistory, target client.Name, entry *client.Entry) bool {
	sources, hasUnknown := history.GetSources(target, entry)
	return len(sources) > 0 || hasUnknown
}

func TestSettledNameLastsAsLongAsItsNode(t *testing.T) {
	history, entry := NewNameHistory(newHistoryTable(t), testOptions), newTestEntry()
	other := client.Name{Directory: testName.Directory, Name: "other"}
	history.AddName(testName, entry, 0)
	require.False(t, history.HasEvictedNames())
	for index := range client.Inode(testMaxCount) {
		history.AddCreatedName(other, testInode+1+index)
	}
	history.evictNode(testInode, false, time.Now())
	require.False(t, history.byInode.Contains(testInode))
	assert.True(t, history.HasEvictedNames())
	for range 2 {
		assert.False(t, hasConflict(history, testName, entry))
		assert.True(t, hasConflict(history, other, entry))
		history = NewNameHistory(history.slots.shared, testOptions)
	}

	history.AddName(other, entry, 0)
	history = NewNameHistory(history.slots.shared, testOptions)
	assert.True(t, hasConflict(history, testName, entry))

	history.ForgetNode(testInode, 2)
	assert.NotContains(t, NewNameHistory(history.slots.shared, testOptions).slots.byInode, testInode)
}

func TestLookupSettlesNothingAfterALaterSource(t *testing.T) {
	history, entry := NewNameHistory(newHistoryTable(t), testOptions), newTestEntry()
	target, startTime := client.Name{Directory: testName.Directory, Name: "target"}, time.Now()
	history.AddName(testName, entry, 0)
	history.SettleName(target, testInode, startTime)
	assert.True(t, hasConflict(history, target, entry))
}

func TestMutationInTheSourceDirectoryRulesOutEarlierSources(t *testing.T) {
	history, entry := NewNameHistory(newHistoryTable(t), testOptions), newTestEntry()
	target := client.Name{Directory: testName.Directory + 100, Name: "target"}
	history.NoteMutation(testName.Directory)
	history.AddName(testName, entry, 0)
	assert.True(t, hasConflict(history, target, entry))
	time.Sleep(time.Millisecond)
	history.NoteMutation(testName.Directory)
	assert.False(t, hasConflict(history, target, entry))
}

func TestEqualAttributesProveNoLink(t *testing.T) {
	history, link := NewNameHistory(newHistoryTable(t), testOptions), client.Name{Directory: testName.Directory, Name: "link"}
	entry := &client.Entry{Attributes: client.Attributes{Inode: testInode, LinkCount: 2, ChangeTime: time.Unix(1, 0)}}
	history.AddName(testName, entry, 0)
	assert.True(t, hasConflict(history, link, entry))
}
