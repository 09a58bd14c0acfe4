package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/semaphore"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/pb/backuppb"
	"github.com/kivane/kivo/internal/tools/backup/repository"
	"github.com/kivane/kivo/internal/tools/backup/rowtree"
	"github.com/kivane/kivo/internal/tools/backup/workers"
)

const (
	// MaxBackupCount bounds the backups of one repository.
	MaxBackupCount = 10_000
	// cleanupTimeout bounds the work that follows a failed or interrupted command.
	cleanupTimeout = 15 * time.Second
	nameTimeLayout = "20060102T150405Z"
)

var errSuperseded = errors.New("a later 'kivo backup create' has taken over, and continues from this one's last checkpoint")

// Progress may be read during a command.
type Progress struct {
	// Inodes counts those that were read, and Bytes their data that was read.
	Inodes, Bytes atomic.Uint64
	// StoredBytes counts what a backup has added to the repository, or what a prune has freed.
	StoredBytes atomic.Uint64
}

// CreateOptions describe one run of Create.
type CreateOptions struct {
	// IsFull makes the run send everything again.
	IsFull bool
	// Location identifies the store. If it is set, Create refuses to start a repository where the cluster has backed up before.
	Location string
	// CheckpointInterval overrides the default, unless it is 0.
	CheckpointInterval time.Duration
	// OnNotice, if not nil, is told how the run proceeds.
	OnNotice func(message string)
	// OnDamage, if not nil, is called for each path that the backup lacks. Its calls are serialized.
	OnDamage func(path string, err error)
}

// creation is one run of Create.
type creation struct {
	CreateOptions
	repository *repository.Repository
	connection *client.Client
	progress   *Progress
	nonce      uint64
	// earlierSnapshotName is that of a backup to the same location, if there is one.
	earlierSnapshotName string

	// The remaining fields are set by startRun.
	run            *backuppb.Run
	snapshotPrefix string
	// baseSnapshotName is the snapshot whose tree run.Base is, if any. keptSnapshotName is that of the last backup.
	baseSnapshotName, keptSnapshotName string
	// isBaseIncomplete makes the run compare all rows, since the volume may have been repaired, and unchanged damage must be reported again.
	isBaseIncomplete bool
	// isBaseBalanced is required for an incremental run. See linkBalance.
	isBaseBalanced bool
}

// Create takes a snapshot, and adds it to the repository, which it creates in an empty store. The snapshot stays until the
// next backup, which then reads only what has changed. connection needs an admin certificate. The backup is also
// returned with ErrIncomplete.
func Create(
	ctx context.Context, connection *client.Client, target *repository.Repository, options CreateOptions, progress *Progress,
) (*backuppb.Backup, error) {
	c := &creation{CreateOptions: options, repository: target, connection: connection, progress: progress, nonce: rand.Uint64()}
	// This fails on a cluster without snapshots, before anything has changed.
	snapshots, err := connection.ListSnapshots(ctx)
	if err != nil {
		return nil, err
	}
	var locationSuffix string
	if options.Location != "" {
		locationSuffix = fmt.Sprintf("-at-%016x", xxh3.HashString(options.Location))
		for _, snapshot := range snapshots {
			if strings.HasSuffix(snapshot.Name, locationSuffix) {
				c.earlierSnapshotName = snapshot.Name
			}
		}
	}
	if _, err := target.UpdateCatalog(ctx, c.startRun); err != nil {
		return nil, err
	}
	snapshotName := fmt.Sprintf("%s%d-%08x%s", c.snapshotPrefix, c.run.Number, uint32(c.nonce), locationSuffix)
	created, err := c.writeBackup(ctx, snapshotName)

	cleanupCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	if err == nil {
		c.keptSnapshotName = snapshotName
	}
	if _, deletionErr := c.deleteSnapshots(cleanupCtx); deletionErr != nil {
		c.sendNotice("the next backup will delete the snapshots that are left: %v", deletionErr)
	}
	if err != nil {
		return nil, c.explainFailure(cleanupCtx, err)
	} else if created.IsIncomplete {
		return created, c.reportOmissions(ctx, created.Name)
	}
	return created, nil
}

