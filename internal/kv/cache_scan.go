package kv

import (
	"bytes"

	"github.com/tidwall/btree"
)

// cursor visits the pinned records of a range, as they were when it was opened.
type cursor struct {
	iterator btree.MapIter[string, *record]
	end      []byte
	current  pair
	isValid  bool
	// isDetached means that a write has invalidated iterator, and that remaining holds the pairs after current.
	isDetached bool
	remaining  []pair
}

func (scan *cursor) load(isPositioned bool) {
	if scan.isValid = isPositioned && (scan.end == nil || scan.iterator.Key() < string(scan.end)); scan.isValid {
		scan.current = pair{scan.iterator.Key(), scan.iterator.Value().value}
	}
}

func (scan *cursor) advance() {
	if !scan.isDetached {
		scan.load(scan.iterator.Next())
	} else if scan.isValid = len(scan.remaining) > 0; scan.isValid {
		scan.current, scan.remaining = scan.remaining[0], scan.remaining[1:]
	}
}

func (cache *Cache) detachCursors() {
	for _, scan := range cache.cursors {
		if scan.isDetached || !scan.isValid {
			continue
		}
		current := scan.current
		for scan.advance(); scan.isValid; scan.advance() {
			scan.remaining = append(scan.remaining, scan.current)
		}
		scan.current, scan.isValid, scan.isDetached = current, true, true
	}
}

// Scan implements Reader. visit may call Get, Set and Delete.
func (cache *Cache) Scan(start, end []byte, visit func(key, value []byte) bool) {
	scan := &cursor{iterator: cache.pinned.Iter(), end: end}
	scan.load(scan.iterator.Seek(string(start)))
	cache.cursors = append(cache.cursors, scan)
	defer func() { cache.cursors = cache.cursors[:len(cache.cursors)-1] }()

	var keyBuffer []byte
	visitPinned := func() bool {
		pinned := scan.current
		scan.advance()
		keyBuffer = append(keyBuffer[:0], pinned.key...)
		return pinned.value == nil || visit(keyBuffer, pinned.value)
	}
	isContinuing := true
	if resident := cache.findLoadedRange(start); resident == nil || end == nil || bytes.Compare(end, resident.end) > 0 {
		cache.base.Scan(start, end, func(key, value []byte) bool {
			for isContinuing && scan.isValid && scan.current.key < string(key) {
				isContinuing = visitPinned()
			}
			if isContinuing && scan.isValid && scan.current.key == string(key) {
				isContinuing = visitPinned()
			} else if isContinuing {
				isContinuing = visit(key, value)
			}
			return isContinuing
		})
	}
	for isContinuing && scan.isValid {
		isContinuing = visitPinned()
	}
}
