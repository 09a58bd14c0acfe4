package repository

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kivane/kivo/internal/pb/backuppb"
)

// maxUploadCount bounds the full packs that one PackWriter holds in memory.
const maxUploadCount = 6

// PackWriter collects the blobs of one run in packs, and uploads those in the background. It is safe for concurrent use.
type PackWriter struct {
	repository *Repository
	runNumber  uint64
	sentSize   *atomic.Uint64
	// idleBuffers has an element for each further pack that may be started. An element is nil until it is first used.
	idleBuffers chan []byte

	// lock has an element while a goroutine uses the fields below. Its holder may wait for an upload.
	lock chan struct{}
	// current is the pack that takes the next blob, or nil.
	current *pendingPack
	// uploads has each pack that is not known to be durable.
	uploads []*pendingPack
	running sync.WaitGroup
}

type pendingPack struct {
	id   packID
	data []byte
	// err is set before done is closed.
	done chan struct{}
	err  error
}

// NewPackWriter returns a writer that adds the size of each uploaded pack to sentSize.
func (repository *Repository) NewPackWriter(runNumber uint64, sentSize *atomic.Uint64) *PackWriter {
	writer := &PackWriter{
		repository: repository, runNumber: runNumber, sentSize: sentSize,
		idleBuffers: make(chan []byte, maxUploadCount), lock: make(chan struct{}, 1),
	}
	for range maxUploadCount {
		writer.idleBuffers <- nil
	}
	return writer
}

// WriteBlob returns a reference that can be read after the next Flush. ctx must last until then, since it governs uploads.
func (writer *PackWriter) WriteBlob(ctx context.Context, data []byte) (*backuppb.BlobReference, error) {
	if len(data) == 0 || len(data) > MaxBlobSize {
		return nil, fmt.Errorf("the blob has %d bytes: expected 1 to %d", len(data), MaxBlobSize)
	}
	encoder := writer.repository.encoder
	stored, err := writer.repository.key.encrypt(encoder.EncodeAll(data, make([]byte, 0, encoder.MaxEncodedSize(len(data)))))
	if err != nil {
		return nil, err
	}
	digest := sha256.Sum256(stored)
	writer.lock <- struct{}{}
	defer func() { <-writer.lock }()
	if writer.current != nil && len(writer.current.data)+len(stored) > maxPackSize {
		writer.startUploadLocked(ctx)
	}
	if writer.current == nil {
		buffer := <-writer.idleBuffers
		writer.current = &pendingPack{id: packID{writer.runNumber, rand.Uint64()}, data: slices.Grow(buffer, maxPackSize), done: make(chan struct{})}
	}
	pack := writer.current
	reference := &backuppb.BlobReference{
		RunNumber: pack.id.runNumber, PackNonce: pack.id.nonce, Offset: uint32(len(pack.data)), StoredSize: uint32(len(stored)),
		Sha256: digest[:], Size: uint32(len(data)),
	}
	pack.data = append(pack.data, stored...)
	return reference, writer.collectUploadsLocked()
}

func (writer *PackWriter) startUploadLocked(ctx context.Context) {
	pack := writer.current
	writer.current, writer.uploads = nil, append(writer.uploads, pack)
	writer.running.Go(func() {
		defer close(pack.done)
		if pack.err = writer.repository.store.Write(ctx, pack.id.getName(), pack.data); pack.err != nil {
			writer.idleBuffers <- nil // The failed request may still read the buffer.
			return
		}
		writer.sentSize.Add(uint64(len(pack.data)))
		writer.idleBuffers <- pack.data[:0]
	})
}

// collectUploadsLocked drops the durable packs from writer.uploads, and returns the error of any that has failed.
func (writer *PackWriter) collectUploadsLocked() (err error) {
	writer.uploads = slices.DeleteFunc(writer.uploads, func(pack *pendingPack) bool {
		select {
		case <-pack.done:
			if pack.err != nil {
				err = pack.err
			}
			return pack.err == nil
		default:
			return false
		}
	})
	return err
}

// Flush returns nil once every blob that WriteBlob had returned before the call is durable.
func (writer *PackWriter) Flush(ctx context.Context) error {
	writer.lock <- struct{}{}
	if writer.current != nil {
		writer.startUploadLocked(ctx)
	}
	uploads := slices.Clone(writer.uploads)
	<-writer.lock
	for _, pack := range uploads {
		if <-pack.done; pack.err != nil {
			return pack.err
		}
	}
	return nil
}

// Close waits for the uploads in progress. It must follow all other calls.
func (writer *PackWriter) Close() { writer.running.Wait() }
