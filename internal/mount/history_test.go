package mount

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/kivane/kivo/client"
)

func TestNameHistory(t *testing.T) {
	history, now := newNameHistory(), time.Now()
	target := client.Name{Directory: 6, Name: "b"}
	history.addName(testName, testInode, 0)
	assert.Empty(t, history.getOtherNames(testName, testInode, now))
	assert.Empty(t, history.getOtherNames(target, testInode, now.Add(time.Hour)))
	// Lookups of the target by other threads do not displace the source.
	for range 3 {
		history.removeExpiredNames(now)
		assert.Equal(t, []client.Name{testName}, history.getOtherNames(target, testInode, now))
		history.addName(target, testInode, 0)
	}
	history.removeName(testName)
	assert.Empty(t, history.getOtherNames(target, testInode, now))

	history.removeExpiredNames(now.Add(time.Hour))
	assert.Empty(t, history.byInode)
	assert.Empty(t, history.byName)
}
