package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kivane/kivo/internal/pb/backuppb"
	"github.com/kivane/kivo/internal/tools/backup/repository"
	"github.com/kivane/kivo/internal/tools/backup/rowtree"
	"github.com/kivane/kivo/internal/tools/backup/workers"
)

// PruneOptions select the backups to delete. Without any, Prune only frees space.
type PruneOptions struct {
	// KeepCount, unless it is 0, selects all but this many newest backups, and the newest one that is complete.
	KeepCount int
	Names     []string
	IsDryRun  bool
}

// PruneResult has names of backups.
type PruneResult struct {
	Deleted []string
	// Held backups were selected, and stay because a restore or a verification is reading them.
	Held []string
	// IsVersioned is set if the store keeps what the prune has deleted, so that no space is free yet.
	IsVersioned bool
}

// Prune deletes backups, and then frees what no remaining one needs. The result is valid with an error too.
func Prune(ctx context.Context, target *repository.Repository, options PruneOptions, progress *Progress) (result PruneResult, _ error) {
	catalog, err := target.ReadCatalog(ctx)
	if err != nil {
		return result, err
	}
	var selected []string
	for _, name := range options.Names {
		stored, err := findBackup(catalog, name)
		if err != nil {
			return result, err
		}
		selected = append(selected, stored.Name)
	}
	hasComplete := false
	for index, stored := range slices.Backward(catalog.Backups) {
		if options.KeepCount > 0 && index < len(catalog.Backups)-options.KeepCount && (hasComplete || stored.IsIncomplete) {
			selected = append(selected, stored.Name)
		}
		hasComplete = hasComplete || !stored.IsIncomplete
	}
	slices.Sort(selected)
	selected = slices.Compact(selected)
	deleteBackups := func(catalog *backuppb.Catalog) error {
		if catalog.Generation == 0 {
			return repository.ErrAbsent
		}
		result = deleteUnheldBackups(catalog, selected)
		return nil
	}
	if options.IsDryRun {
		return deleteUnheldBackups(catalog, selected), nil
	}
	if catalog, err = target.UpdateCatalog(ctx, deleteBackups); repository.IsFull(err) && target.DeleteCatalogCopy(ctx) == nil {
		catalog, err = target.UpdateCatalog(ctx, deleteBackups)
	}
	if err != nil {
		return PruneResult{}, err
	}
	freedSize := &progress.StoredBytes
	if result.IsVersioned, err = target.IsVersioned(ctx); err != nil {
		return result, err
	} else if result.IsVersioned {
		freedSize = new(atomic.Uint64)
	}
	m := &marker{rows: rowtree.NewReader(target), workers: workers.NewPool(workerCount), visited: map[repository.BlobID]bool{}}
	if err := m.markCatalog(ctx, catalog); err != nil {
		return result, err
	}
	return result, target.Sweep(ctx, catalog, &m.live, freedSize)
}

func deleteUnheldBackups(catalog *backuppb.Catalog, names []string) (result PruneResult) {
	catalog.Holds = slices.DeleteFunc(catalog.Holds, isExpired)
	for _, name := range names {
		if slices.ContainsFunc(catalog.Holds, func(hold *backuppb.Hold) bool { return hold.BackupName == name }) {
			result.Held = append(result.Held, name)
		} else {
			result.Deleted = append(result.Deleted, name)
		}
	}
	catalog.Backups = slices.DeleteFunc(catalog.Backups, func(stored *backuppb.Backup) bool { return slices.Contains(result.Deleted, stored.Name) })
	return result
}

// marker finds the blobs that roots reach. It reads each page once, however many trees share it.
type marker struct {
	rows    *rowtree.Reader
	workers workers.Pool
	live    repository.LiveSet

	mu      sync.Mutex
	visited map[repository.BlobID]bool
}

// markCatalog fails at a page that it cannot read, since that may refer to any blob.
func (m *marker) markCatalog(ctx context.Context, catalog *backuppb.Catalog) error {
	for _, stored := range catalog.Backups {
		if err := m.markPage(ctx, stored.Root); errors.Is(err, repository.ErrDamaged) {
			return fmt.Errorf("no space was freed: %w; unless another prune was running, delete backup %s by its name", err, stored.Name)
		} else if err != nil {
			return err
		}
	}
	if err := cmp.Or(m.markPage(ctx, catalog.Run.GetBase()), m.markPage(ctx, catalog.Run.GetCheckpoint())); err != nil {
		return fmt.Errorf("no space was freed, because the unfinished backup is unreadable: %w; run 'kivo backup create'", err)
	}
	return nil
}

func (m *marker) markPage(ctx context.Context, reference *backuppb.BlobReference) error {
	m.mu.Lock()
	isVisited := m.visited[repository.GetBlobID(reference)]
	m.visited[repository.GetBlobID(reference)] = true
	m.mu.Unlock()
	if isVisited || reference == nil {
		return nil
	}
	page, err := m.rows.ReadPage(ctx, reference)
	if err = cmp.Or(err, m.live.AddBlob(reference)); err != nil {
		return err
	}
	if page.Level == 0 {
		return m.markPieces(page.Rows)
	}
	tasks := m.workers.NewGroup()
	for _, child := range page.Children {
		tasks.Run(func() error { return m.markPage(ctx, child) })
	}
	return tasks.Wait()
}

func (m *marker) markPieces(rows []*backuppb.Row) error {
	for _, row := range rows {
		record, err := decodeRow(row)
		for _, piece := range record.GetPieces() {
			if err == nil && piece.Blob != nil {
				err = m.live.AddBlob(piece.Blob)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}
