package metareader

import (
	"context"
	"errors"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/kivane/kivo/internal/client/metacache"
	"github.com/kivane/kivo/internal/client/router"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/process/suspend"
	"github.com/kivane/kivo/internal/volume"
)

var errMissingFact = errors.New("the response lacks the requested fact")

// Reader is safe for concurrent use.
type Reader struct {
	cache        *metacache.Cache
	getSession   func() *router.Session
	hits, misses prometheus.Counter
	revalidator  *revalidator
	prefetches   *semaphore.Weighted

	mu sync.Mutex
	// flights holds a channel for each key that is being fetched, which is closed afterwards.
	flights map[volume.Key]chan struct{}
}

// New returns a Reader that sends its requests under the session that getSession returns. registerer may be nil.
func New(cache *metacache.Cache, getSession func() *router.Session, registerer prometheus.Registerer) *Reader {
	reads := promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{
		Name: "kivo_client_metadata_reads_total", Help: "Metadata reads, by whether the cache answered them.",
	}, []string{"result"})
	return &Reader{
		cache: cache, getSession: getSession, flights: make(map[volume.Key]chan struct{}),
		prefetches: semaphore.NewWeighted(maxPrefetchCount),
		hits:       reads.WithLabelValues("hit"), misses: reads.WithLabelValues("miss"),
		revalidator: newRevalidator(cache, registerer),
	}
}

// Cache returns the cache that the Reader fills.
func (reader *Reader) Cache() *metacache.Cache { return reader.cache }

// InstallResult caches the facts of an operation's reply, and removes what is older of changedKeys.
func (reader *Reader) InstallResult(reply router.Reply, stamp metacache.Stamp, changedKeys ...volume.Key) {
	reader.install(reply, stamp)
	for _, key := range changedKeys {
		reader.cache.RemoveOlder(key, reply.Response.GetResult().GetIndex())
	}
}

func (reader *Reader) install(reply router.Reply, stamp metacache.Stamp) {
	if reply.Err == nil {
		reader.cache.Install(reply.Response, stamp, getLease(reply))
	}
}

func getLease(reply router.Reply) metacache.Lease {
	if reply.Lease == nil {
		return nil
	}
	return reply.Lease
}

// send sends a read without waiting, and calls handleReply exactly once.
func (reader *Reader) send(request *metapb.Request, handleReply func(router.Reply)) {
	if err := reader.getSession().Send(request, handleReply); err != nil {
		handleReply(router.Reply{Err: err})
	}
}

type withoutLeasesKey struct{}

// WithoutLeases returns a context whose lookups and reads of inodes take no new lease.
func WithoutLeases(ctx context.Context) context.Context {
	return context.WithValue(ctx, withoutLeasesKey{}, true)
}

// fetch sends a read about inode to its shard, and caches the facts of the response.
func (reader *Reader) fetch(ctx context.Context, inode volume.InodeID, request *metapb.Request) (*metapb.Response, metacache.Stamp, error) {
	reader.misses.Inc()
	request.Shard, request.IsUncached = uint32(inode.Shard()), ctx.Value(withoutLeasesKey{}) != nil
	stamp := reader.cache.NewStamp()
	response, err := reader.getSession().Call(ctx, request, func(reply router.Reply) { reader.install(reply, stamp) })
	if errno := response.GetErrno(); errno != 0 {
		err = syscall.Errno(errno)
	}
	return response, stamp, err
}

// Part is what a Query needs in addition to the attributes.
type Part uint8

// The parts of an inode.
const (
	PartNone Part = iota
	// PartExtents is the window of extents that contains Query.Offset.
	PartExtents
	PartXattrs
)

// Query selects an inode, and says which cached snapshots of it are recent enough.
type Query struct {
	Inode  volume.InodeID
	Part   Part
	Offset uint64
	// MinimumIndex is a log index, already answered to this client, that the snapshot must reflect.
	MinimumIndex uint64
	// After bounds a snapshot without a lease: it must have been requested after this tick.
	After metacache.Tick
	// MaxAge, if not 0, also bounds the age of a snapshot without a lease.
	MaxAge time.Duration
	// AcceptsRecalled admits a snapshot whose recall this client has not acknowledged yet.
	AcceptsRecalled bool
	// NeedsTimes asks for the current times and link count of a directory. It excludes a Part.
	NeedsTimes bool
	// AcceptsOutdated admits any snapshot that reflects MinimumIndex.
	AcceptsOutdated bool
}

func (query *Query) isAnsweredBy(view metacache.InodeView) bool {
	if view.Index < query.MinimumIndex || !query.hasPart(view.Inode) || query.NeedsTimes && view.LacksTimes() {
		return false
	}
	if view.IsLeased() || query.AcceptsOutdated || query.AcceptsRecalled && view.IsRecalled {
		return true
	}
	return view.Stamp.Tick > query.After && (query.MaxAge == 0 || suspend.Since(view.Stamp.Time) < query.MaxAge)
}

func (query *Query) hasPart(inode *metacache.Inode) (hasPart bool) {
	switch query.Part {
	case PartExtents:
		_, hasPart = inode.FindWindow(query.Offset)
	case PartXattrs:
		_, hasPart = inode.GetXattrs()
	default:
		hasPart = true
	}
	return hasPart
}

