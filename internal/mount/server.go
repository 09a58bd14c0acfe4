package mount

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kivane/kivo/internal/mount/fusedev"
	"github.com/kivane/kivo/internal/mount/supervisor"
	"github.com/kivane/kivo/internal/mount/threadinfo"
	"github.com/kivane/kivo/internal/process/wait"
)

const (
	// bufferSize holds the largest request or reply.
	bufferSize = supervisor.MaxTransferSize + 4096
)

// server reads requests from the device and passes them to go-fuse's protocol layer.
//
// It replaces fuse.Server, which cannot take over an initialized connection and
// does not say when a reply has been written. A [worker] answers each
// request on the goroutine that has read it.
type server struct {
	device     *fusedev.Device
	writer     *fusedev.ReplyWriter
	fileSystem *fileSystem
	options    fuse.MountOptions
	// disconnected is closed when the kernel has ended the connection.
	disconnected chan struct{}
	disconnect   func()
	// isActive is set by every request, and activated then delivers a value.
	isActive  atomic.Bool
	activated chan struct{}
	scaler    *fusedev.ProcessorScaler
	// isExiting is set before the daemon ends its session.
	isExiting atomic.Bool

	mu      sync.Mutex
	workers map[*worker]struct{}
	parked  []*worker // The most recently parked is last, and is woken first.
	// hasReader is set while a worker reads the device.
	hasReader bool
	// standby is nil, or a runnable worker that will become the reader unless another one has.
	standby *worker
	// freePrefixIndexes holds the request prefixes of workers that have exited.
	freePrefixIndexes []int
}

func newServer(device *fusedev.Device, timer *fusedev.ExpiryTimer, fileSystem *fileSystem) *server {
	disconnected := make(chan struct{})
	return &server{
		device:     device,
		writer:     fusedev.NewReplyWriter(device, timer, fileSystem.logger),
		fileSystem: fileSystem,
		options: fuse.MountOptions{
			Name:                 "kivo",
			Logger:               slog.NewLogLogger(fileSystem.logger.Handler(), slog.LevelDebug),
			MaxWrite:             supervisor.MaxTransferSize,
			MaxBackground:        maxBackgroundCount,
			EnableLocks:          true,
			EnableSymlinkCaching: true,
			IDMappedMount:        fileSystem.options.AllowsIDMapping,
			ExtraCapabilities: capabilitySyncFS | fuse.CAP_ATOMIC_O_TRUNC | fuse.CAP_HANDLE_KILLPRIV_V2 |
				fuse.CAP_DIRECT_IO_ALLOW_MMAP | fuse.CAP_READDIRPLUS_AUTO | fuse.CAP_HAS_EXPIRE_ONLY,
			DisabledCapabilities: fuse.CAP_PASSTHROUGH,
			// State may be inconsistent after a panic, and the supervisor restarts the daemon.
			PanicHandler: func(value any) fuse.Status { panic(value) },
		},
		activated:    make(chan struct{}, 1),
		scaler:       fusedev.NewProcessorScaler(device, fileSystem.cache.pins.hasNodes.Load),
		disconnected: disconnected,
		disconnect:   sync.OnceFunc(func() { close(disconnected) }),
		workers:      make(map[*worker]struct{}),
	}
}

// serveRequest gives up the role of the reader if stopsReading.
func (server *server) serveRequest(worker *worker, header *fuse.InHeader, size int, stopsReading bool) {
	if header.Opcode == fusedev.OpcodeInterrupt {
		server.serveInterrupt(worker, (*fuse.InterruptIn)(unsafe.Pointer(header)))
		return
	}
	if header.Opcode == fusedev.OpcodeNotifyReply {
		worker.cache.background.receiveMarker(worker.prefix.Offset)
		return
	}
	if !server.isActive.Load() {
		server.isActive.Store(true)
		wait.Notify(server.activated)
	}
	operation := fusedev.GetOperation(header.Opcode)
	call := newInterruptibleCall(worker.prefix, header)
	worker.call.Store(call)
	worker.cache.background.startCall(call)
	if stopsReading {
		server.stopReading()
	}
	worker.ctx, worker.caller = call.ctx, threadinfo.Caller{ThreadID: header.Pid}
	server.scaler.Adjust(call.startTime)
	worker.cache.beginReply(&worker.reply, call.opcode, call.startTime)
	worker.reply.threadID = call.threadID

	for isAnswered := false; !isAnswered; {
		replySize := worker.serveSupervisorRequest(header, size)
		if replySize == 0 {
			replySize = worker.refuseHiddenCaller(header, size)
		}
		switch {
		case replySize > 0:
		case operation.NeedsSession() && !worker.waitUntilAttached(call.ctx):
			worker.unlockWithoutSession(header)
			replySize = worker.encodeStatus(header.Unique, fuse.EIO)
		default:
			replySize = worker.dispatchRequest(header, size)
			if operation.Class == fusedev.ClassQuery {
				worker.finishRecall(worker.cache.getIdentity(header.NodeId))
			}
		}
		isAnswered = replySize == 0 || server.sendReply(worker, call, worker.output[:replySize])
	}
	worker.cache.background.finishCall(call)
	worker.cache.finishReply(&worker.reply)
	worker.call.Store(nil)
	call.cancel(nil)
}

