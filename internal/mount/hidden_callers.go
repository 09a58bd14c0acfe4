package mount

import (
	"log/slog"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/time/rate"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/fusedev"
	"github.com/kivane/kivo/internal/mount/supervisor"
)

// The daemon changes a file only for a call that it can identify. Requests omit the caller's groups, capabilities and
// system call, so it reads them from /proc. A hidden caller is one that /proc does not show. The daemon refuses to start
// if that can be any caller, and refuses the requests of callers outside its PID namespace, which have the thread ID 0.
//
// With [Options.AllowsHiddenCallers] it serves them, and assumes nothing about them:
//
//   - They have only the user and group in the request; see [handler.readCaller].
//   - Their writes and truncations are treated like those of io_uring; see unidentified_changes.go.
//   - Their lookups count as those of a rename, unless the directory's lock rules that out; see [handler.guardRenameTarget].

// refusalLogInterval is the shortest time between two log lines about one kind of refusal.
const refusalLogInterval = 10 * time.Second

const hiddenCallerRemedy = "run the mount in a PID namespace that contains its callers, or pass --allow-hidden-callers"

// refusalLog logs one kind of refusal at a limited rate.
type refusalLog struct {
	logger  *slog.Logger
	limiter *rate.Limiter
}

func newRefusalLog(logger *slog.Logger) refusalLog {
	return refusalLog{logger, rate.NewLimiter(rate.Every(refusalLogInterval), 1)}
}

func (log refusalLog) logRefusal(message string, arguments ...any) {
	if log.limiter.Allow() {
		log.logger.Warn(message, arguments...)
	}
}

// needsCaller reports whether a request may be served only for an identified caller. The others change no file,
// or come from the kernel itself, which sends them without a thread ID or from a worker of its own.
func needsCaller(prefix *supervisor.RequestPrefix) bool {
	switch prefix.Header.Opcode {
	case fusedev.OpcodeGetAttr, fusedev.OpcodeStatFS:
		// A container runtime makes these to bind the root of the mount.
		return false
	case fusedev.OpcodeFlush, fusedev.OpcodeFsync, fusedev.OpcodeFsyncDir, fusedev.OpcodeSyncFS:
		// These save what identified callers have written.
		return false
	default:
		return fusedev.GetOperation(prefix.Header.Opcode).NeedsSession() && !prefix.IsPageRead() && !prefix.IsWriteBack()
	}
}

// refuseHiddenCaller returns the size of the error reply in worker.output, or 0 if the request may be served.
func (worker *worker) refuseHiddenCaller(header *fuse.InHeader, size int) int {
	if header.Pid != 0 || worker.options.AllowsHiddenCallers || !needsCaller(worker.prefix) {
		return 0
	}
	worker.hiddenCallerLog.logRefusal("refused a caller outside the PID namespace of the mount",
		"operation", fusedev.GetOperation(header.Opcode).Name, "uid", header.Uid, "remedy", hiddenCallerRemedy)
	if header.Opcode == fusedev.OpcodeLookup && worker.mayHaveEntry(header.NodeId, worker.getLookupName(size)) {
		return worker.encodeStatus(header.Unique, fuse.Status(supervisor.ErrRevalidation))
	}
	return worker.encodeStatus(header.Unique, fuse.EACCES)
}

// mayHaveEntry reports whether the kernel may have an entry for name, which it would detach from its mounts after EACCES.
func (handler *handler) mayHaveEntry(directoryID uint64, name string) bool {
	return handler.isRestart || handler.names.HasEvictedNames() || handler.getResolvedInode(handler.getName(directoryID, name)) != 0
}

// checkSetGroupID refuses a mode whose set-group-ID bit the commit would drop only because the caller's groups are hidden.
// setattr_prepare has already removed the bit from the request of a caller that the kernel knows to be outside the group.
func (handler *handler) checkSetGroupID(input *fuse.SetAttrIn, inode client.Inode) error {
	if mode, hasMode := input.GetMode(); !hasMode || mode&syscall.S_ISGID == 0 || handler.caller.GetStatus() != "" {
		return nil
	}
	current, err := handler.inodes.GetPermissions(handler.ctx, handler.aliases.GetInode(inode))
	if err == nil && current.GID != input.Caller.Gid {
		return syscall.EPERM
	}
	return err
}
