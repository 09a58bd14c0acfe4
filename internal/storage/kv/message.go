package kv

import "fmt"

// Message is a protocol buffer that is stored as a value.
type Message interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT(data []byte) error
}

// Decode merges value, which is stored under key, into message.
func Decode(key, value []byte, message Message) {
	if err := message.UnmarshalVT(value); err != nil {
		panic(fmt.Errorf("%w: decode the value of key %x: %w", ErrStorage, key, err))
	}
}

// GetMessage replaces the fields of message that the value of key sets, and reports whether key exists.
func GetMessage(store Reader, key []byte, message Message) bool {
	value, isFound := store.Get(key)
	Decode(key, value, message)
	return isFound
}

// SetMessage stores message under key.
func SetMessage(store Writer, key []byte, message Message) {
	value, err := message.MarshalVT()
	if err != nil {
		panic(fmt.Errorf("%w: encode the value of key %x: %w", ErrStorage, key, err))
	}
	if cache, isCache := store.(*Cache); isCache && value != nil {
		cache.write(key, value) // Nothing else refers to value, so it needs no copy.
	} else {
		store.Set(key, value)
	}
}
