package mount

import (
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/content"
	"github.com/kivane/kivo/internal/mount/fusedev"
	"github.com/kivane/kivo/internal/mount/supervisor"
	"github.com/kivane/kivo/internal/mount/threadinfo"
	"github.com/kivane/kivo/internal/volume"
)

const testInode client.Inode = 7

var testName = client.Name{Directory: 5, Name: "a"}

// fakeKernel records notifications. Those that can block wait while unblocked is open.
type fakeKernel struct {
	mu              sync.Mutex
	notifications   []string
	unblocked       chan struct{}
	attributesError error
	entryErrors     []error
}

func (kernel *fakeKernel) record(canBlock bool, format string, arguments ...any) error {
	kernel.mu.Lock()
	kernel.notifications = append(kernel.notifications, fmt.Sprintf(format, arguments...))
	unblocked, err := kernel.unblocked, kernel.attributesError
	kernel.mu.Unlock()
	if !canBlock {
		return err
	}
	if unblocked != nil {
		<-unblocked
	}
	return nil
}

func (kernel *fakeKernel) InvalidateAttributes(nodeID uint64) error {
	return kernel.record(false, "attributes %d", nodeID)
}

func (kernel *fakeKernel) RaiseSize(nodeID, size uint64) error {
	return kernel.record(true, "size %d %d", nodeID, size)
}

func (kernel *fakeKernel) ReloadPermissions(target supervisor.Target) error {
	return kernel.record(true, "permissions %d", target.NodeID)
}

func (kernel *fakeKernel) ReloadAttributes(target supervisor.Target) error {
	return kernel.record(true, "reload %d", target.NodeID)
}

func (kernel *fakeKernel) CheckSize(target supervisor.Target, limit uint64) error {
	return kernel.record(false, "check size %d %d", target.NodeID, limit)
}

func (kernel *fakeKernel) WaitForInodeLock(target supervisor.Target) error {
	return kernel.record(true, "lock %d", target.NodeID)
}

func (kernel *fakeKernel) WriteBackPages(target supervisor.Target) error {
	return kernel.record(true, "write back %d", target.NodeID)
}

func (*fakeKernel) HasCleanPages(uint64) bool { return false }

func (*fakeKernel) CloseFile(supervisor.Target, bool) {}

func (kernel *fakeKernel) SyncFile(target supervisor.Target) error {
	return kernel.record(true, "sync %d", target.NodeID)
}

func (kernel *fakeKernel) ProbeSharedLock(target supervisor.Target) error {
	return kernel.record(false, "probe %d", target.NodeID)
}

func (kernel *fakeKernel) CheckParent(nodeID, _ uint64) error {
	return kernel.record(false, "check parent %d", nodeID)
}

func (kernel *fakeKernel) WaitForExpiryDrops(nodeID uint64) error {
	return kernel.record(true, "expiry %d", nodeID)
}

func (*fakeKernel) CheckNode(uint64) error { return nil }

func (*fakeKernel) SendMarker(_, _ uint64) error { return nil }

func (kernel *fakeKernel) DropPages(nodeID uint64) error {
	return kernel.record(true, "pages %d", nodeID)
}

func (kernel *fakeKernel) DropRange(nodeID, offset, size uint64, waitsForLocks bool) error {
	return kernel.record(waitsForLocks, "pages %d at %d+%d", nodeID, offset, size)
}

func (kernel *fakeKernel) InvalidateEntry(_ uint64, name string, isExpireOnly bool) error {
	err := kernel.record(true, "entry %s expire_only=%t", name, isExpireOnly)
	kernel.mu.Lock()
	defer kernel.mu.Unlock()
	if len(kernel.entryErrors) > 0 {
		err, kernel.entryErrors = kernel.entryErrors[0], kernel.entryErrors[1:]
	}
	return err
}

func (kernel *fakeKernel) takeNotifications() []string {
	synctest.Wait()
	kernel.mu.Lock()
	defer kernel.mu.Unlock()
	taken := slices.Clone(kernel.notifications)
	kernel.notifications = nil
	return taken
}

func (kernel *fakeKernel) block() (unblock func()) {
	kernel.mu.Lock()
	defer kernel.mu.Unlock()
	kernel.unblocked = make(chan struct{})
	return func() { close(kernel.unblocked) }
}

