package kv

import (
	"bytes"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"
)

const (
	// maxFetchKeyCount keeps the records of one fetch from evicting each other.
	maxFetchKeyCount = 256
	// maxFetchConcurrency is the number of reads that one fetch has in progress.
	maxFetchConcurrency = 16
)

// Fetch reads keys from the base of a Cache while the cache stays in use. It changes the speed of later reads and never their results.
type Fetch struct {
	cache      *Cache
	flushCount uint64
	reads      []fetchedKey
}

type fetchedKey struct {
	// value is nil if key is absent.
	key, value []byte
	isRead     bool
}

// StartFetch returns the point reads of the base that probe would cause, or nil if there are none.
// probe finds those keys absent, so it must neither write nor keep its results.
func (cache *Cache) StartFetch(probe func()) *Fetch {
	fetch := &Fetch{cache: cache, flushCount: cache.flushCount}
	cache.probe = fetch
	defer func() { cache.probe = nil }()
	if probe(); len(fetch.reads) == 0 {
		return nil
	}
	return fetch
}

func (fetch *Fetch) addKey(key []byte) {
	if len(fetch.reads) < maxFetchKeyCount && !slices.ContainsFunc(fetch.reads, func(other fetchedKey) bool { return bytes.Equal(other.key, key) }) {
		fetch.reads = append(fetch.reads, fetchedKey{key: bytes.Clone(key)})
	}
}

// ReadBase may run on any goroutine. The base must allow concurrent reads.
func (fetch *Fetch) ReadBase() {
	var readers errgroup.Group
	readers.SetLimit(maxFetchConcurrency - 1)
	for index := 1; index < len(fetch.reads); index++ {
		readers.Go(func() error {
			fetch.reads[index].readFrom(fetch.cache.base)
			return nil
		})
	}
	fetch.reads[0].readFrom(fetch.cache.base)
	_ = readers.Wait() // No function returns an error.
}

// readFrom leaves a storage failure to the read that needs the key, whose caller knows how to handle it.
func (fetched *fetchedKey) readFrom(base Reader) {
	defer func() {
		if failure := recover(); failure != nil {
			if err, _ := failure.(error); !errors.Is(err, ErrStorage) {
				panic(failure)
			}
		}
	}()
	fetched.value, _ = base.Get(fetched.key)
	fetched.isRead = true
}

// Finish gives the cache what ReadBase has read. Like the methods of the cache, it must not run concurrently with them.
//
// A key that has been written since StartFetch keeps its record until a flush finishes. So without one, a key that has no record is unchanged.
func (fetch *Fetch) Finish() {
	cache := fetch.cache
	if cache.flushCount != fetch.flushCount {
		return
	}
	for _, fetched := range fetch.reads {
		if hash := hashKey(fetched.key); fetched.isRead && cache.findRecord(fetched.key, hash) == nil && cache.findLoadedRange(fetched.key) == nil {
			cache.addStoredRecord(fetched.key, hash, fetched.value)
		}
	}
}