func (c *creation) sendNotice(format string, arguments ...any) {
	if c.OnNotice != nil {
		c.OnNotice(fmt.Sprintf(format, arguments...))
	}
}

// startRun replaces the catalog's run, which keeps any earlier one from adding a root.
func (c *creation) startRun(catalog *backuppb.Catalog) error {
	clusterID, previous := c.connection.Inodes().ClusterID(), catalog.Run
	if catalog.Generation == 0 && c.earlierSnapshotName != "" {
		return fmt.Errorf("%s is empty, but has had a repository: mount its file system, or to start a new one there, run 'kivo snapshot delete %s'",
			c.Location, c.earlierSnapshotName)
	} else if catalog.Generation == 0 {
		catalog.ClusterId = clusterID
	}
	if catalog.ClusterId != clusterID {
		return fmt.Errorf("the repository has the backups of cluster %s, and this is cluster %s: use a new repository", catalog.ClusterId, clusterID)
	}
	if len(catalog.Backups) >= MaxBackupCount {
		return fmt.Errorf("the repository has the limit of %d backups: run 'kivo backup prune'", MaxBackupCount)
	}
	var last *backuppb.Backup
	if count := len(catalog.Backups); count > 0 {
		last = catalog.Backups[count-1]
	}
	catalog.LastRunNumber++
	c.run = &backuppb.Run{Number: catalog.LastRunNumber, Nonce: c.nonce, IsFull: c.IsFull}
	c.snapshotPrefix, c.keptSnapshotName, c.baseSnapshotName = fmt.Sprintf("backup-%016x-", catalog.RepositoryId), last.GetSnapshotName(), ""
	if previous.GetCheckpoint() != nil && (previous.IsFull || !c.IsFull) {
		c.run.Base, c.run.Checkpoint, c.run.IsFull = previous.Checkpoint, previous.Checkpoint, previous.IsFull
	} else if !c.IsFull {
		c.run.Base, c.baseSnapshotName = last.GetRoot(), last.GetSnapshotName()
	}
	catalog.Run, c.isBaseIncomplete, c.isBaseBalanced = c.run, last.GetIsIncomplete(), last.GetHasBalancedLinks()
	return nil
}

// deleteSnapshots deletes those of this run and of earlier ones, except the kept one. It returns that, or nil.
func (c *creation) deleteSnapshots(ctx context.Context) (kept *client.Snapshot, _ error) {
	snapshots, err := c.connection.ListSnapshots(ctx)
	for _, snapshot := range snapshots {
		suffix, isOwn := strings.CutPrefix(snapshot.Name, c.snapshotPrefix)
		numberText, _, _ := strings.Cut(suffix, "-")
		if number, parseErr := strconv.ParseUint(numberText, 10, 64); snapshot.Name == c.keptSnapshotName {
			kept = snapshot
		} else if isOwn && parseErr == nil && number <= c.run.Number {
			err = cmp.Or(err, snapshot.Delete(ctx))
		}
	}
	return kept, err
}

func (c *creation) writeBackup(ctx context.Context, snapshotName string) (*backuppb.Backup, error) {
	older, err := c.deleteSnapshots(ctx)
	if err != nil {
		return nil, err
	}
	snapshot, err := c.connection.CreateSnapshot(ctx, snapshotName)
	if err != nil {
		return nil, fmt.Errorf("create snapshot %s: %w", snapshotName, err)
	}
	switch {
	case c.run.Checkpoint != nil:
		c.sendNotice("resuming an unfinished backup: comparing all files, and sending what it lacks")
	case c.baseSnapshotName != "" && older == nil:
		c.sendNotice("snapshot %s of the last backup has been deleted: comparing all files, and sending the difference", c.baseSnapshotName)
	case c.baseSnapshotName != "" && c.isBaseIncomplete:
		c.sendNotice("the last backup is incomplete: comparing all files, and sending the difference")
	case c.baseSnapshotName != "" && !c.isBaseBalanced:
		c.sendNotice("the link counts of the last backup are unchecked or wrong: comparing all files, and sending the difference")
	}
	if c.baseSnapshotName == "" || c.isBaseIncomplete || !c.isBaseBalanced {
		older = nil
	}
	root, exported, err := c.writeTree(ctx, older, snapshot)
	if err != nil {
		return nil, err
	}
	created := &backuppb.Backup{
		Name: fmt.Sprintf("%s-%d", snapshot.Time.UTC().Format(nameTimeLayout), c.run.Number), UnixNanoseconds: snapshot.Time.UnixNano(),
		SnapshotName: snapshotName, Root: root, InodeCount: snapshot.InodeCount, ByteCount: snapshot.ByteCount,
		SentSize: c.progress.StoredBytes.Load(), IsIncomplete: exported.isIncomplete.Load(), HasBalancedLinks: exported.links.isBalanced(),
	}
	_, err = c.repository.UpdateCatalog(ctx, func(catalog *backuppb.Catalog) error {
		if slices.ContainsFunc(catalog.Backups, func(stored *backuppb.Backup) bool { return stored.SnapshotName == snapshotName }) {
			return nil
		}
		err := c.checkRun(catalog)
		catalog.Backups, catalog.Run = append(catalog.Backups, created), nil
		return err
	})
	return created, err
}

