package content

import (
	"fmt"
	"hash/maphash"
	"iter"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// thread is one actor of a model. It runs without interruption from one step to the next.
type thread struct {
	name  string
	yield func(isReady func() bool) bool
	// history holds its steps and what it has observed. Together they must determine its local state.
	history []string
}

// stopSignal unwinds a thread that is not run to its end.
type stopSignal struct{}

// waitUntil lets other threads run. The step called name then begins, at a time when isReady holds.
func (thread *thread) waitUntil(name string, isReady func() bool) {
	thread.history = append(thread.history, name)
	if !thread.yield(isReady) {
		panic(stopSignal{})
	}
}

func (thread *thread) beginStep(name string) { thread.waitUntil(name, func() bool { return true }) }

// waitUntilClosed accepts nil.
func (thread *thread) waitUntilClosed(name string, channel <-chan struct{}) {
	if channel != nil {
		thread.waitUntil(name, func() bool { return isClosed(channel) })
	}
}

func (thread *thread) waitUntilAdmitted(name string, tryEvent func() Retry) {
	thread.beginStep(name)
	for retry := tryEvent(); retry != nil; retry = tryEvent() {
		thread.waitUntilClosed(name+" again", retry)
	}
}

// observe adds value to the history of thread, and returns it.
func observe[Value any](thread *thread, value Value) Value {
	thread.history = append(thread.history, fmt.Sprint(value))
	return value
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

type actor struct {
	name string
	run  func(*thread)
}

// model is one run's state, with its actors.
type model struct {
	*world
	actors []actor
	// check follows each step, and fails if the invariant is broken. isFinal is set when every actor has returned.
	check func(isFinal bool) error
}

// execution is a model whose actors are suspended between steps.
type execution struct {
	model
	threads []*thread
	resumes []func() (func() bool, bool)
	stops   []func()
	// conditions has nil for an actor that has returned.
	conditions []func() bool
	trace      []string
}

func startExecution(started model) *execution {
	run := &execution{model: started}
	for _, actor := range started.actors {
		thread := &thread{name: actor.name}
		resume, stop := iter.Pull(func(yield func(func() bool) bool) {
			defer func() {
				if cause := recover(); cause != nil && cause != (stopSignal{}) {
					panic(cause)
				}
			}()
			thread.yield = yield
			actor.run(thread)
		})
		condition, _ := resume()
		run.threads, run.resumes, run.stops = append(run.threads, thread), append(run.resumes, resume), append(run.stops, stop)
		run.conditions = append(run.conditions, condition)
	}
	return run
}

func (run *execution) runStep(index int) {
	thread := run.threads[index]
	run.trace = append(run.trace, thread.name+": "+thread.history[len(thread.history)-1])
	run.conditions[index], _ = run.resumes[index]()
}

func (run *execution) stop() {
	for _, stop := range run.stops {
		stop()
	}
}

func (run *execution) listReadyThreads() (indexes []int) {
	for index, isReady := range run.conditions {
		if isReady != nil && isReady() {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (run *execution) hashState(seed maphash.Seed) uint64 {
	state := fmt.Sprint(run.describe(), run.listReadyThreads())
	for index, thread := range run.threads {
		state += fmt.Sprint(thread.history, run.conditions[index] == nil)
	}
	return maphash.String(seed, state)
}

// explore runs every order of the steps of a model, and skips the states that it has seen. It returns the first violation or deadlock.
func explore(newModel func() model) (stateCount int, _ error) {
	seed, isVisited := maphash.MakeSeed(), make(map[uint64]bool)
	for schedules := [][]int{nil}; len(schedules) > 0; {
		schedule := schedules[len(schedules)-1]
		schedules = schedules[:len(schedules)-1]
		run := startExecution(newModel())
		for _, index := range schedule {
			run.runStep(index)
		}
		var err error
		for hash := run.hashState(seed); !isVisited[hash]; hash = run.hashState(seed) {
			isVisited[hash] = true
			ready := run.listReadyThreads()
			isFinal := !slices.ContainsFunc(run.conditions, func(condition func() bool) bool { return condition != nil })
			if err = run.check(isFinal); err == nil && len(ready) == 0 && !isFinal {
				err = errDeadlock
			}
			if err != nil || isFinal {
				break
			}
			for _, index := range ready[1:] {
				schedules = append(schedules, append(slices.Clone(schedule), index))
			}
			schedule = append(schedule, ready[0])
			run.runStep(ready[0])
		}
		if run.stop(); err != nil {
			return len(isVisited), fmt.Errorf("%w after:\n%s", err, strings.Join(run.trace, "\n"))
		}
	}
	return len(isVisited), nil
}

// checkModel requires that every order passes, and that one fails with expected if any of omissions is made.
func checkModel(t *testing.T, newModel func(omission) model, expected error, omissions ...omission) {
	t.Parallel()
	stateCount, err := explore(func() model { return newModel("") })
	require.NoError(t, err)
	t.Logf("%d states", stateCount)
	for _, omitted := range omissions {
		_, err := explore(func() model { return newModel(omitted) })
		require.ErrorIs(t, err, expected, "without %s", omitted)
	}
}