type cacheFixture struct {
	*kernelCache
	t      *testing.T
	kernel *fakeKernel
	files  *fileTable
}

func newTestTable(t *testing.T) *supervisor.HandleTable {
	table, err := supervisor.NewHandleTable()
	require.NoError(t, err)
	table.SetCapabilities(fuse.CAP_DIRECT_IO_ALLOW_MMAP | fuse.CAP_HAS_EXPIRE_ONLY)
	t.Cleanup(func() { assert.NoError(t, table.Close()) })
	return table
}

func runCacheTest(t *testing.T, test func(*testing.T, *cacheFixture)) {
	synctest.Test(t, func(t *testing.T) {
		kernel, table := &fakeKernel{}, newTestTable(t)
		cache := newKernelCache(kernel, table, newMetrics(prometheus.NewRegistry()))
		cache.readScheduling = func(uint32) threadinfo.SchedulingState { return threadinfo.SchedulingState{} }
		test(t, &cacheFixture{cache, t, kernel, newFileTable(table)})
		synctest.Wait()
	})
}

func newLeasedEntry(mode uint32, version uint64) *client.Entry {
	validUntil := time.Now().Add(volume.LeaseTerm)
	return &client.Entry{
		Attributes:     client.Attributes{Inode: testInode, Mode: mode, Size: 9, ContentVersion: version, ValidUntil: validUntil, PermissionsValidUntil: validUntil},
		NameValidUntil: validUntil,
	}
}

func (fixture *cacheFixture) newReply() *reply {
	started := &reply{threadID: 1}
	fixture.beginReply(started, fusedev.OpcodeLookup, time.Now())
	return started
}

// answerLookup returns the entry and attribute timeouts.
func (fixture *cacheFixture) answerLookup(reply *reply, entry *client.Entry) [2]time.Duration {
	defer fixture.finishReply(reply)
	attributeTimeout, _ := fixture.attributes.grantAttributes(reply, testInode, &entry.Attributes, 1)
	return [2]time.Duration{fixture.names.grantEntry(reply, testName, entry), attributeTimeout}
}

// recall returns how long the invalidation of the test name and inode takes.
func (fixture *cacheFixture) recall() time.Duration {
	start := time.Now()
	fixture.Invalidate(client.Invalidation{Names: []client.Name{testName}, Inodes: []client.Inode{testInode}})
	return time.Since(start)
}

func (fixture *cacheFixture) open(flags int, version uint64) (*openFile, uint32) {
	file, err := fixture.files.addFile(testInode, flags, nil)
	require.NoError(fixture.t, err)
	return file, fixture.pages.openFile(fixture.newReply(), file, &newLeasedEntry(syscall.S_IFREG, version).Attributes, false)
}

func (fixture *cacheFixture) fillPages(file *openFile) {
	fixture.pages.confirmOpen(file)
	_, err := fixture.pages.beginFill(file)
	require.NoError(fixture.t, err)
}

func TestTimeoutsEndBeforeTheLease(t *testing.T) {
	runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
		entry := newLeasedEntry(syscall.S_IFREG, 1)
		assert.Equal(t, [2]time.Duration{maxKernelTimeout, maxKernelTimeout}, fixture.answerLookup(fixture.newReply(), entry))
		entry.NameValidUntil, entry.ValidUntil = time.Now().Add(3*replyProcessingTimeout), time.Time{}
		assert.Equal(t, [2]time.Duration{2 * replyProcessingTimeout, 0}, fixture.answerLookup(fixture.newReply(), entry))
	})
}

func TestBoundCreateGetsNoAttributeTimeout(t *testing.T) {
	runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
		timeout, _ := fixture.attributes.grantAttributes(fixture.newReply(), testInode+1, &newLeasedEntry(syscall.S_IFREG, 1).Attributes, 0)
		assert.Zero(t, timeout)
	})
}

func TestReplyThatOverlapsRecallGetsNoTimeout(t *testing.T) {
	runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
		overlapping := fixture.newReply()
		fixture.recall()
		assert.Zero(t, fixture.answerLookup(overlapping, newLeasedEntry(syscall.S_IFREG, 1)))
		assert.Empty(t, fixture.kernel.takeNotifications())
	})
}

