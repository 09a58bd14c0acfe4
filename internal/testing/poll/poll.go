// Package poll lets a test wait for a condition, in real or virtual time.
package poll

import (
	"testing"
	"time"
)

// Poller checks a condition every Interval, for at most Timeout.
type Poller struct{ Interval, Timeout time.Duration }

// Cluster suits a state that follows a failover or the end of a session.
var Cluster = Poller{Interval: 50 * time.Millisecond, Timeout: 2 * time.Minute}

// Until reports whether isMet became true before the timeout. It calls isMet on the caller's goroutine.
func (poller Poller) Until(isMet func() bool) bool {
	for deadline := time.Now().Add(poller.Timeout); !isMet(); time.Sleep(poller.Interval) {
		if !time.Now().Before(deadline) {
			return false
		}
	}
	return true
}

// WaitUntil is Until, but fails the test at the timeout. description completes "waiting until".
func (poller Poller) WaitUntil(t testing.TB, description string, isMet func() bool) {
	t.Helper()
	if !poller.Until(isMet) {
		t.Fatalf("timed out after %v waiting until %s", poller.Timeout, description)
	}
}