func (c *creation) checkRun(catalog *backuppb.Catalog) error {
	if catalog.Run.GetNumber() != c.run.Number || catalog.Run.Nonce != c.nonce {
		return errSuperseded
	}
	return nil
}

func (c *creation) saveCheckpoint(ctx context.Context, root *backuppb.BlobReference) error {
	_, err := c.repository.UpdateCatalog(ctx, func(catalog *backuppb.Catalog) error {
		err := c.checkRun(catalog)
		if err == nil {
			catalog.Run.Checkpoint = root
		}
		return err
	})
	return err
}

// writeTree returns the durable tree of snapshot, and the exporter that has finished it. older is the snapshot whose tree the run's base is, or nil.
func (c *creation) writeTree(ctx context.Context, older, snapshot *client.Snapshot) (_ *backuppb.BlobReference, _ *exporter, err error) {
	writer := &treeWriter{
		data: c.repository.NewPackWriter(c.run.Number, &c.progress.StoredBytes), pages: c.repository.NewPackWriter(c.run.Number, &c.progress.StoredBytes),
		saveCheckpoint: c.saveCheckpoint, interval: cmp.Or(c.CheckpointInterval, checkpointInterval),
		applying: make(chan struct{}, 1), tree: tree{rowtree.NewReader(c.repository), c.run.Base}, startTime: time.Now(),
	}
	defer writer.data.Close()
	defer writer.pages.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	newExporter := func() *exporter {
		return &exporter{
			snapshot: snapshot, base: writer.tree, writer: writer, progress: c.progress,
			workers: workers.NewPool(workerCount), memory: semaphore.NewWeighted(maxCopySize),
		}
	}
	e := newExporter()
	if older == nil {
		err = e.exportAll(ctx)
	} else if err = e.exportChanges(ctx, older); cmp.Or(writer.err, err) == nil && !e.links.isBalanced() {
		c.sendNotice("the changed entries do not match the changed link counts: comparing all files")
		if err = writer.applyBatch(ctx); err == nil {
			e = newExporter()
			err = e.exportAll(ctx)
		}
	}
	if err == nil {
		err = e.exportTenants(ctx, c.connection)
	}
	if err = cmp.Or(writer.err, err); err == nil {
		err = writer.applyBatch(ctx)
	}
	return writer.tree.root, e, err
}

// explainFailure also ends a run whose base is damaged, so that the next one does not resume from it.
func (c *creation) explainFailure(ctx context.Context, cause error) error {
	if !errors.Is(cause, repository.ErrDamaged) && !errors.Is(cause, client.ErrSnapshotDeleted) {
		return cause
	}
	_, err := c.repository.UpdateCatalog(ctx, func(catalog *backuppb.Catalog) error {
		err := c.checkRun(catalog)
		if errors.Is(cause, repository.ErrDamaged) {
			catalog.Run = nil
		}
		return err
	})
	switch {
	case errors.Is(err, errSuperseded):
		return err
	case errors.Is(cause, repository.ErrDamaged):
		return fmt.Errorf("%w; --full makes a backup that needs no earlier one", cause)
	}
	return cause
}
