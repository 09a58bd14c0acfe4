package chunkclient

import (
	"errors"
	"fmt"
	"time"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/pb/chunkpb"
)

const (
	// collectionTimeout is how long uploads wait for the space of deleted files. It
	// exceeds the time that collection waits for a client that was killed.
	collectionTimeout = time.Minute
	// openFileTimeout replaces it for deleted files that are open. It exceeds the time in which the nodes learn of a close.
	openFileTimeout = 15 * time.Second
	// MaxSpaceWait bounds the wait of one upload while others get the space.
	MaxSpaceWait = 2 * collectionTimeout
)

// ErrSpaceAwaited is the ErrNoSpace of an upload with UploadOptions.ReturnsForSpace that would otherwise have waited.
var ErrSpaceAwaited = fmt.Errorf("%w: the caller must wait", ErrNoSpace)

// refusalPeriod spans uploads that were all refused, because deleted files occupy the space.
type refusalPeriod struct{ startTime, lastTime time.Time }

// getRefusalPeriod returns nil unless one is going on.
func (client *Client) getRefusalPeriod() *refusalPeriod {
	if period := client.refusalPeriod.Load(); period != nil && time.Since(period.lastTime) < collectionTimeout {
		return period
	}
	return nil
}

// hasAwaitedOpenFiles reports whether uploads have waited for openFileTimeout. Deleted files that stay open are awaited only once.
func (client *Client) hasAwaitedOpenFiles() bool {
	period := client.getRefusalPeriod()
	return period != nil && time.Since(period.startTime) >= openFileTimeout
}

func (client *Client) extendRefusalPeriod() {
	extended := &refusalPeriod{startTime: time.Now(), lastTime: time.Now()}
	if period := client.getRefusalPeriod(); period != nil {
		extended.startTime = period.startTime
	}
	client.refusalPeriod.Store(extended)
}

// filterNoSpace takes the outcome of an attempt with header, of an upload that began at start. It makes chunk.ErrAwaitingCollection
// retryable, which slows a writer to the pace of collection. After collectionTimeout with no other result, uploads fail at once.
func (client *Client) filterNoSpace(err error, header *chunkpb.TransferHeader, start time.Time, options UploadOptions) error {
	isAwaitingCollection := errors.Is(err, chunk.ErrAwaitingCollection)
	switch {
	case err != nil && !errors.Is(err, ErrNoSpace):
		return err
	case isAwaitingCollection, err != nil && header.IgnoresOpenFiles:
		client.extendRefusalPeriod()
	default:
		client.refusalPeriod.Store(nil)
	}
	if !isAwaitingCollection {
		client.waitingSince.Store(nil)
		return err
	}
	client.metrics.spaceWaits.Inc()
	if client.waitingSince.CompareAndSwap(nil, new(time.Now())) {
		client.spaceWarnings.Do(func() { client.config.Logger.Warn("uploads are waiting for space", "error", err) })
	}
	switch waitingSince := client.waitingSince.Load(); {
	case waitingSince != nil && time.Since(*waitingSince) >= collectionTimeout || time.Since(start) >= MaxSpaceWait:
		return err
	case options.ReturnsForSpace:
		return fmt.Errorf("%w: %w", ErrSpaceAwaited, err)
	}
	return fmt.Errorf("%w: %s", ErrUnavailable, err.Error())
}
