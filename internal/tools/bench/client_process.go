package bench

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"time"
)

// exitTimeout is the time after the end of the run at which a client process counts as hung.
const exitTimeout = drainTimeout + time.Minute

// clientProcess is the coordinator's end of a process that runs RunClientProcess.
type clientProcess struct {
	name    string
	command *exec.Cmd
	input   io.Closer
	encoder *gob.Encoder
	decoder *gob.Decoder
	// killed ends when kill is called. Its cause is context.Canceled unless the kill was a failure.
	killed context.Context
	kill   context.CancelCauseFunc
}

// startClientProcess returns when the process has connected its clients. The process is killed when ctx ends.
func startClientProcess(ctx context.Context, command []string, assigned assignment) (*clientProcess, error) {
	process := &clientProcess{name: assigned.Name}
	process.killed, process.kill = context.WithCancelCause(ctx)
	process.command = exec.CommandContext(process.killed, command[0], command[1:]...)
	process.command.Stderr, process.command.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Setpgid: true}
	input, inputErr := process.command.StdinPipe()
	output, outputErr := process.command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	if err := process.command.Start(); err != nil {
		return nil, err
	}
	process.input, process.encoder, process.decoder = input, gob.NewEncoder(input), gob.NewDecoder(output)
	if err := errors.Join(process.encoder.Encode(assigned), process.decoder.Decode(&batch{})); err != nil {
		process.stop()
		return nil, fmt.Errorf("client process %s did not connect: %w", assigned.Name, errors.Join(process.command.Wait(), err))
	}
	return process, nil
}

// stop makes the process finish its requests and exit.
func (p *clientProcess) stop() { _ = p.input.Close() }

// startLoad precedes stop. If the process has died, readBatches reports that.
func (p *clientProcess) startLoad(period window) { _ = p.encoder.Encode(period) }

// readBatches returns when the process has exited. It sends the process what handle returns.
func (p *clientProcess) readBatches(period window, handle func(batch) announcement) error {
	watchdog := time.AfterFunc(time.Until(period.End)+exitTimeout, func() {
		p.kill(fmt.Errorf("client process %s had requests in progress %v after the end of the run", p.name, exitTimeout))
	})
	defer watchdog.Stop()
	for received := (batch{}); p.decoder.Decode(&received) == nil; received = (batch{}) {
		if reply := handle(received); len(reply.Images) > 0 {
			_ = p.encoder.Encode(reply) // This fails after stop, when the process draws no more images.
		}
	}
	err := p.command.Wait()
	if cause := context.Cause(p.killed); errors.Is(cause, context.Canceled) {
		return nil
	} else if cause != nil || err == nil {
		return cause
	}
	return fmt.Errorf("client process %s: %w", p.name, err)
}
