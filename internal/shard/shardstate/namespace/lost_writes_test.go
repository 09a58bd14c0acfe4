package namespace_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
)

func TestFileWithLostWritesGainsNoName(t *testing.T) {
	f := newFixture(t)
	f.requireErrno(0, f.write(writer, newCreate(10, "temporary", "partial")))
	f.requireErrno(0, f.write(writer, newCreate(11, "file", "complete")))
	newStep := func(name string, expected, inode uint64) *metapb.EntryStep {
		step := &metapb.EntryStep{Directory: root, Name: []byte(name), ExpectedInode: expected, Inode: inode}
		if inode != 0 {
			step.Type = syscall.S_IFREG
		}
		return step
	}
	requireSteps := func(expected syscall.Errno, steps ...*metapb.EntryStep) {
		t.Helper()
		f.requireErrno(expected, f.apply(other, nil, wrapTransaction(&metapb.Transaction{Entries: steps})))
	}
	requireMarked := func() {
		t.Helper()
		requireSteps(syscall.EIO, newStep("temporary", 10, 0), newStep("file", 11, 10))
		requireSteps(syscall.EIO, newStep("file", 11, 10), newStep("temporary", 10, 11))
		requireSteps(syscall.EIO, newStep("link", 0, 10))
	}
	mark := &metapb.Write{Inode: 10, MarksLostWrites: true}
	f.requireErrno(0, f.write(writer, mark))
	requireMarked()
	f.requireErrno(0, f.write(writer, &metapb.Write{Inode: 10, TruncateSize: new(uint64(1)), Appends: newInlineExtent(0, "more")}))
	requireMarked()

	lateWrite := &metapb.Write{Inode: 10, TruncateSize: new(uint64), Extents: newInlineExtent(0, "prefix"), Fence: &metapb.WriteFence{Token: 1, IsBuffered: true}}
	f.requireErrno(0, f.write(other, lateWrite))
	requireMarked()

	f.requireErrno(0, f.write(writer, f.newUpload(10, 1, "rolled back")))
	f.execute(&metapb.NamespaceCommand{UploadDecisions: []*metapb.UploadDecision{{Upload: f.listQueue(metapb.Queue_QUEUE_UPLOADS)[0]}}})
	requireMarked()

	f.requireErrno(0, f.write(writer, &metapb.Write{Inode: 10, TruncateSize: new(uint64), Extents: newInlineExtent(0, "rewritten")}))
	requireSteps(0, newStep("link", 0, 10))
	require.Equal(t, "rewritten", string(f.describe(10).Content))

	f.requireErrno(0, f.write(writer, mark))
	requireSteps(0, newStep("link", 10, 0))
	requireSteps(0, newStep("file", 11, 0), newStep("temporary", 10, 11))
	f.RequireConsistent()
}
