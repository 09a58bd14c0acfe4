package backup

import (
	"context"
	"errors"
	"fmt"
	"path"
	"sync"
	"syscall"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/pb/backuppb"
	"github.com/kivane/kivo/internal/tools/backup/repository"
	"github.com/kivane/kivo/internal/tools/backup/workers"
)

const verifyWorkerCount = 32

type verifier struct {
	*Reader
	progress *Progress
	workers  workers.Pool
	// skipsData limits the check to rows.
	skipsData bool

	mu           sync.Mutex
	onDamage     func(path string, err error)
	damagedCount int
}

// newVerifier accepts a nil onDamage.
func newVerifier(reader *Reader, progress *Progress, onDamage func(path string, err error)) *verifier {
	return &verifier{Reader: reader, progress: progress, workers: workers.NewPool(verifyWorkerCount), onDamage: onDamage}
}

// Verify reads every inode and all data of the backup, and calls onDamage for each path that a restore would
// fail on. Its calls are serialized. The error matches [repository.ErrDamaged] if there was any.
func (reader *Reader) Verify(ctx context.Context, progress *Progress, onDamage func(path string, err error)) error {
	v := newVerifier(reader, progress, onDamage)
	if err := v.verifyBackup(ctx); err != nil {
		return err
	}
	if v.damagedCount > 0 {
		return fmt.Errorf("%w: %d paths of %s cannot be restored", repository.ErrDamaged, v.damagedCount, reader.Name)
	}
	return nil
}

// verifyBackup returns no damage.
func (v *verifier) verifyBackup(ctx context.Context) error {
	root := &backuppb.Record{Inode: uint64(client.RootInode)}
	if _, err := v.describeInode(ctx, root); err != nil {
		return v.reportDamage("/", err)
	}
	for record, err := range v.tree.scanKind(ctx, tenantDirectory, kindEntry) {
		tenantPath := "<tenants>"
		if err == nil && record.Damage != "" {
			tenantPath, err = formatTenantPath(record.getName()), volumeDamageError(record.Damage)
		}
		if err := v.reportDamage(tenantPath, err); err != nil {
			return err
		}
	}
	return v.verifyEntry(ctx, "/", root)
}

// reportDamage returns err, unless it is damage.
func (v *verifier) reportDamage(entryPath string, err error) error {
	if !errors.Is(err, repository.ErrDamaged) {
		return err
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.damagedCount++; v.onDamage != nil {
		v.onDamage(entryPath, err)
	}
	return nil
}

func (v *verifier) verifyEntry(ctx context.Context, entryPath string, entry *backuppb.Record) error {
	inode, err := v.describeInode(ctx, entry)
	switch v.progress.Inodes.Add(1); {
	case err != nil:
	case inode.IsDirectory():
		err = v.verifyDirectory(ctx, entryPath, inode.Inode)
	case inode.Mode&syscall.S_IFMT == syscall.S_IFREG:
		err = v.verifyFile(ctx, inode)
	}
	return v.reportDamage(entryPath, err)
}

// verifyDirectory returns damage only of the directory's own entries.
func (v *verifier) verifyDirectory(ctx context.Context, directoryPath string, directory client.Inode) error {
	tasks := v.workers.NewGroup()
	var page []keyedRecord
	startPage := func() {
		records := page
		page = nil
		tasks.Run(func() (err error) {
			for index := 0; index < len(records) && err == nil; index++ {
				err = v.verifyEntry(ctx, path.Join(directoryPath, records[index].getName()), records[index].Record)
			}
			return err
		})
	}
	var scanErr error
	for record, err := range v.tree.scanKind(ctx, directory, kindEntry) {
		if err == nil {
			_, err = decodeEntry(record)
		}
		if scanErr = err; err != nil {
			break
		}
		// Embedded files share blobs with their neighbours.
		if page = append(page, record); len(page) == pageSize || record.Attributes == nil {
			startPage()
		}
	}
	startPage()
	if err := tasks.Wait(); err != nil {
		return err
	}
	return scanErr
}

func (v *verifier) verifyFile(ctx context.Context, inode *Inode) error {
	file := v.OpenFile(inode)
	defer file.Close()
	for offset := uint64(0); ; {
		pieces, err := file.listPieces(ctx, offset)
		if len(pieces) == 0 {
			return err
		}
		if v.skipsData {
			err = checkPiece(pieces[0])
		} else {
			file.startReadAhead(ctx, pieces)
			_, err = v.readPiece(ctx, pieces[0])
		}
		if err != nil {
			return err
		}
		v.progress.Bytes.Add(uint64(pieces[0].Length))
		offset = getPieceEnd(pieces[0])
	}
}
