package kv

import (
	"bytes"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// Keyspace is the part of a Pebble database whose keys start with Prefix.
type Keyspace struct {
	// Prefix must not end with 0xff.
	Prefix []byte
	// OnFailure, if not nil, is called with a storage error before it panics.
	OnFailure func(error)
}

// NewReader returns a Reader of the live contents of database.
func (keyspace Keyspace) NewReader(database *pebble.DB) Reader {
	return &pebbleReader{keyspace: keyspace, source: database}
}

// NewWriter returns a Writer on batch, which must be indexed.
func (keyspace Keyspace) NewWriter(batch *pebble.Batch) Writer {
	return &pebbleWriter{pebbleReader: pebbleReader{keyspace: keyspace, source: batch}, batch: batch}
}

// Check panics with an error that wraps ErrStorage and err, unless err is nil.
func (keyspace Keyspace) Check(err error) {
	if err == nil {
		return
	}
	err = fmt.Errorf("%w: %w", ErrStorage, err)
	if keyspace.OnFailure != nil {
		keyspace.OnFailure(err)
	}
	panic(err)
}

func (keyspace Keyspace) encodeKey(key []byte) []byte {
	encoded := make([]byte, 0, len(keyspace.Prefix)+len(key))
	return append(append(encoded, keyspace.Prefix...), key...)
}

// scan visits [start, end) on the iterator that openIterator returns for those bounds.
func (keyspace Keyspace) scan(
	openIterator func(*pebble.IterOptions) (*pebble.Iterator, error),
	start, end []byte, visit func(key, value []byte) bool,
) {
	bounds := &pebble.IterOptions{LowerBound: keyspace.encodeKey(start), UpperBound: keyspace.encodeKey(end)}
	if end == nil {
		bounds.UpperBound[len(keyspace.Prefix)-1]++
	} else if bytes.Compare(start, end) >= 0 {
		return
	}
	iterator, err := openIterator(bounds)
	keyspace.Check(err)
	defer func() { keyspace.Check(iterator.Close()) }()
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		value, err := iterator.ValueAndErr()
		keyspace.Check(err)
		if !visit(iterator.Key()[len(keyspace.Prefix):], value) {
			return
		}
	}
}

type pebbleReader struct {
	keyspace Keyspace
	source   pebble.Reader
}

func (reader *pebbleReader) Get(key []byte) ([]byte, bool) {
	value, closer, err := reader.source.Get(reader.keyspace.encodeKey(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false
	}
	reader.keyspace.Check(err)
	value = append([]byte{}, value...)
	reader.keyspace.Check(closer.Close())
	return value, true
}

func (reader *pebbleReader) Scan(start, end []byte, visit func(key, value []byte) bool) {
	reader.keyspace.scan(reader.source.NewIter, start, end, visit)
}

type pebbleWriter struct {
	pebbleReader
	batch     *pebble.Batch
	keyBuffer []byte
}

func (writer *pebbleWriter) Set(key, value []byte) {
	writer.keyBuffer = append(append(writer.keyBuffer[:0], writer.keyspace.Prefix...), key...)
	writer.keyspace.Check(writer.batch.Set(writer.keyBuffer, value, nil))
}

func (writer *pebbleWriter) Delete(key []byte) {
	writer.keyBuffer = append(append(writer.keyBuffer[:0], writer.keyspace.Prefix...), key...)
	writer.keyspace.Check(writer.batch.Delete(writer.keyBuffer, nil))
}

// View is a Reader of a keyspace at one point in time.
//
// It holds an iterator and not a pebble.Snapshot, because an excise removes
// keys from open snapshots, while an iterator pins the files that it reads.
type View struct {
	keyspace Keyspace
	mu       sync.Mutex
	root     *pebble.Iterator
}

// NewView returns a view of the current contents of database. The caller must close it.
func (keyspace Keyspace) NewView(database *pebble.DB) *View {
	root, err := database.NewIter(nil)
	keyspace.Check(err)
	return &View{keyspace: keyspace, root: root}
}

func (view *View) cloneIterator(bounds *pebble.IterOptions) (*pebble.Iterator, error) {
	view.mu.Lock()
	defer view.mu.Unlock()
	return view.root.Clone(pebble.CloneOptions{IterOptions: bounds})
}

// Get implements Reader.
func (view *View) Get(key []byte) (value []byte, isFound bool) {
	view.Scan(key, append(bytes.Clone(key), 0), func(_, storedValue []byte) bool {
		value, isFound = append([]byte{}, storedValue...), true
		return false
	})
	return value, isFound
}

// Scan implements Reader.
func (view *View) Scan(start, end []byte, visit func(key, value []byte) bool) {
	view.keyspace.scan(view.cloneIterator, start, end, visit)
}

// Close releases the files that the view pins.
func (view *View) Close() { view.keyspace.Check(view.root.Close()) }

// Narrow restricts the view to the keys that start with tag, and strips it.
// It must not run concurrently with a read.
func (view *View) Narrow(tag byte) {
	view.keyspace.Prefix = view.keyspace.encodeKey([]byte{tag})
}
