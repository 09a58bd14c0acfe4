//go:build race

package kv

import (
	"bytes"
	"fmt"
)

// messageGuard detects the modification of a message that a Cache shares. It is enabled with the race detector.
type messageGuard struct{ encoded []byte }

func (guard *messageGuard) watch(message Message) {
	if guard.encoded = nil; message != nil {
		guard.encoded = encodeMessage(nil, message)
	}
}

func (guard *messageGuard) check(key []byte, message Message) {
	if message != nil && !bytes.Equal(guard.encoded, encodeMessage(key, message)) {
		panic(fmt.Sprintf("kv: the shared message of key %x was modified after Load or Put, and is now %v", key, message))
	}
}
