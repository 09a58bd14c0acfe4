package kv

import (
	"bytes"
	"slices"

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
		scan.current = scan.iterator.Value().getPair()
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

// getTable returns the first byte of key, or 0.
func getTable(key []byte) int {
	if len(key) == 0 {
		return 0
	}
	return int(key[0])
}

// orderRecords makes Cache.ordered contain every pinned record of [start, end).
func (cache *Cache) orderRecords(start, end []byte) {
	lastTable := len(cache.unordered) - 1
	if end != nil {
		lastTable = getTable(end)
	}
	for table := getTable(start); table <= lastTable; table++ {
		for _, current := range cache.unordered[table] {
			if current.isOrdered, current.isUnordered = current.isPinned, false; current.isPinned {
				cache.detachCursors()
				cache.ordered.Set(string(current.key), current)
			}
		}
		cache.unordered[table] = nil
	}
}

// pruneUnordered removes the records that are no longer pinned.
func (cache *Cache) pruneUnordered() {
	for table, records := range cache.unordered {
		cache.unordered[table] = slices.DeleteFunc(records, func(current *record) bool {
			current.isUnordered = current.isPinned
			return !current.isPinned
		})
	}
}

// Scan implements Reader. visit may call Get, Set and Delete.
func (cache *Cache) Scan(start, end []byte, visit func(key, value []byte) bool) {
	cache.orderRecords(start, end)
	scan := &cursor{iterator: cache.ordered.Iter(), end: end}
	scan.load(scan.iterator.Seek(string(start)))
	cache.cursors = append(cache.cursors, scan)
	defer func() { cache.cursors = cache.cursors[:len(cache.cursors)-1] }()

	visitPinned := func() bool {
		pinned := scan.current
		scan.advance()
		return !pinned.isPresent() || visit(slices.Clip(pinned.key), pinned.encode(pinned.key))
	}
	isContinuing := true
	if resident := cache.findLoadedRange(start); resident == nil || end == nil || bytes.Compare(end, resident.end) > 0 {
		cache.base.Scan(start, end, func(key, value []byte) bool {
			for isContinuing && scan.isValid && bytes.Compare(scan.current.key, key) < 0 {
				isContinuing = visitPinned()
			}
			if isContinuing && scan.isValid && bytes.Equal(scan.current.key, key) {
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
