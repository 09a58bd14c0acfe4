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
	// dropMarkCount is far above the records that a busy cache drops during one fetch.
	dropMarkCount = 8 << 10
)

// Fetch reads keys from the base of a Cache while the cache stays in use. It changes the speed of later reads and never their results.
type Fetch struct {
	cache *Cache
	// number is the cache's fetchCount with this fetch.
	number uint64
	reads  []fetchedKey
}

type fetchedKey struct {
	// value is nil if key is absent.
	key, value []byte
	isRead     bool
}

// StartFetch returns the point reads of the base that probe would cause, or nil if there are none.
// probe finds those keys absent, so it must neither write nor keep its results.
func (cache *Cache) StartFetch(probe func()) *Fetch {
	fetch := &Fetch{cache: cache}
	cache.probe = fetch
	defer func() { cache.probe = nil }()
	if probe(); len(fetch.reads) == 0 {
		return nil
	}
	if cache.dropMarks == nil {
		cache.dropMarks = new([dropMarkCount]uint64)
	}
	cache.fetchCount++
	fetch.number = cache.fetchCount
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
// Each write makes a record. So a key is unchanged since StartFetch if it has none, and none with its hash has been dropped.
func (fetch *Fetch) Finish() {
	cache := fetch.cache
	for _, fetched := range fetch.reads {
		hash := hashKey(fetched.key)
		isUnchanged := cache.dropMarks[hash%dropMarkCount] < fetch.number && cache.findRecord(fetched.key, hash) == nil
		if fetched.isRead && isUnchanged && cache.findLoadedRange(fetched.key) == nil {
			cache.addStoredRecord(fetched.key, hash, fetched.value)
		}
	}
}
