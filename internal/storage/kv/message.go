package kv

import (
	"bytes"
	"fmt"
)

// Message is a protocol buffer that is stored as a value.
type Message interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT(data []byte) error
	SizeVT() int
}

// A key that is passed to a method of an interface escapes to the heap. The functions of this
// file call a Cache directly and give any other store a copy, so their keys can be on the stack.

// Get is store.Get.
func Get(store Reader, key []byte) (value []byte, isFound bool) {
	if cache, isCache := store.(*Cache); isCache {
		return cache.Get(key)
	}
	return store.Get(bytes.Clone(key))
}

// Set is store.Set, except that store may keep value, which must not be modified afterwards.
func Set(store Writer, key, value []byte) {
	if value == nil {
		value = []byte{}
	}
	if cache, isCache := store.(*Cache); isCache {
		cache.write(key, content{value: value})
	} else {
		store.Set(bytes.Clone(key), value)
	}
}

// Delete is store.Delete.
func Delete(store Writer, key []byte) {
	if cache, isCache := store.(*Cache); isCache {
		cache.Delete(key)
	} else {
		store.Delete(bytes.Clone(key))
	}
}

// Decode merges value, which is stored under key, into message.
func Decode(key, value []byte, message Message) {
	if err := message.UnmarshalVT(value); err != nil {
		panic(fmt.Errorf("%w: decode the value of key %x: %w", ErrStorage, string(key), err))
	}
}

// encodeMessage never returns nil.
func encodeMessage(key []byte, message Message) []byte {
	value, err := message.MarshalVT()
	if err != nil {
		panic(fmt.Errorf("%w: encode the value of key %x: %w", ErrStorage, string(key), err))
	}
	if value == nil {
		return []byte{}
	}
	return value
}

// GetMessage replaces the fields of message that the value of key sets, and reports whether key exists.
func GetMessage(store Reader, key []byte, message Message) bool {
	value, isFound := Get(store, key)
	Decode(key, value, message)
	return isFound
}

// SetMessage stores the encoding of message under key. It suits a value that is written once and rarely read.
func SetMessage(store Writer, key []byte, message Message) {
	Set(store, key, encodeMessage(key, message))
}

// Load returns the message of key, or nil if key is absent. Other callers may share it, so no part of it may be modified.
// Each key must always be loaded and put as the same type.
func Load[Value any, Pointer interface {
	*Value
	Message
}](store Reader, key []byte) *Value {
	cache, isCache := store.(*Cache)
	if !isCache {
		if message := new(Value); GetMessage(store, key, Pointer(message)) {
			return message
		}
		return nil
	}
	current := cache.loadRecord(key)
	switch {
	case current == nil:
		return nil
	case current.message != nil:
		current.guard.check(current.key, current.message)
		return current.message.(Pointer)
	}
	message := Pointer(new(Value))
	Decode(key, current.value, message)
	cache.keepDecoded(current, message)
	return message
}

// Put stores message under key. A Cache keeps it, and encodes it only if it is still current at the next flush, so no
// part of it may be modified afterwards. It suits a value that is soon read, replaced or deleted.
func Put(store Writer, key []byte, message Message) {
	if cache, isCache := store.(*Cache); isCache {
		cache.write(key, content{message: message})
	} else {
		SetMessage(store, key, message)
	}
}
