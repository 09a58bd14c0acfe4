package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/pb/backuppb"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/tools/backup/repository"
	"github.com/kivane/kivo/internal/tools/backup/rowtree"
)

// LatestName stands for the newest backup.
const LatestName = "latest"

const (
	// dataCacheSize bounds the cached file data, in bytes.
	dataCacheSize = 96 << 20
	// A hold is renewed at holdRenewalInterval, and that of a killed command ends after holdDuration.
	holdDuration, holdRenewalInterval = 24 * time.Hour, time.Hour
)

// Reader reads one backup. It is safe for concurrent use.
type Reader struct {
	*backuppb.Backup
	repository *repository.Repository
	tree       tree
	data       *repository.Cache[[]byte]
	// largeFileCount is the number of open files that have rows of their own.
	largeFileCount atomic.Int64
}

func findBackup(catalog *backuppb.Catalog, name string) (*backuppb.Backup, error) {
	for _, stored := range slices.Backward(catalog.Backups) {
		if stored.Name == name || name == LatestName {
			return stored, nil
		}
	}
	return nil, fmt.Errorf("backup %q does not exist: 'kivo backup list' has the names", name)
}

// Open returns a reader of the backup with name.
func Open(ctx context.Context, source *repository.Repository, name string) (*Reader, error) {
	catalog, err := source.ReadCatalog(ctx)
	if err != nil {
		return nil, err
	}
	stored, err := findBackup(catalog, name)
	if err != nil {
		return nil, err
	}
	data := repository.NewCache(source, dataCacheSize, func(_ *backuppb.BlobReference, data []byte) ([]byte, error) { return data, nil })
	return &Reader{Backup: stored, repository: source, tree: tree{rowtree.NewReader(source), stored.Root}, data: data}, nil
}

// setHold replaces the hold with nonce, or removes it if duration is 0.
func (reader *Reader) setHold(ctx context.Context, nonce uint64, duration time.Duration) error {
	_, err := reader.repository.UpdateCatalog(ctx, func(catalog *backuppb.Catalog) error {
		_, err := findBackup(catalog, reader.Name)
		catalog.Holds = slices.DeleteFunc(catalog.Holds, func(hold *backuppb.Hold) bool { return hold.Nonce == nonce || isExpired(hold) })
		if duration > 0 {
			catalog.Holds = append(catalog.Holds, &backuppb.Hold{Nonce: nonce, BackupName: reader.Name, ExpiryUnixSeconds: time.Now().Add(duration).Unix()})
		}
		return err
	})
	return err
}

func isExpired(hold *backuppb.Hold) bool { return hold.ExpiryUnixSeconds < time.Now().Unix() }

// Hold keeps a prune from deleting the backup until release is called. It needs write access to the repository.
func (reader *Reader) Hold(ctx context.Context) (release func() error, _ error) {
	nonce := rand.Uint64()
	if err := reader.setHold(ctx, nonce, holdDuration); err != nil {
		return nil, err
	}
	renewalCtx, stopRenewal := context.WithCancel(ctx)
	var renewal sync.WaitGroup
	renewal.Go(func() {
		for ticks := time.Tick(holdRenewalInterval); ; {
			select {
			case <-ticks:
				_ = reader.setHold(renewalCtx, nonce, holdDuration) // The hold outlasts many failed renewals.
			case <-renewalCtx.Done():
				return
			}
		}
	})
	return func() error {
		stopRenewal()
		renewal.Wait()
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
		defer cancel()
		return reader.setHold(ctx, nonce, 0)
	}, nil
}

// decodeEntry refuses a name that could lead out of its directory.
func decodeEntry(record keyedRecord) (client.DirectoryEntry, error) {
	entry := client.DirectoryEntry{Name: record.getName(), Inode: client.Inode(record.Inode), Type: record.Type}
	if posix.CheckName([]byte(entry.Name)) != 0 {
		return entry, fmt.Errorf("%w: an entry has the invalid name %q", repository.ErrDamaged, entry.Name)
	}
	return entry, nil
}

// ListDirectory returns all entries of directory, in byte order.
func (reader *Reader) ListDirectory(ctx context.Context, directory client.Inode) (entries []client.DirectoryEntry, _ error) {
	for record, err := range reader.tree.scanKind(ctx, directory, kindEntry) {
		if err != nil {
			return nil, err
		}
		entry, err := decodeEntry(record)
		if err != nil {
			return nil, err
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// Inode is an inode of a backup.
type Inode struct {
	*client.SnapshotInode
	isEmbedded bool
	// pieces has those of an embedded file.
	pieces []*backuppb.Piece
}

// describeInode returns the inode that the record of an entry refers to.
func (reader *Reader) describeInode(ctx context.Context, entry *backuppb.Record) (*Inode, error) {
	inode := client.Inode(entry.Inode)
	if entry.Damage != "" {
		return nil, volumeDamageError(entry.Damage)
	} else if entry.Attributes != nil {
		return &Inode{decodeAttributes(inode, entry.Attributes), true, entry.Pieces}, nil
	}
	record, err := reader.tree.getRecord(ctx, makeKey(inode, kindInode))
	if err != nil {
		return nil, err
	} else if record.GetAttributes() == nil {
		return nil, fmt.Errorf("%w: inode %d has no row", repository.ErrDamaged, inode)
	}
	return &Inode{SnapshotInode: decodeAttributes(inode, record.Attributes)}, nil
}

// Lookup returns the inode with name in directory, or nil.
func (reader *Reader) Lookup(ctx context.Context, directory client.Inode, name string) (*Inode, error) {
	entry, err := reader.tree.getRecord(ctx, makeEntryKey(directory, name))
	if entry == nil {
		return nil, err
	}
	return reader.describeInode(ctx, entry)
}

// Resolve returns the inode at a path from the root of the backup. It follows no symbolic link.
func (reader *Reader) Resolve(ctx context.Context, inodePath string) (*Inode, error) {
	inode, err := reader.describeInode(ctx, &backuppb.Record{Inode: uint64(client.RootInode)})
	for name := range strings.FieldsFuncSeq(path.Clean("/"+inodePath), func(character rune) bool { return character == '/' }) {
		switch {
		case err != nil:
		case inode.Mode&syscall.S_IFMT == syscall.S_IFLNK:
			err = errors.New("a parent is a symbolic link, which is not followed")
		case !inode.IsDirectory():
			err = syscall.ENOTDIR
		default:
			if inode, err = reader.Lookup(ctx, inode.Inode, name); inode == nil && err == nil {
				err = fs.ErrNotExist
			}
		}
	}
	return inode, err
}
