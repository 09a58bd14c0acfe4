package metareader

import (
	"context"
	"time"

	"github.com/kivane/kivo/internal/client/metacache"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// frequentLookupInterval is the longest time between two lookups of a name that a kernel timeout would have covered.
const frequentLookupInterval = time.Second

// Lookup returns a state that the name in key had after start.
func (reader *Reader) Lookup(ctx context.Context, key volume.Key, start metacache.Tick) (view metacache.NameView, err error) {
	var isCached bool
	peek := func() (metacache.Validity, bool) {
		if view, isCached = reader.cache.GetName(key); view.IsTrueAfter(start) {
			return view.Validity, true
		}
		if stamp := reader.cache.NewStamp(); reader.proveAbsence(key) {
			view = metacache.NameView{Validity: metacache.Validity{Stamp: stamp}}
			return view.Validity, true
		}
		return view.Validity, false
	}
	if flight := reader.findFlight(volume.ListingKey(key.Inode)); flight != nil {
		if _, isUsable := peek(); isUsable {
			reader.hits.Inc()
			return view, nil
		}
		if err := waitForFlight(ctx, flight); err != nil {
			return view, err
		}
	}
	err = reader.load(ctx, key, peek, func() (err error) {
		view, err = reader.fetchName(ctx, key, start, isCached)
		return err
	})
	return view, err
}

// proveAbsence reports whether a leased listing lacks the name. It then fetches a lease
// on a name that is looked up often, since only that lets the kernel cache the absence.
func (reader *Reader) proveAbsence(key volume.Key) bool {
	previousTime, isAbsent := reader.cache.ProveAbsence(key)
	if isAbsent && time.Since(previousTime) < frequentLookupInterval {
		reader.prefetch(key, newLookupRequest(key), reader.install)
	}
	return isAbsent
}

func newLookupRequest(key volume.Key) *metapb.Request {
	return &metapb.Request{Kind: &metapb.Request_Lookup{Lookup: &metapb.Lookup{Directory: uint64(key.Inode), Name: []byte(key.Name)}}}
}

func (reader *Reader) fetchName(ctx context.Context, key volume.Key, start metacache.Tick, isCached bool) (metacache.NameView, error) {
	request, isBeingChanged := newLookupRequest(key), reader.cache.IsBeingChanged(key.Inode)
	// This client will probably create a name that it has never seen, and would then have to release the lease.
	request.GetLookup().IsAbsenceUncached = isBeingChanged && !isCached
	response, stamp, err := reader.fetch(ctx, key.Inode, request)
	if err != nil {
		return metacache.NameView{}, err
	}
	if len(response.GetNames()) == 0 {
		return metacache.NameView{}, errMissingFact
	}
	entry := response.GetNames()[0].GetEntry()
	if entryCount := int(response.GetQuietEntryCount()); entryCount > 0 && (entry.GetInode() != 0 || !isBeingChanged) {
		reader.recordMiss(key.Inode, entryCount)
	}
	if view, _ := reader.cache.GetName(key); view.IsTrueAfter(start) {
		return view, nil
	}
	return metacache.NameView{Validity: metacache.Validity{Stamp: stamp}, Inode: volume.InodeID(entry.GetInode()), Type: entry.GetType()}, nil
}
