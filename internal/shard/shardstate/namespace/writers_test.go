package namespace_test

import (
	"syscall"
	"testing"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// newWriterFixture returns a volume of cluster version 3 with the files "temporary", which is inode 10, and "file".
func newWriterFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.version = volume.ClusterVersion3
	f.requireErrno(0, f.write(other, newCreate(10, "temporary", "partial")))
	f.requireErrno(0, f.write(other, newCreate(11, "file", "complete")))
	return f
}

func (f *fixture) updateWriter(session volume.SessionID, predecessor *metapb.NamespaceResult, update *metapb.WriterUpdate) *metapb.NamespaceResult {
	write := &metapb.Write{Inode: 10, Writer: update}
	return f.apply(session, predecessor, &metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_Write{Write: write}})
}

func (f *fixture) requireReplacement(expected syscall.Errno) {
	f.t.Helper()
	f.requireErrno(expected, f.apply(other, nil, wrapTransaction(&metapb.Transaction{Entries: []*metapb.EntryStep{
		{Directory: root, Name: []byte("temporary"), ExpectedInode: 10},
		{Directory: root, Name: []byte("file"), ExpectedInode: 11, Inode: 10, Type: syscall.S_IFREG},
	}})))
}

func TestRollbackRestoresTheWriterThatDeregisteredBehindIt(t *testing.T) {
	f := newWriterFixture(t)
	f.requireErrno(0, f.updateWriter(writer, nil, &metapb.WriterUpdate{Id: 1, RegisteredToken: 5}))
	f.requireReplacement(syscall.EAGAIN)
	upload := f.requireErrno(0, f.write(writer, f.newUpload(10, 1, "rolled back")))
	f.requireErrno(0, f.updateWriter(writer, upload, &metapb.WriterUpdate{Id: 1, Deregisters: true}))
	f.Fence(writer)
	f.execute(&metapb.NamespaceCommand{UploadDecisions: []*metapb.UploadDecision{{Upload: f.listQueue(metapb.Queue_QUEUE_UPLOADS)[0]}}})
	f.requireReplacement(syscall.EIO)
	f.RequireConsistent()
}

func TestLateDeregistrationKeepsTheEntryOfALaterSession(t *testing.T) {
	f := newWriterFixture(t)
	f.requireErrno(0, f.updateWriter(writer+10, nil, &metapb.WriterUpdate{Id: 1, RegisteredToken: 5}))
	f.requireErrno(0, f.updateWriter(writer, nil, &metapb.WriterUpdate{Id: 1, Deregisters: true}))
	f.requireReplacement(syscall.EAGAIN)
	f.requireErrno(0, f.updateWriter(writer+11, nil, &metapb.WriterUpdate{Id: 1, Deregisters: true}))
	f.requireReplacement(0)
}

func TestOnlyALaterTruncationRemovesMergedWriters(t *testing.T) {
	const writerCount = 40
	f := newWriterFixture(t)
	for id := uint64(1); id <= writerCount; id++ {
		session := volume.SessionID(1000 + id)
		f.requireErrno(0, f.updateWriter(session, nil, &metapb.WriterUpdate{Id: id, RegisteredToken: id}))
		f.Fence(session)
	}
	for id := uint64(2); id <= writerCount; id++ {
		f.requireErrno(0, f.updateWriter(2000, nil, &metapb.WriterUpdate{Id: id, Deregisters: true}))
	}
	for _, token := range []uint64{1, writerCount + 1} {
		f.requireReplacement(syscall.EIO)
		f.requireErrno(0, f.write(other, &metapb.Write{Inode: 10, TruncateSize: new(uint64), Fence: &metapb.WriteFence{Token: token}}))
	}
	f.requireErrno(0, f.updateWriter(2000, nil, &metapb.WriterUpdate{Id: 1, HasLostWrites: true}))
	f.requireReplacement(0)
}

func TestMalformedWriterUpdateIsRefused(t *testing.T) {
	f := newWriterFixture(t)
	f.requireErrno(syscall.EINVAL, f.updateWriter(writer, nil, &metapb.WriterUpdate{RegisteredToken: 1}))
	f.requireErrno(syscall.EINVAL, f.write(writer, &metapb.Write{Inode: 10, TruncateSize: new(uint64), Writer: &metapb.WriterUpdate{Id: 1}}))
}

func TestExclusiveRegistrationFencesEarlierLeasesUntilItsSessionEnds(t *testing.T) {
	f := newWriterFixture(t)
	newTruncation := func(token uint64) *metapb.Write {
		return &metapb.Write{Inode: 10, TruncateSize: new(uint64(1)), Fence: &metapb.WriteFence{Token: token}}
	}
	f.requireErrno(0, f.updateWriter(writer, nil, &metapb.WriterUpdate{Id: 1, RegisteredToken: 9, ExclusiveToken: 5}))
	f.requireErrno(syscall.ECANCELED, f.write(other, newTruncation(4)))
	f.requireErrno(0, f.write(writer, newTruncation(4)))
	f.requireErrno(0, f.write(other, newTruncation(6)))
	f.Fence(writer)
	f.requireErrno(0, f.write(other, newTruncation(4)))
}

func TestWritersOfVersion3BarNoNameUnderVersion4(t *testing.T) {
	f := newWriterFixture(t)
	f.requireErrno(0, f.updateWriter(writer, nil, &metapb.WriterUpdate{Id: 1, RegisteredToken: 5}))
	f.requireErrno(0, f.updateWriter(writer+10, nil, &metapb.WriterUpdate{Id: 2, RegisteredToken: 6}))
	f.Fence(writer)
	f.requireReplacement(syscall.EIO)
	f.version = volume.ClusterVersion4
	f.requireErrno(0, f.updateWriter(other, nil, &metapb.WriterUpdate{Id: 3, RequiresCompleteness: true}))
	f.requireReplacement(0)
}

func TestClientOfVersion3MarksItsLossUnderVersion4(t *testing.T) {
	f := newWriterFixture(t)
	f.version = volume.ClusterVersion4
	f.requireErrno(0, f.updateWriter(writer, nil, &metapb.WriterUpdate{Id: 1, RegisteredToken: 5}))
	f.Fence(writer)
	f.requireErrno(0, f.updateWriter(writer+10, nil, &metapb.WriterUpdate{Id: 1, HasLostWrites: true, Deregisters: true}))
	f.requireReplacement(syscall.EIO)
}