// dispatchRequest returns the size of the reply in worker.output, which is 0 if the request takes none.
func (worker *worker) dispatchRequest(header *fuse.InHeader, size int) int {
	if header.NodeId == fuse.FUSE_ROOT_ID {
		header.NodeId = remappedRootID
	}
	if header.Opcode != fusedev.OpcodeWrite && fusedev.GetOperation(header.Opcode).CanBlock() {
		worker.finishEndedAppends()
	}
	if header.Opcode == fusedev.OpcodeSyncFS {
		return worker.encodeStatus(header.Unique, worker.syncFileSystem())
	}
	if err := worker.redirectAlias(header); err != nil {
		return worker.encodeStatus(header.Unique, getStatus(err))
	}
	worker.resolveCaller(header)
	worker.noteLockedInodes(header, worker.input[:size])
	if replySize := worker.serveFrequentRequest(header, size); replySize > 0 {
		return replySize
	}
	replySize, status := worker.protocol.HandleRequest([][]byte{worker.input[:size]}, [][]byte{worker.output})
	if !status.Ok() {
		return worker.encodeStatus(header.Unique, status)
	}
	worker.revokeAliasedNames()
	if header.Opcode == fusedev.OpcodeInit {
		reply := (*fuse.InitOut)(unsafe.Pointer(&worker.output[fusedev.OutHeaderSize]))
		worker.table.SetCapabilities(reply.Flags64())
	}
	return replySize
}

func (worker *worker) encodeStatus(unique uint64, status fuse.Status) int {
	reply := (*fuse.OutHeader)(unsafe.Pointer(&worker.output[0]))
	*reply = fuse.OutHeader{Length: uint32(unsafe.Sizeof(*reply)), Status: -int32(status), Unique: unique}
	return int(reply.Length)
}

// sendReply writes message, without its timeouts if it is too late for them.
// It reports false if it is too late for its pages, which must be read again.
func (server *server) sendReply(worker *worker, call *interruptibleCall, message []byte) bool {
	header := (*fuse.OutHeader)(unsafe.Pointer(&message[0]))
	outcome := fuse.Status(-header.Status)
	status := call.getFinalStatus(outcome)
	if status == fuse.EIO && call.class == fusedev.ClassLockWait && server.isExiting.Load() {
		// The next daemon resumes the wait, unless a signal ends it first.
		<-call.ctx.Done()
		status = fuse.EINTR
	}
	header.Status = -int32(status)
	if call.opcode == fusedev.OpcodeRead {
		worker.prefix.Clear()
	}
	switch reply := &worker.reply; {
	case status.Ok() && !reply.pageDeadline.IsZero():
		if !server.writer.WriteBefore(message, reply.pageDeadline) {
			worker.prefix.Restore(fusedev.OpcodeRead)
			return false
		}
	case status.Ok() && !reply.firstGrantTime.IsZero():
		if !server.writer.WriteBefore(message, reply.firstGrantTime.Add(fusedev.MaxWriteDelay)) {
			fusedev.ClearTimeouts(call.opcode, message[fusedev.OutHeaderSize:])
			reply.clearGrants()
			server.writer.WriteReply(message)
		}
	default:
		server.writer.WriteReply(message)
	}
	replyTime := time.Now()
	server.fileSystem.metrics.lookups.recordRequest(call, replyTime)
	// The EIO that a killed caller gets for an interrupted request is no failure of the mount.
	server.fileSystem.metrics.observeRequest(call.opcode, status == fuse.EIO && outcome != fuse.EINTR, replyTime.Sub(call.startTime))
	return true
}

// abandonTransfers begins the daemon's exit. It ends the READ and WRITE requests in progress, whose page locks would block a drop.
func (server *server) abandonTransfers() (hasAbandonedWrite bool) {
	server.isExiting.Store(true)
	for _, call := range server.getCalls() {
		if call.opcode == fusedev.OpcodeRead || call.opcode == fusedev.OpcodeWrite {
			call.cancel(call.exitCause)
			hasAbandonedWrite = hasAbandonedWrite || call.opcode == fusedev.OpcodeWrite
		}
	}
	return hasAbandonedWrite
}

func (server *server) serveInterrupt(worker *worker, interrupt *fuse.InterruptIn) {
	for _, call := range server.getCalls() {
		if call.unique == interrupt.Unique {
			go call.handleInterrupt()
			return
		}
	}
	// Another worker has read the request but not registered it yet, or has
	// answered it. EAGAIN makes the kernel repeat the interrupt in the first case.
	server.writer.WriteReply(worker.output[:worker.encodeStatus(interrupt.InHeader.Unique, fuse.EAGAIN)])
}

// getCalls returns the requests in progress.
func (server *server) getCalls() []*interruptibleCall {
	server.mu.Lock()
	defer server.mu.Unlock()
	var calls []*interruptibleCall
	for worker := range server.workers {
		if call := worker.call.Load(); call != nil {
			calls = append(calls, call)
		}
	}
	return calls
}

// getOldestQueryTime returns the start of the oldest LOOKUP or GETATTR in progress, or the current time.
func (server *server) getOldestQueryTime() time.Time {
	oldest := time.Now()
	for _, call := range server.getCalls() {
		if (call.opcode == fusedev.OpcodeLookup || call.opcode == fusedev.OpcodeGetAttr) && call.startTime.Before(oldest) {
			oldest = call.startTime
		}
	}
	return oldest
}
