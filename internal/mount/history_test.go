package mount

import (
	"fmt"
	"testing"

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
	history.addName(testName, testInode)
	history.addName(target, testInode)
	assertSources([]client.Name{testName}, false)
	history.addBarrier(target, testInode, history.getSequence())
	assertSources(nil, false)
	history.addName(testName, testInode)
	assertSources([]client.Name{testName}, false)
	history.forgetNode(testInode, 3)
	assertSources(nil, false)

	for index := range maxHistoryNameCount + 1 {
		history.addName(client.Name{Directory: testName.Directory, Name: fmt.Sprint(index)}, testInode)
	}
	_, hasUnknown := history.getSources(target, testInode)
	assert.True(t, hasUnknown)

	history = newNameHistory(true, isInKernel)
	assertSources(nil, true)
	history.addBarrier(target, testInode, history.getSequence())
	assertSources(nil, false)
}
