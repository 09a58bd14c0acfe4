package mount

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/fusedev"
	"github.com/kivane/kivo/internal/mount/supervisor"
	"github.com/kivane/kivo/internal/mount/threadinfo"
	"github.com/kivane/kivo/internal/process/wait"
)

const (
	// maxReaderCount bounds the workers that wait for a request.
	maxReaderCount = 4
	// workerIdleTimeout is the time after which a parked worker frees its buffers.
	workerIdleTimeout = 5 * time.Second
	// maxBackgroundCount bounds read-ahead and RELEASE requests. A small limit would delay unlocks behind read-ahead.
	maxBackgroundCount = 1024
	// bufferSize holds the largest request or reply.
	bufferSize = supervisor.MaxTransferSize + 4096
)

// server reads requests from the device and passes them to go-fuse's protocol layer.
//
// It replaces fuse.Server, which cannot take over an initialized connection and
// does not say when a reply has been written. Each worker reads a request,
// makes sure that another worker is reading, and answers on its own goroutine.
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

	mu          sync.Mutex
	workers     map[*worker]struct{}
	parked      []*worker // The most recently parked is last, and is woken first.
	readerCount int
	// freePrefixIndexes holds the request prefixes of workers that have exited.
	freePrefixIndexes []int
}

type worker struct {
	handler
	protocol *fuse.ProtocolServer
	// memory holds input and output. It is mapped, so only the pages that requests touch are resident.
	memory, input, output []byte
	prefixIndex           int
	wakeup                chan struct{}
	// call is the request in progress, or nil.
	call atomic.Pointer[interruptibleCall]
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
		scaler:       fusedev.NewProcessorScaler(device),
		disconnected: disconnected,
		disconnect:   sync.OnceFunc(func() { close(disconnected) }),
		workers:      make(map[*worker]struct{}),
	}
}

// start resumes the requests that the previous daemon left unanswered, and begins to read.
func (server *server) start() error {
	server.mu.Lock()
	defer server.mu.Unlock()
	prefixes := server.fileSystem.table.GetRequestPrefixes()
	for index := range prefixes {
		if !prefixes[index].IsResumable() {
			server.freePrefixIndexes = append(server.freePrefixIndexes, index)
		} else if err := server.addWorkerLocked(index, true); err != nil {
			return err
		}
	}
	return server.addReaderLocked()
}

func (server *server) addReaderLocked() error {
	if count := len(server.parked); count > 0 {
		server.parked[count-1].wakeup <- struct{}{}
		server.parked = server.parked[:count-1]
		server.readerCount++
		return nil
	}
	if len(server.workers) == supervisor.MaxRequestCount {
		return nil
	}
	prefixIndex, err := supervisor.AllocateIndex(&server.freePrefixIndexes, server.fileSystem.table.AddRequestPrefix)
	if err != nil {
		return fmt.Errorf("allocate a request prefix: %w", err)
	}
	return server.addWorkerLocked(prefixIndex, false)
}

// addWorkerLocked starts a worker. With hasRequest, it first serves the request in its prefix.
func (server *server) addWorkerLocked(prefixIndex int, hasRequest bool) error {
	memory, err := unix.Mmap(-1, 0, 2*bufferSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		server.freePrefixIndexes = append(server.freePrefixIndexes, prefixIndex)
		return fmt.Errorf("map request buffers: %w", err)
	}
	_ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE) // Fails only on kernels without huge pages.
	added := &worker{
		handler:     handler{RawFileSystem: fuse.NewDefaultRawFileSystem(), fileSystem: server.fileSystem},
		memory:      memory,
		input:       memory[:bufferSize],
		output:      memory[bufferSize:],
		prefixIndex: prefixIndex,
		wakeup:      make(chan struct{}, 1),
	}
	added.prefix = &server.fileSystem.table.GetRequestPrefixes()[prefixIndex]
	server.workers[added] = struct{}{}
	server.readerCount++
	go server.runWorker(added, hasRequest)
	return nil
}

func (server *server) runWorker(worker *worker, hasRequest bool) {
	worker.protocol = fuse.NewProtocolServer(&worker.handler, &server.options)
	prefix := worker.prefix.GetBytes()
	readRequest := server.device.NewReader(prefix, worker.input[len(prefix):])
	for ; ; hasRequest = false {
		size, err := int(worker.prefix.Header.Length), error(nil)
		if !hasRequest {
			size, err = readRequest()
		}
		switch {
		case errors.Is(err, unix.EINTR), errors.Is(err, unix.ENOENT):
			continue
		case err != nil:
			if !errors.Is(err, unix.ENODEV) {
				server.fileSystem.logger.Error("cannot read from the FUSE device", "error", err)
			}
			server.disconnect()
			return
		}
		copy(worker.input, prefix)
		header := (*fuse.InHeader)(unsafe.Pointer(&worker.input[0]))
		if !fusedev.GetOperation(header.Opcode).CanBlock() {
			server.serveRequest(worker, header, size)
			continue
		}
		server.stopReading()
		server.serveRequest(worker, header, size)
		if !server.resumeReading(worker) {
			_ = unix.Munmap(worker.memory) // Fails only for an invalid range.
			return
		}
	}
}

func (server *server) stopReading() {
	server.mu.Lock()
	defer server.mu.Unlock()
	if server.readerCount--; server.readerCount > 0 {
		return
	}
	if err := server.addReaderLocked(); err != nil {
		server.fileSystem.logger.Error("cannot add a worker", "error", err)
	}
}

// resumeReading parks the worker while there are enough readers, and reports false if it must exit.
func (server *server) resumeReading(worker *worker) bool {
	server.mu.Lock()
	if server.readerCount < maxReaderCount {
		server.readerCount++
		server.mu.Unlock()
		return true
	}
	server.parked = append(server.parked, worker)
	server.mu.Unlock()
	select {
	case <-worker.wakeup:
		return true
	case <-time.After(workerIdleTimeout):
	}
	server.mu.Lock()
	defer server.mu.Unlock()
	index := slices.Index(server.parked, worker)
	if index < 0 {
		<-worker.wakeup
		return true
	}
	server.parked = slices.Delete(server.parked, index, index+1)
	delete(server.workers, worker)
	server.freePrefixIndexes = append(server.freePrefixIndexes, worker.prefixIndex)
	return false
}

func (server *server) serveRequest(worker *worker, header *fuse.InHeader, size int) {
	if header.Opcode == fusedev.OpcodeInterrupt {
		server.serveInterrupt(worker, (*fuse.InterruptIn)(unsafe.Pointer(header)))
		return
	}
	if !server.isActive.Load() {
		server.isActive.Store(true)
		wait.Notify(server.activated)
	}
	operation := fusedev.GetOperation(header.Opcode)
	call := newInterruptibleCall(worker.prefix, header)
	worker.call.Store(call)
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
	// The EIO that a killed caller gets for an interrupted request is no failure of the mount.
	server.fileSystem.metrics.observeRequest(call.opcode, status == fuse.EIO && outcome != fuse.EINTR, time.Since(call.startTime))
	return true
}

// abandonTransfers begins the daemon's exit. It ends the READ and WRITE requests in progress, whose page locks would block a drop.
func (server *server) abandonTransfers() (hasAbandonedWrite bool) {
	server.isExiting.Store(true)
	for _, call := range server.getCalls() {
		if call.opcode == fusedev.OpcodeRead || call.opcode == fusedev.OpcodeWrite {
			call.cancel(client.ErrAbandoned)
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
