package chunkserver

import (
	"context"
	"fmt"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/storage/disk"
)

// A store whose disk is hung answers like one that is closed, so no caller waits for it. It still
// does what needs no hung access, and still queues the copies that it gets. So when the disks of all
// regions stall at once, no upload fails or is sent again, and recovery finds each chunk afterwards.

var errDiskHung = fmt.Errorf("%w: %w", chunk.ErrUnavailable, disk.ErrHung)

const anyAccess = disk.Reads | disk.Writes

func (server *Server) isHung(access disk.Access) bool {
	hung, _ := server.watchdog.GetHang()
	return hung&access != 0
}

// HasDiskFailed reports whether the store's disk has been hung for disk.FailureTimeout.
func (server *Server) HasDiskFailed() bool { return server.watchdog.HasFailed() }

// useDisk is useReplica for a call that needs access. It fails as soon as the disk hangs, and use then finishes in the background.
func useDisk[Result any](server *Server, access disk.Access, use func(*replica) (Result, error)) (none Result, _ error) {
	hung, nextHang := server.watchdog.GetHang()
	if hung&access != 0 {
		return none, errDiskHung
	}
	var result Result
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = useReplica(server, use)
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-nextHang:
		return none, errDiskHung
	}
}

// cancelAtNextHang returns a context that also ends when a further kind of access hangs.
func (server *Server) cancelAtNextHang(parent context.Context) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	_, nextHang := server.watchdog.GetHang()
	go func() {
		select {
		case <-nextHang:
			cancel(errDiskHung)
		case <-ctx.Done():
		}
	}()
	return ctx, cancel
}

// logHang logs when the disk hangs and when it resumes, and reports whether it is hung.
func (server *Server) logHang(wasHung bool) bool {
	isHung := server.isHung(anyAccess)
	switch {
	case isHung && !wasHung:
		server.config.Logger.Warn("the disk of the chunk store is hung; other regions serve its chunks", "timeout", disk.HangTimeout)
	case wasHung && !isHung:
		server.config.Logger.Info("the disk of the chunk store answers again")
	}
	return isHung
}