func TestRecallNotifiesOnlyWhatTheKernelHolds(t *testing.T) {
	runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
		fixture.answerLookup(fixture.newReply(), newLeasedEntry(syscall.S_IFREG, 1))
		assert.Zero(t, fixture.recall())
		assert.Equal(t, []string{"entry a expire_only=true", "attributes 7"}, fixture.kernel.takeNotifications())
		fixture.recall()
		assert.Empty(t, fixture.kernel.takeNotifications(), "already revoked")

		fixture.answerLookup(fixture.newReply(), newLeasedEntry(syscall.S_IFREG, 1))
		time.Sleep(maxKernelTimeout + replyProcessingTimeout + notificationGracePeriod)
		fixture.recall()
		assert.Empty(t, fixture.kernel.takeNotifications(), "expired")
		time.Sleep(notificationGracePeriod)
		fixture.removeExpiredRecords(time.Now())
		assert.Empty(t, fixture.names.entries.grants)
		assert.Empty(t, fixture.nodes.active)
	})
}

func TestBlockedNotificationWaitsForTheTimeout(t *testing.T) {
	runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
		fixture.answerLookup(fixture.newReply(), newLeasedEntry(syscall.S_IFREG, 1))
		defer fixture.kernel.block()()
		assert.Equal(t, maxKernelTimeout+replyProcessingTimeout, fixture.recall())
	})
}

func TestOwnRecallCompletesWithItsCall(t *testing.T) {
	runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
		fixture.answerLookup(fixture.newReply(), newLeasedEntry(syscall.S_IFREG, 1))
		unlink := fixture.newReply()
		fixture.names.beginMutation(unlink, testName)
		time.AfterFunc(time.Millisecond, func() {
			fixture.names.endEntry(unlink, testName)
			fixture.finishReply(unlink)
		})
		start := time.Now()
		fixture.Invalidate(client.Invalidation{Names: []client.Name{testName}, IsOwn: true})
		assert.Equal(t, time.Millisecond, time.Since(start))
		assert.Empty(t, fixture.kernel.takeNotifications())
	})
}

func TestOwnRecallWaitsUntilItsCallerHasRun(t *testing.T) {
	for stallTime, expected := range map[time.Duration]time.Duration{300 * time.Millisecond: 300 * time.Millisecond, time.Minute: maxKernelTimeout + replyProcessingTimeout} {
		runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
			fixture.answerLookup(fixture.newReply(), newLeasedEntry(syscall.S_IFREG, 1))
			unlink, start := fixture.newReply(), time.Now()
			fixture.readScheduling = func(uint32) threadinfo.SchedulingState {
				return threadinfo.SchedulingState{IsRunnable: time.Since(start) < stallTime}
			}
			fixture.names.beginMutation(unlink, testName)
			fixture.names.endEntry(unlink, testName)
			fixture.finishReply(unlink)
			fixture.Invalidate(client.Invalidation{Names: []client.Name{testName}, IsOwn: true})
			assert.InDelta(t, expected, time.Since(start), float64(2*time.Millisecond))
			assert.Empty(t, fixture.kernel.takeNotifications())
		})
	}
}

func TestMutationCoversTimeoutThatItsCallerStartedLate(t *testing.T) {
	runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
		fixture.answerLookup(fixture.newReply(), newLeasedEntry(syscall.S_IFREG, 1))
		time.Sleep(maxKernelTimeout + 2*replyProcessingTimeout)
		unlink, start := fixture.newReply(), time.Now()
		fixture.readScheduling = func(uint32) threadinfo.SchedulingState { return threadinfo.SchedulingState{IsRunnable: true} }
		fixture.names.beginMutation(unlink, testName)
		fixture.names.endEntry(unlink, testName)
		fixture.finishReply(unlink)
		fixture.Invalidate(client.Invalidation{Names: []client.Name{testName}, IsOwn: true})
		assert.GreaterOrEqual(t, time.Since(start), maxKernelTimeout)
	})
}

