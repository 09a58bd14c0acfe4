package shardstate_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate"
)

const soleSession, otherSession, soleToken = 1001, 1002, 5

func (f *fixture) applyWriteOf(session uint64, write *metapb.Write) shardstate.Outcome {
	entry := f.newChange(&metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_Write{Write: write}})
	entry.GetOperation().Session, entry.QueuesIfBlocked = session, true
	return f.apply(entry)
}

func (f *fixture) requireWriteErrno(expected syscall.Errno, session uint64, write *metapb.Write) {
	f.t.Helper()
	outcome := f.applyWriteOf(session, write)
	require.Equal(f.t, shardstate.Applied, outcome.Disposition)
	require.Equal(f.t, expected, syscall.Errno(outcome.Operation.GetNamespace().GetErrno()))
}

func newTruncation(file, token uint64) *metapb.Write {
	return &metapb.Write{Inode: file, TruncateSize: new(uint64), Fence: &metapb.WriteFence{Token: token}}
}

func newPin(file, token uint64) *metapb.Write {
	return &metapb.Write{Inode: file, Writer: &metapb.WriterUpdate{Id: token, RegisteredToken: token, ExclusiveToken: token}}
}

func newExclusion(file, token uint64) *metapb.Write {
	return &metapb.Write{Inode: file, Writer: &metapb.WriterUpdate{Id: token, ExcludesOtherSessions: true}}
}

func newWithdrawal(file, token uint64) *metapb.Write {
	return &metapb.Write{Inode: file, Writer: &metapb.WriterUpdate{Id: token, Deregisters: true}}
}

func TestSoleWriterBlocksOtherSessionsUntilItEnds(t *testing.T) {
	for name, end := range map[string]func(f *fixture, file uint64){
		"withdrawal": func(f *fixture, file uint64) { f.requireWriteErrno(0, soleSession, newWithdrawal(file, soleToken)) },
		"fence":      func(f *fixture, _ uint64) { f.apply(newFence(soleSession)) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			file := f.createInRoot("log", false)
			f.requireWriteErrno(0, soleSession, newExclusion(file, soleToken))
			f.requireWriteErrno(0, soleSession, newWithdrawal(file, soleToken-1))
			f.reloadState()
			for _, write := range []*metapb.Write{
				newTruncation(file, soleToken-1), newTruncation(file, soleToken+1), newPin(file, soleToken+1), newExclusion(file, soleToken+1),
			} {
				outcome := f.applyWriteOf(otherSession, write)
				require.Equal(t, shardstate.Blocked, outcome.Disposition)
				require.EqualValues(t, file, outcome.ExcludedInode)
			}
			// No blocked change is queued ahead of this one.
			f.requireWriteErrno(0, soleSession, newTruncation(file, soleToken))
			f.requireWriteErrno(0, otherSession, &metapb.Write{Inode: file, Attributes: &metapb.AttributeChange{Mode: new(uint32(0o600))}})
			require.False(t, f.isMarked(file))
			end(f, file)
			f.requireWriteErrno(0, otherSession, newTruncation(file, soleToken+1))
		})
	}
}

func TestLaterPinPreventsASoleWriter(t *testing.T) {
	f := newFixture(t)
	file := f.createInRoot("log", false)
	f.requireWriteErrno(0, otherSession, newPin(file, soleToken+1))
	f.requireWriteErrno(syscall.ECANCELED, soleSession, newExclusion(file, soleToken))
	f.requireWriteErrno(0, otherSession, newTruncation(file, soleToken+1))
}
