package mount

import (
	"bytes"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/mount/content"
	"github.com/kivane/kivo/internal/mount/fusedev"
	"github.com/kivane/kivo/internal/mount/supervisor"
)

// erasureFixture is a truncation to 9 bytes whose caller sleeps in truncate_pagecache until unlockInode.
type erasureFixture struct {
	*cacheFixture
	node                      *node
	reply                     *reply
	unlockInode               func()
	isReleased, hasCallerLeft atomic.Bool
}

func runErasureTest(t *testing.T, test func(*testing.T, *erasureFixture)) {
	runCacheTest(t, func(t *testing.T, cache *cacheFixture) {
		fixture := &erasureFixture{cacheFixture: cache, reply: cache.newReply(), unlockInode: cache.kernel.block()}
		fixture.hasLeftFileSystem = func(uint32) bool { return fixture.hasCallerLeft.Load() }
		fixture.reply.opcode = fusedev.OpcodeSetAttr
		fixture.sizes.beginErasure(fixture.reply, testInode, func() { fixture.isReleased.Store(true) })
		fixture.attributes.grantAttributes(fixture.reply, testInode, &newLeasedEntry(syscall.S_IFREG, 1).Attributes, 0)
		fixture.node = fixture.reply.erasure.node
		test(t, fixture)
		time.Sleep(maxSizePinTime)
	})
}

// checkWriteBack writes back page to a file that another mount has since extended to 12 bytes.
func (fixture *erasureFixture) checkWriteBack(page string) error {
	synctest.Wait()
	return fixture.node.content.CheckErasedBytes(0, []byte(page), []content.Range{content.NewRange(0, len(page))}, func(saved []byte) (int, error) {
		return bytes.NewReader([]byte("HHHHHHHHHr\x00r")).Read(saved)
	})
}

const erasedPage = "HHHHHHHHH\x00\x00\x00"

func TestOnlyAProofEndsAnErasure(t *testing.T) {
	for name, prove := range map[string]func(*erasureFixture){
		"free lock":           func(fixture *erasureFixture) { fixture.unlockInode(); fixture.unlockInode = func() {} },
		"next lock holder":    func(fixture *erasureFixture) { fixture.node.content.NoteLockHolder() },
		"interruptible sleep": func(fixture *erasureFixture) { fixture.hasCallerLeft.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			runErasureTest(t, func(t *testing.T, fixture *erasureFixture) {
				defer func() { fixture.unlockInode() }()
				fixture.finishReply(fixture.reply)
				time.Sleep(maxSizePinTime / 2)
				require.False(t, fixture.isReleased.Load(), "the lease was released while the caller slept")
				require.ErrorIs(t, fixture.checkWriteBack(erasedPage), content.ErrErasedPage)
				prove(fixture)
				time.Sleep(replyProcessingTimeout)
				require.NoError(t, fixture.checkWriteBack(erasedPage))
				require.True(t, fixture.isReleased.Load())
			})
		})
	}
}

func TestCallerThatWaitsForItsReplyProvesNothing(t *testing.T) {
	runErasureTest(t, func(t *testing.T, fixture *erasureFixture) {
		fixture.hasCallerLeft.Store(true)
		time.Sleep(2 * maxSizePinTime)
		require.False(t, fixture.isReleased.Load())
		require.ErrorIs(t, fixture.checkWriteBack(erasedPage), content.ErrErasedPage)
	})
}

func TestWriteBackFailsAfterTheLeaseOfAnErasureIsReleased(t *testing.T) {
	runErasureTest(t, func(t *testing.T, fixture *erasureFixture) {
		defer fixture.unlockInode()
		fixture.finishReply(fixture.reply)
		time.Sleep(2 * maxSizePinTime)
		require.True(t, fixture.isReleased.Load())
		startTime := time.Now()
		fixture.sizes.waitForErasure(testInode, fixture.node, 9)
		require.Zero(t, time.Since(startTime), "the file has not grown")
		fixture.sizes.waitForErasure(testInode, fixture.node, 12)
		require.Equal(t, maxErasureWaitTime, time.Since(startTime))
		for page, expected := range map[string]error{
			erasedPage:                  content.ErrErasedPage,
			"HHHHHHHHHs\x00\x00":        content.ErrErasedPage,
			"HHHHHHHH\x00s\x00s":        nil,
			"HHHHHHHHHr\x00r\x00\x00":   nil,
			"\x00\x00\x00\x00\x00\x00H": nil,
		} {
			require.Equal(t, expected, fixture.checkWriteBack(page), "page %q", page)
		}
	})
}

func TestErasureOutlivesItsNode(t *testing.T) {
	runErasureTest(t, func(t *testing.T, fixture *erasureFixture) {
		fixture.reply.erasure.releaseLease = nil
		fixture.finishReply(fixture.reply)
		time.Sleep(time.Hour)
		require.Zero(t, fixture.removeExpiredRecords(time.Now()))
		fixture.node = fixture.nodes.useNode(testInode, time.Now())
		require.ErrorIs(t, fixture.checkWriteBack(erasedPage), content.ErrErasedPage)
		fixture.unlockInode()
		fixture.sizes.waitForErasure(testInode, fixture.node, 12)
		require.NoError(t, fixture.checkWriteBack(erasedPage))
	})
}

type unreachableInodeKernel struct{ *fakeKernel }

func (unreachableInodeKernel) WaitForInodeLock(supervisor.Target) error { return syscall.EBUSY }

func TestFailedWaitForTheInodeLockProvesNothing(t *testing.T) {
	runErasureTest(t, func(t *testing.T, fixture *erasureFixture) {
		fixture.cacheCore.kernel = unreachableInodeKernel{fixture.kernel}
		fixture.finishReply(fixture.reply)
		time.Sleep(2 * maxSizePinTime)
		require.ErrorIs(t, fixture.checkWriteBack(erasedPage), content.ErrErasedPage)
	})
}
