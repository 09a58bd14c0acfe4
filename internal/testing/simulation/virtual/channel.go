package virtual

import (
	"iter"
	"slices"
	"unsafe"
)

// A channel stays a native one, which holds the buffer and is only used without blocking. Tasks wait in the scheduler's
// queue for its address, and retry after each change. A value on an unbuffered channel passes between two Cases.

// Case is one channel operation of a select statement.
type Case interface {
	getState() *caseState
	// try performs the operation if it would not block.
	try() bool
}

type caseState struct {
	// address is nil for a nil channel.
	address unsafe.Pointer
	// isCompleted is set if another task has performed the operation while this one was blocked.
	isCompleted bool
}

func (state *caseState) getState() *caseState { return state }

func getAddress[Channel any](channel Channel) unsafe.Pointer {
	return *(*unsafe.Pointer)(unsafe.Pointer(&channel))
}

// completeBlockedCase wakes the first task that is blocked in a Counterpart on address, and returns that case.
func completeBlockedCase[Counterpart Case](address unsafe.Pointer) (counterpart Counterpart, isFound bool) {
	for _, waiting := range scheduler.waiters[address] {
		if counterpart, isFound = waiting.operation.(Counterpart); isFound && waiting.task.isBlocked {
			counterpart.getState().isCompleted = true
			waiting.task.wake()
			return counterpart, true
		}
	}
	return counterpart, false
}

// ReceiveCase is a receive operation with its results.
type ReceiveCase[Element any] struct {
	caseState
	channel    <-chan Element
	Value      Element
	IsReceived bool
}

// NewReceive returns the case that receives from channel.
func NewReceive[Element any](channel <-chan Element) *ReceiveCase[Element] {
	return &ReceiveCase[Element]{caseState: caseState{address: getAddress(channel)}, channel: channel}
}

func (receive *ReceiveCase[Element]) try() bool {
	select {
	case receive.Value, receive.IsReceived = <-receive.channel:
		if receive.IsReceived && len(receive.channel) == cap(receive.channel)-1 {
			wakeAll(receive.address)
		}
		return true
	default:
	}
	if cap(receive.channel) == 0 && mayHaveSenders(receive.address) {
		if send, isFound := completeBlockedCase[*sendCase[Element]](receive.address); isFound {
			receive.Value, receive.IsReceived = send.value, true
		}
	}
	return receive.IsReceived
}

// sentChannels holds the unbuffered channels that have had a sender. Most others, like those of contexts, are only closed.
var sentChannels = map[unsafe.Pointer]bool{}

func mayHaveSenders(address unsafe.Pointer) bool { return sentChannels[address] }

type sendCase[Element any] struct {
	caseState
	channel chan<- Element
	value   Element
}

func (send *sendCase[Element]) try() bool {
	select {
	case send.channel <- send.value:
		wakeAll(send.address)
		return true
	default:
	}
	if cap(send.channel) > 0 {
		return false
	}
	sentChannels[send.address] = true
	receive, isFound := completeBlockedCase[*ReceiveCase[Element]](send.address)
	if isFound {
		receive.Value, receive.IsReceived = send.value, true
	}
	return isFound
}

// Sender fixes the element type before the value is given, so that the value converts as in a send statement.
type Sender[Element any] struct{ channel chan<- Element }

// To returns the Sender of channel.
func To[Element any](channel chan<- Element) Sender[Element] { return Sender[Element]{channel} }

// NewSend returns the case that sends value.
func (sender Sender[Element]) NewSend(value Element) Case {
	return &sendCase[Element]{caseState: caseState{address: getAddress(sender.channel)}, channel: sender.channel, value: value}
}

// Send replaces the send statement.
func (sender Sender[Element]) Send(value Element) { Select(true, sender.NewSend(value)) }

// Receive replaces the receive operator.
func Receive[Element any](channel <-chan Element) Element {
	value, _ := ReceiveOK(channel)
	return value
}

// ReceiveOK replaces the receive operator with two results.
func ReceiveOK[Element any](channel <-chan Element) (value Element, isReceived bool) {
	receive := NewReceive(channel)
	Select(true, receive)
	return receive.Value, receive.IsReceived
}

// RangeChannel replaces a channel in a range clause.
func RangeChannel[Element any](channel <-chan Element) iter.Seq[Element] {
	return func(yield func(Element) bool) {
		for {
			if value, isReceived := ReceiveOK(channel); !isReceived || !yield(value) {
				return
			}
		}
	}
}

// Close replaces the built-in close.
func Close[Element any](channel chan<- Element) {
	close(channel)
	wakeAll(getAddress(channel))
}

// Select performs one of the cases that are ready, and returns its index. If none is, it returns -1 unless isBlocking.
func Select(isBlocking bool, cases ...Case) int {
	for {
		start := 0
		if len(cases) > 1 {
			start = random.IntN(len(cases))
		}
		for offset := range cases {
			if index := (start + offset) % len(cases); cases[index].try() {
				return index
			}
		}
		if !isBlocking {
			return -1
		}
		waitOnCases(cases)
		if index := slices.IndexFunc(cases, func(operation Case) bool { return operation.getState().isCompleted }); index >= 0 {
			return index
		}
	}
}

func waitOnCases(cases []Case) {
	for _, operation := range cases {
		if address := operation.getState().address; address != nil {
			addWaiter(address, operation)
		}
	}
	block()
	for _, operation := range cases {
		removeWaiter(operation.getState().address)
	}
}
