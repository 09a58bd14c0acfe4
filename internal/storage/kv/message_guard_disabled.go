//go:build !race

package kv

// messageGuard does nothing without the race detector.
type messageGuard struct{}

func (*messageGuard) watch(Message)         {}
func (*messageGuard) check([]byte, Message) {}
