package transport

import (
	"context"
	"iter"

	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/process/workpool"
)

// RunReceiver calls receive, which must make all further RecvMsg calls of the server stream with the context streamCtx.
//
// On a dedicated stream over TCP, receive is a coroutine that the server's workers resume when data has arrived. A goroutine would
// wake a thread for almost every message, and run with cold caches. receive may block, as any task of a workpool.Pool.
// journal/receivers.md has the measurements.
func RunReceiver(streamCtx context.Context, receive func() error) (err error) {
	call, _ := streamCtx.Value(dedicatedCallKey{}).(*dedicatedCall)
	if call == nil || call.socket == nil {
		return receive()
	}
	call.receiverLock <- struct{}{}
	defer func() { <-call.receiverLock }()
	receiver, finished := &coroutineReader{wakeup: make(chan struct{}, 1)}, make(chan struct{})
	resume, stop := iter.Pull(func(yield func(struct{}) bool) {
		defer close(finished)
		receiver.yield = yield
		err = receive()
		receiver.yield = nil
	})
	defer stop()
	receiver.task = call.server.Workers.NewTask(func() { resume() })
	if !call.pollSocket(receiver) {
		return receive()
	}
	receiver.task.Schedule()
	receiver.task.Start()
	<-finished
	receiver.task.Stop()
	return err
}

// pollSocket reports false if the process is out of descriptors or epoll watches, or the stream has ended.
func (call *dedicatedCall) pollSocket(reader socketReader) bool {
	poller, err := call.server.getPoller()
	if err != nil {
		return false
	}
	// The lock waits for a write that uses the runtime's poller.
	call.frames.writeLock <- struct{}{}
	defer func() { <-call.frames.writeLock }()
	return call.socket.moveToPoller(poller, reader) == nil
}

// coroutineReader implements socketReader. Once its coroutine has ended, a goroutine can read the rest of the stream.
type coroutineReader struct {
	task *workpool.Task
	// yield is nil unless the coroutine is running. The holder of the call's receiverLock uses it.
	yield  func(struct{}) bool
	wakeup chan struct{}
}

func (reader *coroutineReader) suspend() {
	if reader.yield != nil {
		reader.yield(struct{}{})
	} else {
		<-reader.wakeup
	}
}

func (reader *coroutineReader) wake() {
	reader.task.Schedule()
	wait.Notify(reader.wakeup)
}
