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

func TestNameHistory(t *testing.T) {
	isInKernel := func(client.Inode) bool { return true }
	newTable := func() *supervisor.HandleTable {
		table, err := supervisor.NewHandleTable()
		require.NoError(t, err)
		t.Cleanup(func() { assert.NoError(t, table.Close()) })
		return table
	}
	history := newNameHistory(newTable(), isInKernel)
	target := client.Name{Directory: testName.Directory, Name: "target"}
	assertSources := func(expected []client.Name, expectsUnknown bool) {
		t.Helper()
		sources, hasUnknown := history.getSources(target, testInode)
		assert.Equal(t, expected, sources)
		assert.Equal(t, expectsUnknown, hasUnknown)
	}
	history.addName(testName, testInode, 0)
	history.addName(target, testInode, 0)
	assertSources([]client.Name{testName}, false)
	history.addBarrier(target, testInode, history.getSequence())
	assertSources(nil, false)
	history.addName(testName, testInode, 0)
	assertSources([]client.Name{testName}, false)
	history.forgetNode(testInode, 3)
	assertSources(nil, false)

	for index := range maxHistoryNameCount + 1 {
		history.addName(client.Name{Directory: testName.Directory, Name: fmt.Sprint(index)}, testInode, 0)
	}
	_, hasUnknown := history.getSources(target, testInode)
	assert.True(t, hasUnknown)

	// A mutation rules out only a source that the kernel must look up again.
	for timeout, expected := range map[time.Duration][]client.Name{0: nil, time.Minute: {testName}} {
		history = newNameHistory(newTable(), isInKernel)
		history.addName(testName, testInode, timeout)
		time.Sleep(time.Millisecond)
		history.noteMutation(target.Directory)
		assertSources(expected, false)
		history.addName(testName, testInode, 0)
		assertSources([]client.Name{testName}, false)
	}

	history = newNameHistory(history.shared, isInKernel)
	assertSources(nil, true)
	history.addBarrier(target, testInode, history.getSequence())
	assertSources(nil, false)

	// The only name of a node is no conflict for later daemons, and every other name is one.
	history.addName(target, testInode, 0)
	for range 2 {
		history = newNameHistory(history.shared, isInKernel)
		assertSources(nil, false)
		_, hasUnknown = history.getSources(testName, testInode)
		assert.True(t, hasUnknown)
		history.addName(target, testInode, 0)
	}
}