func TestRenameWaitsForRevalidationThatWouldUndoItsRetry(t *testing.T) {
	runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
		const stallTime = 300 * time.Millisecond
		fixture.answerLookup(fixture.newReply(), newLeasedEntry(syscall.S_IFREG, 1))
		start := time.Now()
		fixture.readScheduling = func(threadID uint32) threadinfo.SchedulingState {
			return threadinfo.SchedulingState{IsRunnable: threadID == 1 && time.Since(start) < stallTime}
		}
		_, needsRetry := fixture.names.prepareRename(2, []client.Name{testName})
		assert.True(t, needsRetry)
		assert.GreaterOrEqual(t, time.Since(start), stallTime)
	})
}

func TestRenameMovesNoTimeout(t *testing.T) {
	runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
		names := []client.Name{testName}
		fixture.answerLookup(fixture.newReply(), newLeasedEntry(syscall.S_IFREG, 1))
		_, needsRetry := fixture.names.prepareRename(1, names)
		require.True(t, needsRetry)

		expiry, needsRetry := fixture.names.prepareRename(1, names)
		assert.False(t, needsRetry)
		assert.Equal(t, maxKernelTimeout+replyProcessingTimeout, time.Until(expiry), "the name was not looked up again")

		assert.Zero(t, fixture.answerLookup(fixture.newReply(), newLeasedEntry(syscall.S_IFREG, 1))[0])
		expiry, needsRetry = fixture.names.prepareRename(1, names)
		assert.False(t, needsRetry)
		assert.Zero(t, expiry)
	})
}

func TestRenameIsNotRefusedTwice(t *testing.T) {
	for _, threadID := range []uint32{0, 1} {
		runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
			isRefused := func(threadID uint32) bool {
				fixture.answerLookup(fixture.newReply(), newLeasedEntry(syscall.S_IFREG, 1))
				_, needsRetry := fixture.names.prepareRename(threadID, []client.Name{testName})
				return needsRetry
			}
			require.True(t, isRefused(threadID))
			// Another thread renames the source, and it is created again.
			require.False(t, isRefused(2))
			fixture.names.endEntry(&reply{threadID: 2}, testName)
			fixture.names.endRefusal(2, []client.Name{testName})
			assert.False(t, isRefused(threadID))
		})
	}
}

func TestEntryNotificationThatOvertakesItsLookupIsRepeated(t *testing.T) {
	runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
		fixture.answerLookup(fixture.newReply(), newLeasedEntry(syscall.S_IFREG, 1))
		fixture.kernel.entryErrors = []error{syscall.ENOENT}
		assert.Equal(t, firstRetryDelay, fixture.recall())
		assert.Equal(t, []string{"entry a expire_only=true", "entry a expire_only=true", "attributes 7"}, fixture.kernel.takeNotifications())
	})
}

func TestNotificationThatOvertakesItsReplyIsRepeated(t *testing.T) {
	runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
		fixture.kernel.attributesError = syscall.ENOENT
		fixture.answerLookup(fixture.newReply(), newLeasedEntry(syscall.S_IFREG, 1))
		assert.GreaterOrEqual(t, fixture.recall(), replyProcessingTimeout)

		fixture.answerLookup(fixture.newReply(), newLeasedEntry(syscall.S_IFREG, 1))
		fixture.forgetNode(testInode, 2)
		assert.Zero(t, fixture.recall(), "the kernel has evicted the inode")
	})
}

func TestLateReplyIsRevokedUnlessItsLeaseCoversIt(t *testing.T) {
	for delay, expected := range map[time.Duration][]string{
		2 * replyProcessingTimeout: nil,
		time.Minute:                {"attributes 7", "entry a expire_only=true"},
	} {
		runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
			late, entry := fixture.newReply(), newLeasedEntry(syscall.S_IFREG, 1)
			fixture.names.grantEntry(late, testName, entry)
			fixture.attributes.grantAttributes(late, testInode, &entry.Attributes, 1)
			time.Sleep(delay)
			fixture.removeExpiredRecords(time.Now())
			fixture.finishReply(late)
			assert.Equal(t, expected, fixture.kernel.takeNotifications())
			if expected == nil {
				assert.Equal(t, maxKernelTimeout+replyProcessingTimeout, time.Until(fixture.names.entries.grants[testName].expiry))
			}
		})
	}
}

