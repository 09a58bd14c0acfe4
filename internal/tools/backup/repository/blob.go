package repository

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"runtime"

	"github.com/klauspost/compress/zstd"

	"github.com/kivane/kivo/internal/pb/backuppb"
	"github.com/kivane/kivo/internal/tools/backup/objectstore"
)

const (
	// MaxBlobSize bounds a blob before compression, in bytes.
	MaxBlobSize = 4 << 20
	// maxReadAttemptCount bounds the reads of a blob whose checksum is wrong. Only a compaction can make the next one succeed.
	maxReadAttemptCount = 4
	// maxCodecCount bounds the concurrent calls of zstd, each of which keeps its buffers.
	maxCodecCount = 16
	windowSize    = 1 << 20
)

// ErrDamaged is matched by the error for stored bytes that are missing or wrong. Any other error says nothing about them.
var ErrDamaged = errors.New("the backup is damaged")

func newCodec() (*zstd.Encoder, *zstd.Decoder) {
	// The constructors fail only for invalid options.
	concurrency := min(runtime.GOMAXPROCS(0), maxCodecCount)
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
		zstd.WithWindowSize(windowSize), zstd.WithEncoderConcurrency(concurrency))
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(2*MaxBlobSize), zstd.WithDecoderConcurrency(concurrency))
	return encoder, decoder
}

// DescribeDamage returns an error that matches ErrDamaged, and names the pack of reference.
func DescribeDamage(reference *backuppb.BlobReference, cause string) error {
	return fmt.Errorf("%w: %s, offset %d: %s", ErrDamaged, getPackID(reference).getName(), reference.GetOffset(), cause)
}

func checkReference(reference *backuppb.BlobReference) error {
	if size := reference.GetStoredSize(); size == 0 || uint64(reference.Offset)+uint64(size) > maxPackSize || reference.Size > MaxBlobSize {
		return DescribeDamage(reference, "the reference is out of range")
	}
	return nil
}

// ReadBlob returns the verified content of a blob.
func (repository *Repository) ReadBlob(ctx context.Context, reference *backuppb.BlobReference) ([]byte, error) {
	if err := checkReference(reference); err != nil {
		return nil, err
	}
	for range maxReadAttemptCount {
		stored, err := repository.readStoredBytes(ctx, reference)
		if errors.Is(err, objectstore.ErrNotFound) {
			return nil, DescribeDamage(reference, "the pack is missing")
		} else if err != nil {
			return nil, err
		}
		if digest := sha256.Sum256(stored); bytes.Equal(digest[:], reference.Sha256) {
			return repository.decodeBlob(reference, stored)
		}
		repository.sparseBlocks.Remove(getPackID(reference))
	}
	return nil, DescribeDamage(reference, "the checksum does not match")
}

func (repository *Repository) decodeBlob(reference *backuppb.BlobReference, stored []byte) ([]byte, error) {
	data, err := repository.key.decrypt(stored)
	if err == nil {
		data, err = repository.decoder.DecodeAll(data, make([]byte, 0, reference.Size))
	}
	if err == nil && len(data) != int(reference.Size) {
		err = fmt.Errorf("the blob has %d bytes: expected %d", len(data), reference.Size)
	}
	if err != nil {
		return nil, DescribeDamage(reference, err.Error())
	}
	return data, nil
}
