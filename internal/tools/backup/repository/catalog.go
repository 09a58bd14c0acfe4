// Package repository stores the catalog and the blobs of backups in an object store. docs/formats.md has the format.
//
// Packs are written once, and the catalog changes by compare-and-swap. A process holds a lock only for that step, and only
// in a directory. The invariant is that a root which enters the catalog refers only to blobs that its run has written, or that the
// run's base reaches. So any version of the catalog names all blobs of finished runs that can ever be needed again.
package repository

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"

	"filippo.io/age"
	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/klauspost/compress/zstd"

	"github.com/kivane/kivo/internal/pb/backuppb"
	"github.com/kivane/kivo/internal/tools/backup/objectstore"
)

// FormatVersion is the version of the repositories that this build writes and reads.
const FormatVersion = 1

const (
	catalogName = "catalog"
	// catalogCopyName is written after each update, and read by nobody. It lets an operator replace a damaged catalog.
	catalogCopyName = "catalog-copy"
	catalogMagic    = "kivo-backup"
	// maxUpdateAttemptCount bounds the conflicts that one update of the catalog may meet.
	maxUpdateAttemptCount = 100
	catalogRepairAdvice   = "copy the object " + catalogCopyName + " to " + catalogName
)

// ErrAbsent means that the store is empty.
var ErrAbsent = errors.New("there is no repository at this location")

// Repository is safe for concurrent use.
type Repository struct {
	store   objectstore.Store
	key     *Key
	encoder *zstd.Encoder
	decoder *zstd.Decoder
	// sparseBlocks has the stored blocks of the packs that were found compacted.
	sparseBlocks *lru.Cache[packID, blockSet]
}

// New accesses nothing. key is nil for a repository without encryption.
func New(store objectstore.Store, key *Key) *Repository {
	sparseBlocks, _ := lru.New[packID, blockSet](maxCachedPackCount) // It fails only for a size below 1.
	encoder, decoder := newCodec()
	return &Repository{store: store, key: key, encoder: encoder, decoder: decoder, sparseBlocks: sparseBlocks}
}

func (repository *Repository) getEncryptionName() string {
	if repository.key == nil {
		return "plain"
	}
	return "age"
}

func (repository *Repository) encodeCatalog(catalog *backuppb.Catalog) ([]byte, error) {
	body, err := catalog.MarshalVT()
	if err == nil {
		body, err = repository.key.encrypt(body)
	}
	encoded := append(fmt.Appendf(nil, "%s %d %s\n", catalogMagic, FormatVersion, repository.getEncryptionName()), body...)
	digest := sha256.Sum256(encoded)
	return append(encoded, digest[:]...), err
}

func (repository *Repository) decodeCatalog(encoded []byte) (*backuppb.Catalog, error) {
	size := max(0, len(encoded)-sha256.Size)
	header, body, _ := bytes.Cut(encoded[:size], []byte("\n"))
	fields, digest := strings.Fields(string(header)), sha256.Sum256(encoded[:size])
	switch {
	case len(fields) >= 2 && fields[0] == catalogMagic && fields[1] != strconv.Itoa(FormatVersion):
		return nil, fmt.Errorf("the repository has format version %.20q, and this build reads only version %d", fields[1], FormatVersion)
	case len(fields) != 3 || fields[0] != catalogMagic || !bytes.Equal(digest[:], encoded[size:]):
		return nil, errors.New("the catalog is damaged, or is not that of a Kivo backup: " + catalogRepairAdvice)
	case fields[2] != repository.getEncryptionName() && repository.key == nil:
		return nil, errors.New("the repository is encrypted: pass --key FILE")
	case fields[2] != repository.getEncryptionName():
		return nil, errors.New("the repository is not encrypted, but a key was given")
	}
	body, err := repository.key.decrypt(body)
	if _, isMismatch := errors.AsType[*age.NoIdentityMatchError](err); isMismatch {
		return nil, errors.New("the repository is encrypted with another key")
	}
	catalog := &backuppb.Catalog{}
	if err == nil {
		err = catalog.UnmarshalVT(body)
	}
	if err != nil {
		return nil, fmt.Errorf("decode the catalog: %w", err)
	}
	return catalog, nil
}