func TestPagesAreKeptOnlyForTheSameVersion(t *testing.T) {
	runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
		first, flags := fixture.open(syscall.O_RDONLY, 1)
		assert.Zero(t, flags, "unknown pages")
		second, flags := fixture.open(syscall.O_RDONLY, 1)
		assert.Zero(t, flags, "the first open may not have dropped them yet")
		fixture.fillPages(first)
		fixture.pages.closeFile(first)
		fixture.pages.closeFile(second)
		time.Sleep(time.Minute)
		fixture.removeExpiredRecords(time.Now())

		file, flags := fixture.open(syscall.O_RDONLY, 1)
		assert.EqualValues(t, fuse.FOPEN_KEEP_CACHE, flags)
		fixture.pages.closeFile(file)
		_, flags = fixture.open(syscall.O_RDONLY, 2)
		assert.Zero(t, flags)
		assert.Empty(t, fixture.kernel.takeNotifications())
	})
}

func TestChangingFileIsOpenedForDirectIO(t *testing.T) {
	runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
		fixture.open(syscall.O_RDONLY, 1)
		fixture.recall()
		_, flags := fixture.open(syscall.O_RDONLY, 2)
		assert.NotZero(t, flags&fuse.FOPEN_DIRECT_IO)
		time.Sleep(directIOPeriod)
		_, flags = fixture.open(syscall.O_RDONLY, 2)
		assert.Zero(t, flags&fuse.FOPEN_DIRECT_IO)
		_, flags = fixture.open(syscall.O_RDWR|syscall.O_APPEND, 2)
		assert.NotZero(t, flags&fuse.FOPEN_DIRECT_IO)
	})
}

func TestNewVersionDropsPagesOnce(t *testing.T) {
	runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
		file, _ := fixture.open(syscall.O_RDONLY, 1)
		fixture.fillPages(file)
		attributes := &newLeasedEntry(syscall.S_IFREG, 2).Attributes
		<-fixture.pages.beginRefresh(fixture.newReply(), testInode, attributes)
		assert.Nil(t, fixture.pages.beginRefresh(fixture.newReply(), testInode, attributes))
		assert.Equal(t, []string{"pages 7"}, fixture.kernel.takeNotifications())
	})
}

func TestRecallWaitsForPagesUnlessTransferBlocksThem(t *testing.T) {
	runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
		file, _ := fixture.open(syscall.O_RDONLY, 1)
		fixture.fillPages(file)
		const dropTime = 42 * time.Millisecond
		time.AfterFunc(dropTime, fixture.kernel.block())
		assert.Equal(t, dropTime, fixture.recall())

		defer fixture.kernel.block()()
		fixture.fillPages(file)
		fixture.pages.beginWrite(file, true)
		assert.Equal(t, blockedNotificationTimeout, fixture.recall())
	})
}

func TestRecallDoesNotWaitForThePagesOfAFill(t *testing.T) {
	runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
		file, _ := fixture.open(syscall.O_RDONLY, 1)
		defer fixture.kernel.block()()
		fixture.fillPages(file)
		file.node.content.BeginFill(content.WholeFile)
		defer file.node.content.EndFill(content.WholeFile)
		assert.Equal(t, blockedNotificationTimeout, fixture.recall())
	})
}

func TestRestartedDaemonDoesNotRefuseRetriedRename(t *testing.T) {
	runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
		isRefused := func() bool {
			fixture.answerLookup(fixture.newReply(), newLeasedEntry(syscall.S_IFREG, 1))
			_, needsRetry := fixture.names.prepareRename(1, []client.Name{testName})
			return needsRetry
		}
		fixture.names.expectInheritedRetries()
		time.Sleep(renameRetryTimeout - time.Second)
		assert.False(t, isRefused())
		time.Sleep(time.Second)
		assert.True(t, isRefused())

		// The retry of this one waits for the kernel's rename lock.
		time.Sleep(3 * volume.SessionTerm)
		fixture.removeExpiredRecords(time.Now())
		assert.False(t, isRefused())
	})
}

