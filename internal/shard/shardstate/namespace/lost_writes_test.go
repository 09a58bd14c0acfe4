package namespace_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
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

func newMark(token uint64) *metapb.Write {
	return &metapb.Write{Inode: 10, MarksLostWrites: true, Fence: &metapb.WriteFence{Token: token}}
}

func newReplacement(token uint64) *metapb.Write {
	return &metapb.Write{Inode: 10, TruncateSize: new(uint64), Fence: &metapb.WriteFence{Token: token}}
}

func TestMarkAndTruncationApplyInTheOrderOfTheirTokens(t *testing.T) {
	const lostToken = 5
	for name, test := range map[string]struct {
		version         volume.ClusterVersion
		truncationToken uint64
		isMarkFirst     bool
		expected        syscall.Errno
	}{
		"earlier truncation, then mark":        {volume.ClusterVersion4, lostToken - 1, false, syscall.EIO},
		"mark, then earlier truncation":        {volume.ClusterVersion4, lostToken - 1, true, syscall.EIO},
		"truncation under the lease of a loss": {volume.ClusterVersion4, lostToken, false, syscall.EIO},
		"later truncation, then mark":          {volume.ClusterVersion4, lostToken + 1, false, 0},
		"mark, then later truncation":          {volume.ClusterVersion4, lostToken + 1, true, 0},
		"version 3 ignores the token":          {volume.ClusterVersion3, lostToken + 1, false, syscall.EIO},
	} {
		t.Run(name, func(t *testing.T) {
			f := newWriterFixture(t)
			f.version = test.version
			if test.isMarkFirst {
				f.requireErrno(0, f.write(writer, newMark(lostToken)))
			}
			f.requireErrno(0, f.write(other, newReplacement(test.truncationToken)))
			if !test.isMarkFirst {
				f.requireErrno(0, f.write(writer, newMark(lostToken)))
			}
			f.requireReplacement(test.expected)
			f.RequireConsistent()
		})
	}
}

func TestTruncationThatIsRolledBackVoidsNoMark(t *testing.T) {
	f := newWriterFixture(t)
	f.version = volume.ClusterVersion4
	upload := f.newUpload(10, 1, "rolled back")
	upload.Fence = &metapb.WriteFence{Token: 9}
	f.requireErrno(0, f.write(writer, upload))
	require.Nil(t, f.write(other, newMark(5)), "the mark must wait for the upload")
	f.execute(&metapb.NamespaceCommand{UploadDecisions: []*metapb.UploadDecision{{Upload: f.listQueue(metapb.Queue_QUEUE_UPLOADS)[0]}}})
	f.requireErrno(0, f.write(other, newMark(5)))
	f.requireReplacement(syscall.EIO)
}

func TestQueryOfAMarkedFileListsItsWriters(t *testing.T) {
	f := newWriterFixture(t)
	f.version = volume.ClusterVersion4
	f.requireErrno(0, f.write(writer, newMark(20)))
	requireWriters := func(expected ...uint64) {
		t.Helper()
		result := f.requireErrno(syscall.EIO, f.updateWriter(writer, nil, &metapb.WriterUpdate{Id: 1, RequiresCompleteness: true}))
		require.Equal(t, expected, result.WriterSessions)
	}
	writeData := func(session volume.SessionID, fence *metapb.WriteFence) {
		f.requireErrno(0, f.write(session, &metapb.Write{Inode: 10, Extents: newInlineExtent(0, "data"), Fence: fence}))
	}
	requireWriters()
	writeData(writer, &metapb.WriteFence{Token: 5})
	requireWriters(uint64(writer))
	writeData(other, &metapb.WriteFence{Token: 6, IsAppend: true})
	requireWriters(uint64(writer), uint64(other))
	writeData(writer, &metapb.WriteFence{Token: 7, IsAppend: true})
	requireWriters(uint64(writer), uint64(writer), 0)
}