func (query *Query) newRequest() *metapb.Request {
	inode := uint64(query.Inode)
	switch query.Part {
	case PartExtents:
		return &metapb.Request{Kind: &metapb.Request_GetExtents{GetExtents: &metapb.GetExtents{Inode: inode, Offset: query.Offset}}}
	case PartXattrs:
		return &metapb.Request{Kind: &metapb.Request_GetXattrs{GetXattrs: &metapb.GetXattrs{Inode: inode}}}
	default:
		return &metapb.Request{Kind: &metapb.Request_GetInode{GetInode: &metapb.GetInode{Inode: inode, NeedsTimes: query.NeedsTimes}}}
	}
}

// GetInode returns a snapshot that answers query. It fails with ESTALE if the inode does not exist.
func (reader *Reader) GetInode(ctx context.Context, query Query) (view metacache.InodeView, err error) {
	peek := func() (validity metacache.Validity, isCached bool) {
		view, isCached = reader.cache.GetInode(query.Inode)
		validity = view.Validity
		if query.NeedsTimes && view.LacksTimes() {
			// Another caller's request is unlikely to yield the missing lease.
			validity.IsGranted = false
		}
		return validity, isCached && query.isAnsweredBy(view)
	}
	err = reader.load(ctx, volume.InodeKey(query.Inode), peek, func() (err error) {
		view, err = reader.fetchInode(ctx, query)
		return err
	})
	return view, err
}

func (reader *Reader) fetchInode(ctx context.Context, query Query) (metacache.InodeView, error) {
	request := query.newRequest()
	if cached, _ := reader.cache.GetInode(query.Inode); query.NeedsTimes && cached.LacksTimes() {
		request.IsDirectoryHot = reader.cache.RecordUnleasedRequest(query.Inode)
	}
	response, stamp, err := reader.fetch(ctx, query.Inode, request)
	if err != nil {
		return metacache.InodeView{}, err
	}
	if len(response.GetInodes()) == 0 {
		return metacache.InodeView{}, errMissingFact
	}
	fetched := metacache.NewInode(response.GetInodes()[0])
	if query.Part == PartXattrs {
		fetched = fetched.WithXattrs(response.GetXattrs())
		reader.cache.StoreXattrs(fetched.Attributes, response.GetXattrs())
	}
	if !query.hasPart(fetched) {
		return metacache.InodeView{}, errMissingFact
	}
	// Only the cache knows whether the grant has been cancelled since.
	view, isCached := reader.cache.GetInode(query.Inode)
	if isCached && view.Index >= response.GetIndex() && query.hasPart(view.Inode) {
		return view, nil
	}
	return metacache.InodeView{Inode: fetched, Validity: metacache.Validity{Stamp: stamp}, Index: response.GetIndex()}, nil
}

// load calls fetch unless peek finds a usable fact of key, at once or after a wait for another caller's request.
//
// That request was sent before this call, so it helps only if it yields a lease.
// A key whose last answer had none is therefore fetched by each caller.
func (reader *Reader) load(ctx context.Context, key volume.Key, peek func() (metacache.Validity, bool), fetch func() error) error {
	validity, isUsable := peek()
	if !isUsable && validity.NeedsRevalidation {
		// The batch follows this call's own request, which would otherwise wait for it in the replica.
		defer reader.revalidator.handleMiss(reader.getSession(), key.Inode.Shard(), time.Now())
	}
	if !isUsable && (validity.IsGranted || validity.Stamp.Tick == 0) {
		endFlight, err := reader.joinFlight(ctx, key)
		if err != nil {
			return err
		}
		if endFlight != nil {
			defer endFlight()
		}
		_, isUsable = peek()
	}
	if isUsable {
		reader.hits.Inc()
		return nil
	}
	return fetch()
}

// joinFlight waits for the flight of key if there is one, and then returns a nil end.
// Otherwise it starts one, which lasts until end is called.
func (reader *Reader) joinFlight(ctx context.Context, key volume.Key) (end func(), err error) {
	flight, end := reader.startFlight(key)
	if end != nil {
		return end, nil
	}
	return nil, waitForFlight(ctx, flight)
}

func waitForFlight(ctx context.Context, flight chan struct{}) error {
	select {
	case <-flight:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// findFlight returns nil unless key is being fetched.
func (reader *Reader) findFlight(key volume.Key) chan struct{} {
	reader.mu.Lock()
	defer reader.mu.Unlock()
	return reader.flights[key]
}

// startFlight returns the flight of key. end is nil if another caller has started it.
func (reader *Reader) startFlight(key volume.Key) (flight chan struct{}, end func()) {
	reader.mu.Lock()
	defer reader.mu.Unlock()
	if existing, isInFlight := reader.flights[key]; isInFlight {
		return existing, nil
	}
	started := make(chan struct{})
	reader.flights[key] = started
	return started, func() {
		reader.mu.Lock()
		defer reader.mu.Unlock()
		delete(reader.flights, key)
		close(started)
	}
}