// ReadCatalog fails with ErrAbsent if the store is empty.
func (repository *Repository) ReadCatalog(ctx context.Context) (*backuppb.Catalog, error) {
	catalog, _, err := repository.readVersionedCatalog(ctx)
	return catalog, err
}

func (repository *Repository) readVersionedCatalog(ctx context.Context) (*backuppb.Catalog, string, error) {
	encoded, version, err := repository.store.Read(ctx, catalogName)
	if errors.Is(err, objectstore.ErrNotFound) {
		// A concurrent first backup writes the catalog before any other object.
		absenceErr := repository.explainAbsence(ctx)
		if encoded, version, err = repository.store.Read(ctx, catalogName); errors.Is(err, objectstore.ErrNotFound) {
			err = absenceErr
		}
	}
	if err != nil {
		return nil, "", err
	}
	catalog, err := repository.decodeCatalog(encoded)
	return catalog, version, err
}

// explainAbsence returns the error for a store without a catalog.
func (repository *Repository) explainAbsence(ctx context.Context) error {
	for object, err := range repository.store.List(ctx, "") {
		switch {
		case err != nil:
			return err
		case strings.HasPrefix(object.Name, catalogName+objectstore.PartialInfix):
		case object.Name == catalogCopyName || strings.HasPrefix(object.Name, packDirectory+"/"):
			return errors.New("the catalog is missing: " + catalogRepairAdvice)
		default:
			return fmt.Errorf("the location is no repository, and is not empty: it has %q", object.Name)
		}
	}
	return ErrAbsent
}

// UpdateCatalog applies change to the current catalog atomically, and returns the result. In an empty store, change gets a
// catalog of generation 0. change may be called again, even on its own result. If it fails, that call has no effect.
func (repository *Repository) UpdateCatalog(ctx context.Context, change func(*backuppb.Catalog) error) (*backuppb.Catalog, error) {
	for range maxUpdateAttemptCount {
		catalog, version, err := repository.readVersionedCatalog(ctx)
		if errors.Is(err, ErrAbsent) {
			catalog = &backuppb.Catalog{RepositoryId: rand.Uint64()}
		} else if err != nil {
			return nil, err
		}
		if err := change(catalog); err != nil {
			return nil, err
		}
		catalog.Generation++
		encoded, err := repository.encodeCatalog(catalog)
		if err == nil {
			err = repository.store.Replace(ctx, catalogName, encoded, version)
		}
		if err == nil {
			return catalog, repository.writeCatalogCopy(ctx, encoded)
		} else if !errors.Is(err, objectstore.ErrConflict) {
			return nil, err
		}
	}
	return nil, fmt.Errorf("the catalog changed during each of %d attempts to update it", maxUpdateAttemptCount)
}

// DeleteCatalogCopy makes room for one update that does not enlarge the catalog. That update writes the copy again.
func (repository *Repository) DeleteCatalogCopy(ctx context.Context) error {
	return repository.store.Delete(ctx, catalogCopyName)
}

// IsVersioned reports whether the store keeps what is deleted. It follows an update of the catalog.
func (repository *Repository) IsVersioned(ctx context.Context) (bool, error) {
	if store, mayBeVersioned := repository.store.(objectstore.VersionedStore); mayBeVersioned {
		return store.IsVersioned(ctx, catalogName)
	}
	return false, nil
}

// writeCatalogCopy also checks that the store enforces the condition of a write, on which every update relies.
func (repository *Repository) writeCatalogCopy(ctx context.Context, encoded []byte) error {
	if err := repository.store.Write(ctx, catalogCopyName, encoded); err != nil {
		return err
	}
	switch err := repository.store.Replace(ctx, catalogCopyName, encoded, strings.Repeat("0", 32)); {
	case err == nil:
		return errors.New("the store ignores the header If-Match, so concurrent commands could lose backups")
	case !errors.Is(err, objectstore.ErrConflict):
		return err
	}
	return nil
}
