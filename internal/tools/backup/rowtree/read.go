// Package rowtree is an immutable B+ tree whose pages are blobs of a repository. An update yields a new root, which shares
// every unchanged page with the old one. A nil root is the empty tree.
package rowtree

import (
	"bytes"
	"context"
	"iter"
	"slices"
	"sort"

	"github.com/kivane/kivo/internal/pb/backuppb"
	"github.com/kivane/kivo/internal/tools/backup/repository"
)

// cacheSize bounds the cached pages, in encoded bytes. Decoded, they take up to three times as much.
const cacheSize = 32 << 20

// Reader reads any tree of one repository. It is safe for concurrent use, and its results must not be modified.
type Reader struct{ pages *repository.Cache[*Page] }

// Page is a decoded node.
type Page struct {
	Level uint32
	Rows  []*backuppb.Row
	// Children has one for each row, unless the page is a leaf.
	Children []*backuppb.BlobReference
}

// NewReader returns a reader with an empty cache.
func NewReader(source *repository.Repository) *Reader {
	return &Reader{repository.NewCache(source, cacheSize, decodePage)}
}

func decodePage(reference *backuppb.BlobReference, data []byte) (*Page, error) {
	var stored backuppb.Page
	if err := stored.UnmarshalVT(data); err != nil || len(stored.Rows) == 0 {
		return nil, repository.DescribeDamage(reference, "the page is malformed")
	}
	page := &Page{Level: stored.Level, Rows: stored.Rows}
	for index := 0; page.Level > 0 && index < len(page.Rows); index++ {
		child := &backuppb.BlobReference{}
		if err := child.UnmarshalVT(page.Rows[index].Value); err != nil {
			return nil, repository.DescribeDamage(reference, "the page has a malformed reference")
		}
		page.Children = append(page.Children, child)
	}
	return page, nil
}

// ReadPage returns one node of a tree.
func (reader *Reader) ReadPage(ctx context.Context, reference *backuppb.BlobReference) (*Page, error) {
	return reader.pages.Get(ctx, reference)
}

// findRow returns the index of the first row whose key is not below key.
func findRow(rows []*backuppb.Row, key []byte) int {
	return sort.Search(len(rows), func(index int) bool { return bytes.Compare(rows[index].Key, key) >= 0 })
}

// Scan yields the rows with keys in [start, end), in order. A nil end has no limit. In place of a page that it
// cannot read it yields an error, after which the scan may continue.
func (reader *Reader) Scan(ctx context.Context, root *backuppb.BlobReference, start, end []byte) iter.Seq2[*backuppb.Row, error] {
	return func(yield func(*backuppb.Row, error) bool) {
		if root != nil {
			reader.scanPage(ctx, root, start, end, yield)
		}
	}
}

func (reader *Reader) scanPage(ctx context.Context, reference *backuppb.BlobReference, start, end []byte, yield func(*backuppb.Row, error) bool) bool {
	page, err := reader.ReadPage(ctx, reference)
	if err != nil {
		return yield(nil, err)
	}
	index := findRow(page.Rows, start)
	if page.Level > 0 && index > 0 && (index == len(page.Rows) || !bytes.Equal(page.Rows[index].Key, start)) {
		index--
	}
	for ; index < len(page.Rows); index++ {
		row := page.Rows[index]
		if end != nil && bytes.Compare(row.Key, end) >= 0 ||
			page.Level == 0 && !yield(row, nil) || page.Level > 0 && !reader.scanPage(ctx, page.Children[index], start, end, yield) {
			return false
		}
	}
	return true
}

// Get returns the row with key, or nil.
func (reader *Reader) Get(ctx context.Context, root *backuppb.BlobReference, key []byte) (*backuppb.Row, error) {
	for row, err := range reader.Scan(ctx, root, key, append(slices.Clip(key), 0)) {
		return row, err
	}
	return nil, nil
}
