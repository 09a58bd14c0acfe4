package mount

import (
	"hash/maphash"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/kivane/kivo/client"
)

func TestMutationSuspendsTheTimeoutsOfFilesInItsDirectory(t *testing.T) {
	table, now, answered := newEntryTable(), time.Now(), make(chan struct{})
	sibling := client.Name{Directory: testName.Directory, Name: "b"}
	file, directory := newLeasedEntry(syscall.S_IFREG, 1), newLeasedEntry(syscall.S_IFDIR, 1)
	table.beginMutation([]client.Name{testName}, answered, now)
	assert.False(t, table.noteReply(testName, directory, now))
	assert.False(t, table.noteReply(sibling, file, now))
	assert.True(t, table.noteReply(sibling, directory, now))

	table.endMutation([]client.Name{testName}, answered, now)
	assert.False(t, table.noteReply(testName, file, now.Add(mutationQuietTime-1)))
	assert.True(t, table.noteReply(testName, file, now.Add(mutationQuietTime)))
	assert.Zero(t, table.removeExpired(now.Add(mutationQuietTime+1)))
}

func TestRetryBehindSlowRenamesIsNotRefusedAgain(t *testing.T) {
	table, now, answered := newEntryTable(), time.Now(), make(chan struct{})
	refused, slow := []client.Name{testName}, []client.Name{{Directory: 7, Name: "a"}, {Directory: 8, Name: "a"}}
	assert.True(t, table.renames.refuse(1, refused, now))
	table.beginMutation(slow, answered, now)
	now = now.Add(10 * renameRetryTimeout)
	table.removeExpired(now)
	table.endMutation(slow, answered, now)
	table.removeExpired(now)
	assert.False(t, table.renames.refuse(1, refused, now))
	assert.Zero(t, table.removeExpired(now.Add(renameRetryTimeout)))
}

func TestRecallOverlapsOnlyEarlierRequests(t *testing.T) {
	log, now := &recallLog{seed: maphash.MakeSeed()}, time.Now()
	earlier := &reply{startSequence: log.sequence.Load()}
	log.noteRecall(&client.Invalidation{Inodes: []client.Inode{testInode}})
	later := &reply{startSequence: log.sequence.Load()}
	assert.Zero(t, log.grantTimeout(earlier, getInodeKey(testInode), now.Add(time.Hour), now))
	assert.Equal(t, maxKernelTimeout, log.grantTimeout(later, getInodeKey(testInode), now.Add(time.Hour), now))
	log.noteRecallOfAll()
	assert.True(t, log.overlaps(later, testName))
}
