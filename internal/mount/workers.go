package mount

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/mount/fusedev"
	"github.com/kivane/kivo/internal/mount/supervisor"
)

// workerIdleTimeout is the time after which a parked worker frees its buffers.
const workerIdleTimeout = 5 * time.Second

// worker reads and answers requests. One worker at a time is the reader.
//
// Before a request that can block, the reader gives up that role and wakes a standby. On one processor the standby runs only
// if the request does block. Otherwise the same worker reads again, with its stack and buffers still in the processor's caches.
type worker struct {
	handler
	protocol *fuse.ProtocolServer
	// memory holds input and output. It is mapped, so only the pages that requests touch are resident.
	memory, input, output []byte
	prefixIndex           int
	// wakeup is closed to make a parked worker exit.
	wakeup chan struct{}
	// parkTime is that of the first call of retireIdleWorkers since the worker parked, or zero. The server's mutex guards it.
	parkTime time.Time
	// call is the request in progress, or nil.
	call atomic.Pointer[interruptibleCall]
}

// start resumes the requests that the previous daemon left unanswered, and begins to read.
func (server *server) start() error {
	server.mu.Lock()
	defer server.mu.Unlock()
	go server.runBackgroundQueue()
	prefixes := server.fileSystem.table.GetRequestPrefixes()
	for index := range prefixes {
		if !prefixes[index].IsResumable() {
			server.freePrefixIndexes = append(server.freePrefixIndexes, index)
		} else if _, err := server.addWorkerLocked(index, true); err != nil {
			return err
		}
	}
	return server.wakeStandbyLocked()
}

// wakeStandbyLocked adds a worker if none is parked. Their number has no limit, because any request that
// is still queued may be the one for which all others wait; see [supervisor.MaxRequestCount].
func (server *server) wakeStandbyLocked() error {
	if server.standby != nil {
		return nil
	}
	if count := len(server.parked); count > 0 {
		server.standby, server.parked = server.parked[count-1], server.parked[:count-1]
		server.standby.wakeup <- struct{}{}
		return nil
	}
	prefixIndex, err := supervisor.AllocateIndex(&server.freePrefixIndexes, server.fileSystem.table.AddRequestPrefix)
	if err != nil {
		return fmt.Errorf("allocate a request prefix: %w", err)
	}
	server.standby, err = server.addWorkerLocked(prefixIndex, false)
	return err
}

// addWorkerLocked starts a worker. With hasRequest, it first serves the request in its prefix.
func (server *server) addWorkerLocked(prefixIndex int, hasRequest bool) (*worker, error) {
	memory, err := unix.Mmap(-1, 0, 2*bufferSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	if err != nil {
		server.freePrefixIndexes = append(server.freePrefixIndexes, prefixIndex)
		return nil, fmt.Errorf("map request buffers: %w", err)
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
	go server.runWorker(added, hasRequest)
	return added, nil
}

func (server *server) runWorker(worker *worker, hasRequest bool) {
	worker.protocol = fuse.NewProtocolServer(&worker.handler, &server.options)
	prefix := worker.prefix.GetBytes()
	readRequest := server.device.NewReader(prefix, worker.input[len(prefix):])
	header := (*fuse.InHeader)(unsafe.Pointer(&worker.input[0]))
	if hasRequest {
		copy(worker.input, prefix)
		worker.isResumed = true
		server.serveRequest(worker, header, int(header.Length), false)
		worker.isResumed = false
	}
	for isReader := false; isReader || server.becomeReader(worker); {
		isReader = true
		size, err := readRequest()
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
		isReader = !fusedev.GetOperation(header.Opcode).CanBlock()
		server.serveRequest(worker, header, size, !isReader)
	}
	_ = unix.Munmap(worker.memory) // Fails only for an invalid range.
}

func (server *server) stopReading() {
	server.mu.Lock()
	defer server.mu.Unlock()
	server.hasReader = false
	if err := server.wakeStandbyLocked(); err != nil {
		server.fileSystem.logger.Error("cannot add a worker", "error", err)
	}
}

// becomeReader parks the worker while another one is the reader, and reports false if it must exit.
func (server *server) becomeReader(worker *worker) bool {
	for isWoken := true; isWoken; _, isWoken = <-worker.wakeup {
		server.mu.Lock()
		if server.standby == worker {
			server.standby = nil
		}
		if !server.hasReader {
			server.hasReader = true
			server.mu.Unlock()
			return true
		}
		server.parked, worker.parkTime = append(server.parked, worker), time.Time{}
		server.mu.Unlock()
	}
	return false
}

// retireIdleWorkers ends the workers that have been parked for workerIdleTimeout, except the next standby.
// It returns the count of those that a later call can end.
func (server *server) retireIdleWorkers(now time.Time) int {
	server.mu.Lock()
	defer server.mu.Unlock()
	if len(server.parked) == 0 {
		return 0
	}
	next := server.parked[len(server.parked)-1]
	server.parked = slices.DeleteFunc(server.parked, func(parked *worker) bool {
		if parked.parkTime.IsZero() {
			parked.parkTime = now
		}
		if parked == next || now.Sub(parked.parkTime) < workerIdleTimeout {
			return false
		}
		delete(server.workers, parked)
		server.freePrefixIndexes = append(server.freePrefixIndexes, parked.prefixIndex)
		close(parked.wakeup)
		return true
	})
	return len(server.parked) - 1
}