func TestRevocationAfterAbortWaitsForTimeouts(t *testing.T) {
	for _, err := range []error{syscall.ENODEV, syscall.EINVAL} {
		for _, isEntry := range []bool{false, true} {
			runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
				if entry := newLeasedEntry(syscall.S_IFREG, 1); isEntry {
					fixture.names.grantEntry(fixture.newReply(), testName, entry)
				} else {
					fixture.attributes.grantAttributes(fixture.newReply(), testInode, &entry.Attributes, 1)
				}
				fixture.kernel.attributesError, fixture.kernel.entryErrors = err, []error{err}
				startTime := time.Now()
				fixture.stopCaching()
				fixture.revokeAll()
				assert.Equal(t, maxKernelTimeout+replyProcessingTimeout, time.Since(startTime))
			})
		}
	}
}

func TestBlockedDropKeepsTheDeadlineOfTheOlderPages(t *testing.T) {
	runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
		file, _ := fixture.open(syscall.O_RDONLY, 1)
		fixture.fillPages(file)
		oldSlot := fmt.Sprint(file.slot)
		unblock := fixture.kernel.block()
		time.Sleep(time.Second)
		dropped := fixture.pages.beginRefresh(fixture.newReply(), testInode, &newLeasedEntry(syscall.S_IFREG, 2).Attributes)
		fixture.fillPages(file)
		assert.Equal(t, oldSlot, fmt.Sprint(file.slot))
		unblock()
		<-dropped
		assert.NotEqual(t, oldSlot, fmt.Sprint(file.slot))
	})
}

func TestNamesGetNoTimeoutWhereTheDirectoryLockWouldBlockTheirRecall(t *testing.T) {
	runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
		getTimeout := func(mode uint32) time.Duration {
			return fixture.answerLookup(fixture.newReply(), newLeasedEntry(mode, 1))[0]
		}
		unlink := fixture.newReply()
		fixture.names.beginMutation(unlink, client.Name{Directory: testName.Directory, Name: "sibling"})
		time.Sleep(time.Minute)
		fixture.finishReply(unlink)
		assert.Zero(t, getTimeout(syscall.S_IFREG))
		assert.Equal(t, maxKernelTimeout, getTimeout(syscall.S_IFDIR))
		time.Sleep(mutationQuietTime)
		assert.Equal(t, maxKernelTimeout, getTimeout(syscall.S_IFREG))

		defer fixture.kernel.block()()
		fixture.recall()
		time.Sleep(blockedQuietTime - time.Second)
		assert.Zero(t, getTimeout(syscall.S_IFREG))
	})
}

func TestBlockedDirectoryGetsOneNotification(t *testing.T) {
	runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
		var recalled client.Invalidation
		for index := range 1000 {
			name := client.Name{Directory: testName.Directory, Name: fmt.Sprint(index)}
			fixture.names.grantEntry(fixture.newReply(), name, newLeasedEntry(syscall.S_IFREG, 1))
			recalled.Names = append(recalled.Names, name)
		}
		defer fixture.kernel.block()()
		startTime := time.Now()
		fixture.Invalidate(recalled)
		assert.Equal(t, maxKernelTimeout+replyProcessingTimeout, time.Since(startTime))
		assert.Len(t, fixture.kernel.takeNotifications(), 1)
	})
}

func TestSizeFromBeforeTruncationIsNotRaised(t *testing.T) {
	runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
		fixture.open(syscall.O_RDWR, 1)
		fetchTime := time.Now()
		time.Sleep(time.Millisecond)
		fixture.sizes.noteTruncation(testInode, 1)
		fixture.sizes.raiseSize(testInode, 9, fetchTime, false)
		fixture.sizes.raiseSize(testInode, 5, time.Now(), false)
		assert.Equal(t, []string{"size 7 5", "lock 7"}, fixture.kernel.takeNotifications())
	})
}

func TestGetAttrWaitsUntilTruncationHasReturned(t *testing.T) {
	runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
		truncate, startTime := fixture.newReply(), time.Now()
		fixture.sizes.beginTruncation(truncate, testInode, 0)
		time.AfterFunc(time.Minute, func() {
			fixture.removeExpiredRecords(time.Now())
			fixture.finishReply(truncate)
		})
		hasWaited, err := fixture.sizes.waitForTruncation(t.Context(), testInode, 0)
		require.NoError(t, err)
		assert.True(t, hasWaited)
		assert.Equal(t, time.Minute+invisibleThreadDelay, time.Since(startTime))
	})
}
