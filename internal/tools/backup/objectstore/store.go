// Package objectstore keeps named byte strings in a directory or an S3 bucket.
package objectstore

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"
)

// MaxObjectSize bounds what [Store.Read] loads, in bytes.
const MaxObjectSize = 64 << 20

var (
	// ErrNotFound means that the store is reachable, and has no object of that name.
	ErrNotFound = errors.New("the object does not exist")
	// ErrConflict means that the object does not have the version that [Store.Replace] requires.
	ErrConflict = errors.New("the object has changed")
)

// Object is an item of a listing.
type Object struct {
	Name string
	Size int64
}

// Store is safe for concurrent use. Names are relative paths. Each write is atomic, and durable when it returns.
// A refused access matches [fs.ErrPermission].
type Store interface {
	// Read returns an object and its version.
	Read(ctx context.Context, name string) (data []byte, version string, err error)
	// ReadRange returns fewer than size bytes only if the object ends before.
	ReadRange(ctx context.Context, name string, offset, size int64) ([]byte, error)
	Write(ctx context.Context, name string, data []byte) error
	// Replace is Write if the object has version, or is absent and version is empty. It may return ErrConflict after it has taken effect.
	Replace(ctx context.Context, name string, data []byte, version string) error
	// List yields the objects below directory, or all if that is empty, in any order.
	// The name of an interrupted write contains PartialInfix.
	List(ctx context.Context, directory string) iter.Seq2[Object, error]
	// Delete accepts an absent object.
	Delete(ctx context.Context, name string) error
}

// VersionedStore is a Store whose deletions may free nothing.
type VersionedStore interface {
	// IsVersioned reports whether the store keeps the versions of name, an object that was just written.
	IsVersioned(ctx context.Context, name string) (bool, error)
}

// SparseStore is a Store that can free a part of an object without taking space.
type SparseStore interface {
	// DiscardRanges may replace by zeros the ranges that selectRanges returns. It changes only the version
	// of the object whose first bytes it has read into header, even if that is replaced meanwhile.
	DiscardRanges(name string, header []byte, selectRanges func() []Range) error
}

// Range is a part of an object, in bytes.
type Range struct{ Offset, Size int64 }

// Open returns the store at location, which is a directory or s3://BUCKET[/PREFIX]. It accesses nothing.
func Open(location string, options S3Options) (Store, error) {
	switch scheme, rest, hasScheme := strings.Cut(location, "://"); {
	case hasScheme && strings.EqualFold(scheme, "s3"):
		return openS3(rest, options)
	case hasScheme || location == "" || strings.HasPrefix(location, "s3:"):
		return nil, fmt.Errorf("the location is %q: expected a directory or s3://BUCKET[/PREFIX]", location)
	}
	return directoryStore(location), nil
}

func checkObjectSize(name string, size int) error {
	if size > MaxObjectSize {
		return fmt.Errorf("object %q exceeds the limit of %d bytes", name, MaxObjectSize)
	}
	return nil
}
