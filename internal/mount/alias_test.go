package mount

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/kivane/kivo/client"
)

func TestRenameTargetGetsAnotherIdentityThanItsSource(t *testing.T) {
	history, now := newNameHistory(), time.Now()
	second, third := client.Name{Directory: 6, Name: "b"}, client.Name{Directory: 6, Name: "c"}
	history.addName(testName, testInode, 0)
	assert.Equal(t, testInode, history.getDistinctIdentity(testName, testInode, now))
	assert.Equal(t, testInode, history.getDistinctIdentity(second, testInode, now.Add(time.Hour)))
	// A failed revalidation is followed by a lookup of the same name.
	for range 3 {
		history.removeLapsedNames(now)
		assert.Equal(t, testInode|aliasBit, history.getDistinctIdentity(second, testInode, now))
		history.addName(second, testInode|aliasBit, 0)
	}
	assert.Equal(t, testInode, history.getDistinctIdentity(third, testInode, now))
	history.removeName(testName)
	assert.Equal(t, testInode, history.getDistinctIdentity(second, testInode, now))

	history.removeLapsedNames(now.Add(time.Hour))
	assert.Empty(t, history.byInode)
	assert.Empty(t, history.byName)
}
