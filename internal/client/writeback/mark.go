package writeback

import (
	"context"
	"syscall"

	"github.com/kivane/kivo/internal/client/lostwrites"
	"github.com/kivane/kivo/internal/client/writelease"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// A loss is recorded in two places. The client reports it to its own callers (loss.go). The mark in the inode keeps every client
// from renaming or linking the file. A mark carries the token of the lost changes, so the shard can order it among other clients' truncations.

// Origin identifies the write lease under which changes were buffered.
type Origin struct{ Token, Session uint64 }

// GetOrigin returns the origin of the latest buffered change or pin of inode, or the zero value.
func (table *Table) GetOrigin(inode volume.InodeID) Origin {
	file := table.findFile(inode)
	if file == nil {
		return Origin{}
	}
	file.mu.Lock()
	defer file.mu.Unlock()
	return file.origin
}

func (file *File) noteLeaseLocked(lease *writelease.Lease) {
	if lease.Token() > file.origin.Token {
		file.origin = Origin{Token: lease.Token(), Session: uint64(lease.Session().ID())}
	}
}

// Marks returns the marks that are not durable yet.
func (table *Table) Marks() *lostwrites.Marker { return table.marks }

// markLoss runs before the lost commit finishes, so that whoever waits for it finds the mark. It keeps lease
// for one attempt at the mark, so that another client's rename that has recalled the lease finds the mark too.
func (file *File) markLoss(lease *writelease.Lease) {
	table := file.table
	table.marks.Add(file.id, lease.Token())
	lease.Retain()
	table.goroutines.Go(func() {
		defer lease.Release()
		_ = table.marks.Commit(lease.Session().Context(), file.id) // The marker keeps trying.
	})
}

// sendMark is one attempt at a mark. A lost lock refuses changes, but no mark.
func (table *Table) sendMark(inode volume.InodeID, token uint64) error {
	write := &metapb.Write{Inode: uint64(inode), MarksLostWrites: true}
	if token != lostwrites.UnknownToken {
		write.Fence = &metapb.WriteFence{Token: token}
	}
	session, _ := table.config.GetSession()
	_, err := table.executeWrite(context.Background(), session, write)
	return err
}

// Mark is what the shard knows of a file's lost writes.
type Mark struct {
	IsSet bool
	// WriterSessions is metapb.NamespaceResult.WriterSessions.
	WriterSessions []uint64
}

// ReadMark commits the pending mark of inode, and then asks its shard. It takes a commit.
func (table *Table) ReadMark(ctx context.Context, inode volume.InodeID) (Mark, error) {
	if err := table.marks.Commit(ctx, inode); err != nil {
		return Mark{}, err
	}
	// The query changes no entry, so any ID other than 0 is valid.
	query := &metapb.Write{Inode: uint64(inode), Writer: &metapb.WriterUpdate{Id: 1, RequiresCompleteness: true}}
	session, _ := table.config.GetSession()
	result, err := table.executeWrite(ctx, session, query)
	if result.GetErrno() == uint32(syscall.EIO) {
		return Mark{IsSet: true, WriterSessions: result.GetWriterSessions()}, nil
	}
	return Mark{}, err
}

func (table *Table) isComplete(ctx context.Context, inode volume.InodeID) (bool, error) {
	mark, err := table.ReadMark(ctx, inode)
	return err == nil && !mark.IsSet, err
}
