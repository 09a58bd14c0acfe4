package mount

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/kivane/kivo/client"
)

func TestNameHistory(t *testing.T) {
	isInKernel := func(client.Inode) bool { return true }
	history := newNameHistory(false, isInKernel)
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
		history = newNameHistory(false, isInKernel)
		history.addName(testName, testInode, timeout)
		time.Sleep(time.Millisecond)
		history.noteMutation(target.Directory)
		assertSources(expected, false)
		history.addName(testName, testInode, 0)
		assertSources([]client.Name{testName}, false)
	}

	history = newNameHistory(true, isInKernel)
	assertSources(nil, true)
	history.addBarrier(target, testInode, history.getSequence())
	assertSources(nil, false)
}
