// Package storetest has object stores for tests.
package storetest

import (
	"context"
	"crypto/sha256"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/kivane/kivo/internal/tools/backup/objectstore"
)

// Memory is an objectstore.Store without a disk.
type Memory struct {
	*objects
	// BeforeCall, if not nil, precedes each call. Its error fails the call.
	BeforeCall func(isWrite bool, name string) error
}

type objects struct {
	mu     sync.Mutex
	byName map[string][]byte
}

// NewMemory returns an empty store.
func NewMemory() *Memory { return &Memory{objects: &objects{byName: map[string][]byte{}}} }

// GetObjects returns the content of the store, whose values must not be modified.
func (store *Memory) GetObjects() map[string][]byte {
	store.mu.Lock()
	defer store.mu.Unlock()
	return maps.Clone(store.byName)
}

// Clone returns an independent store with the same objects.
func (store *Memory) Clone() *Memory { return &Memory{objects: &objects{byName: store.GetObjects()}} }

// WithHook returns a view of the same objects that has beforeCall.
func (store *Memory) WithHook(beforeCall func(isWrite bool, name string) error) *Memory {
	return &Memory{store.objects, beforeCall}
}

func (store *Memory) runCall(isWrite bool, name string, call func() error) error {
	if store.BeforeCall != nil {
		if err := store.BeforeCall(isWrite, name); err != nil {
			return err
		}
	}
	store.mu.Lock()
	defer store.mu.Unlock()
	return call()
}

func (store *Memory) getVersionLocked(name string) string {
	if data, isFound := store.byName[name]; isFound {
		return fmt.Sprintf("%x", sha256.Sum256(data))
	}
	return ""
}

func (store *Memory) Read(_ context.Context, name string) (data []byte, version string, _ error) {
	err := store.runCall(false, name, func() error {
		if data, version = slices.Clone(store.byName[name]), store.getVersionLocked(name); version == "" {
			return objectstore.ErrNotFound
		}
		return nil
	})
	return data, version, err
}

func (store *Memory) ReadRange(_ context.Context, name string, offset, size int64) (data []byte, _ error) {
	err := store.runCall(false, name, func() error {
		stored, isFound := store.byName[name]
		if data = slices.Clone(stored[min(int(offset), len(stored)):min(int(offset+size), len(stored))]); !isFound {
			return objectstore.ErrNotFound
		}
		return nil
	})
	return data, err
}

func (store *Memory) Write(_ context.Context, name string, data []byte) error {
	return store.runCall(true, name, func() error {
		store.byName[name] = slices.Clone(data)
		return nil
	})
}

func (store *Memory) Replace(_ context.Context, name string, data []byte, version string) error {
	return store.runCall(true, name, func() error {
		if store.getVersionLocked(name) != version {
			return objectstore.ErrConflict
		}
		store.byName[name] = slices.Clone(data)
		return nil
	})
}

func (store *Memory) List(_ context.Context, directory string) iter.Seq2[objectstore.Object, error] {
	return func(yield func(objectstore.Object, error) bool) {
		if err := store.runCall(false, directory, func() error { return nil }); err != nil {
			yield(objectstore.Object{}, err)
			return
		}
		for name, data := range store.GetObjects() {
			if (directory == "" || strings.HasPrefix(name, directory+"/")) && !yield(objectstore.Object{Name: name, Size: int64(len(data))}, nil) {
				return
			}
		}
	}
}

func (store *Memory) Delete(_ context.Context, name string) error {
	return store.runCall(true, name, func() error {
		delete(store.byName, name)
		return nil
	})
}
