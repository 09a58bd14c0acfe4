package rowtree

import (
	"bytes"
	"context"
	"slices"

	"github.com/kivane/kivo/internal/pb/backuppb"
	"github.com/kivane/kivo/internal/tools/backup/repository"
	"github.com/kivane/kivo/internal/tools/backup/workers"
)

const (
	// targetPageSize is the size above which a page is split, in bytes.
	targetPageSize = 32 << 10
	// maxConcurrentPageCount bounds the pages that one update reads or writes at a time.
	maxConcurrentPageCount = 64
)

type updater struct {
	*Reader
	writer  *repository.PackWriter
	workers workers.Pool
}

// Update returns the root of a tree that has changes applied, which can be read once writer is flushed.
// A change with a nil value deletes its key, and of two with one key the later wins. It reorders changes.
func (reader *Reader) Update(
	ctx context.Context, writer *repository.PackWriter, root *backuppb.BlobReference, changes []*backuppb.Row,
) (_ *backuppb.BlobReference, err error) {
	slices.Reverse(changes)
	slices.SortStableFunc(changes, func(a, b *backuppb.Row) int { return bytes.Compare(a.Key, b.Key) })
	changes = slices.CompactFunc(changes, func(a, b *backuppb.Row) bool { return bytes.Equal(a.Key, b.Key) })
	u, page := updater{reader, writer, workers.NewPool(maxConcurrentPageCount)}, &Page{}
	if root != nil {
		if page, err = reader.ReadPage(ctx, root); err != nil {
			return nil, err
		}
	}
	rows, err := u.applyChanges(ctx, page, changes)
	if err == nil && areRowsEqual(rows, page.Rows) {
		return root, nil
	}
	for level := page.Level; err == nil && len(rows) > 0; level++ {
		if level > 0 && len(rows) == 1 {
			root = &backuppb.BlobReference{}
			return root, root.UnmarshalVT(rows[0].Value)
		}
		rows, err = u.writePages(ctx, level, rows)
	}
	return nil, err
}

func areRowsEqual(a, b []*backuppb.Row) bool {
	return slices.EqualFunc(a, b, func(a, b *backuppb.Row) bool { return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) })
}

// applyChanges returns the rows of page after the sorted changes. It writes the changed pages below it.
func (u updater) applyChanges(ctx context.Context, page *Page, changes []*backuppb.Row) ([]*backuppb.Row, error) {
	if page.Level == 0 {
		return mergeRows(page.Rows, changes), nil
	}
	replacements, tasks := make([][]*backuppb.Row, len(page.Rows)), u.workers.NewGroup()
	for index := range page.Rows {
		count := len(changes)
		if index+1 < len(page.Rows) {
			count = findRow(changes, page.Rows[index+1].Key)
		}
		childChanges := changes[:count]
		if changes, replacements[index] = changes[count:], page.Rows[index:index+1]; count == 0 {
			continue
		}
		tasks.Run(func() error {
			child, err := u.ReadPage(ctx, page.Children[index])
			if err != nil {
				return err
			}
			rows, err := u.applyChanges(ctx, child, childChanges)
			if err == nil && !areRowsEqual(rows, child.Rows) {
				replacements[index], err = u.writePages(ctx, child.Level, rows)
			}
			return err
		})
	}
	err := tasks.Wait()
	return slices.Concat(replacements...), err
}

func mergeRows(rows, changes []*backuppb.Row) []*backuppb.Row {
	merged := make([]*backuppb.Row, 0, len(rows)+len(changes))
	for _, change := range changes {
		count := findRow(rows, change.Key)
		if merged, rows = append(merged, rows[:count]...), rows[count:]; len(rows) > 0 && bytes.Equal(rows[0].Key, change.Key) {
			rows = rows[1:]
		}
		if change.Value != nil {
			merged = append(merged, change)
		}
	}
	return append(merged, rows...)
}

// splitRows divides rows into pages of about equal size.
func splitRows(rows []*backuppb.Row) (pages [][]*backuppb.Row) {
	totalSize := 0
	for _, row := range rows {
		totalSize += row.SizeVT()
	}
	pageSize, start, size := totalSize/(totalSize/targetPageSize+1)+1, 0, 0
	for index, row := range rows {
		if size += row.SizeVT(); size >= pageSize || index == len(rows)-1 {
			pages, start, size = append(pages, rows[start:index+1]), index+1, 0
		}
	}
	return pages
}

// writePages stores rows in pages of level, and returns the rows that refer to those.
func (u updater) writePages(ctx context.Context, level uint32, rows []*backuppb.Row) ([]*backuppb.Row, error) {
	pages, tasks := splitRows(rows), u.workers.NewGroup()
	parentRows := make([]*backuppb.Row, len(pages))
	for index, pageRows := range pages {
		tasks.Run(func() error {
			encoded, err := (&backuppb.Page{Level: level, Rows: pageRows}).MarshalVT()
			if err != nil {
				return err
			}
			reference, err := u.writer.WriteBlob(ctx, encoded)
			if err == nil {
				encoded, err = reference.MarshalVT()
			}
			parentRows[index] = &backuppb.Row{Key: pageRows[0].Key, Value: encoded}
			return err
		})
	}
	return parentRows, tasks.Wait()
}
