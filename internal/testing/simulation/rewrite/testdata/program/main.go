// Command program uses each construct that package rewrite replaces. It prints what Go
// specifies, and on its last line what the seed decides.
package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/kivane/kivo/internal/testing/simulation/virtual"
)

func main() {
	seed, _ := strconv.ParseUint(os.Args[1], 10, 64)
	err := virtual.Run(seed, time.Hour, func() {
		useChannels()
		useSelect()
		useContexts()
		useLocks()
		useClocks()
		printChoices()
	})
	if err != nil {
		fmt.Println(err)
	}
}

func sendValue[Value any](values chan<- Value, value Value) { values <- value }

func useChannels() {
	unbuffered, buffered, start := make(chan any), make(chan int, 1), time.Now()
	argument := 1
	go sendValue[any](unbuffered, argument)
	argument++
	fmt.Println("go evaluates its arguments at once:", <-unbuffered, argument)

	go func() {
		time.Sleep(time.Second)
		<-unbuffered
	}()
	unbuffered <- nil
	fmt.Println("a send waits for its receiver:", time.Since(start).Round(time.Second))

	go func(values ...int) {
		defer close(buffered)
		for _, value := range values {
			buffered <- value
		}
	}([]int{1, 2, 3}...)
	var received []int
	for value := range buffered {
		received = append(received, value)
	}
	value, isOpen := <-buffered
	fmt.Println("range ends at close:", received, value, isOpen)
}

func useSelect() {
	var never chan int
	values, ticker, tickCount := make(chan int), time.NewTicker(time.Second), 0
	defer ticker.Stop()
	go func() {
		select {
		case <-never:
		case values <- <-startCountdown():
		}
	}()
loop:
	for {
		select {
		case <-ticker.C:
			if tickCount++; tickCount > 0 {
				break
			}
			panic("break has not left the select")
		case value, isOpen := <-values:
			fmt.Println("select:", value, isOpen, tickCount)
			break loop
		}
	}
	select {
	case never <- 1:
	default:
		fmt.Println("a nil channel is never ready")
	}
}

func startCountdown() <-chan int {
	done := make(chan int, 1)
	time.AfterFunc(2500*time.Millisecond, func() { done <- 7 })
	return done
}

func useContexts() {
	parent, cancelParent := context.WithTimeout(context.Background(), time.Second)
	defer cancelParent()
	child, cancelChild := context.WithCancel(context.WithValue(parent, "key", "value"))
	defer cancelChild()
	detached, cancelDetached := context.WithCancelCause(context.WithoutCancel(child))
	stop := context.AfterFunc(child, func() { panic("a stopped function has run") })
	context.AfterFunc(child, func() { cancelDetached(errors.New("cause")) })
	fmt.Println("stop:", stop(), stop())
	<-detached.Done()
	fmt.Println("contexts:", child.Err(), detached.Err(), context.Cause(detached), detached.Value("key"))
}

func useLocks() {
	var mu sync.RWMutex
	var tasks sync.WaitGroup
	count, initialize := 0, sync.OnceFunc(func() { time.Sleep(time.Second) })
	changed := sync.NewCond(&mu)
	for index := range 5 {
		tasks.Go(func() {
			initialize()
			mu.Lock()
			defer mu.Unlock()
			for count != index {
				changed.Wait()
			}
			time.Sleep(time.Second)
			count = index + 1
			changed.Broadcast()
		})
	}
	start := time.Now()
	tasks.Wait()
	fmt.Println("locks:", count, time.Since(start).Round(time.Second))
}

func useClocks() {
	slow, done, start := virtual.NewProcess("slow", time.Minute, 0.5), make(chan time.Duration), time.Now()
	slow.Go(func() {
		ownStart := time.Now()
		time.Sleep(time.Second)
		done <- time.Since(ownStart)
		time.Sleep(time.Second)
		done <- time.Since(ownStart)
	})
	fmt.Println("a slow clock:", (<-done).Round(time.Second), time.Since(start).Round(time.Second))
	slow.Pause()
	time.AfterFunc(10*time.Second, slow.Resume)
	fmt.Println("a paused process:", (<-done).Round(time.Second))

	timer := time.NewTimer(time.Second)
	time.Sleep(2 * time.Second)
	fmt.Println("Stop discards an unreceived value:", timer.Stop(), len(timer.C))
}

func printChoices() {
	var tasks sync.WaitGroup
	var taskOrder, pointerOrder []int
	pointers, names := map[*int]bool{}, map[string]bool{}
	for index := range 8 {
		tasks.Go(func() { taskOrder = append(taskOrder, index) })
		pointers[&index], names[strconv.Itoa(index)] = true, true
	}
	tasks.Wait()
	for pointer := range pointers {
		pointerOrder = append(pointerOrder, *pointer)
	}
	fmt.Printf("%v;%v;%v;%v\n", taskOrder, pointerOrder, slices.Collect(maps.Keys(names)), rand.Uint64())
}
