// Package stack makes short-lived goroutines with deep calls cheaper.
package stack

// frameSize makes the runtime choose a stack of 16 KiB, which holds a call down to a TLS write.
const frameSize = 10 << 10

// Reserve grows the stack of a goroutine that has just started. The runtime would otherwise double
// it up to three times, and each time decode and adjust every frame of a deep call. See journal/mount-cpu.md.
func Reserve() { useFrame(0) }

// useFrame has a large frame, which it touches only for a size above 0.
//
//go:noinline
func useFrame(size int) {
	if size > 0 {
		var frame [frameSize]byte
		keepBytes(frame[:size])
	}
}

//go:noinline
func keepBytes([]byte) {}
