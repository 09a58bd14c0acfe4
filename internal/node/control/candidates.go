package control

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/singleflight"

	"github.com/kivane/kivo/internal/pb/controlpb"
)

const candidatePageSize = 1 << 14

// getCandidatePage answers with IsUnknownRound for any round but the current one.
func (collector *collector) getCandidatePage(request *controlpb.CandidateRequest) *controlpb.CandidatePage {
	if collector.current == nil || collector.current.id != request.GetRound() {
		return &controlpb.CandidatePage{IsUnknownRound: true}
	}
	candidates := collector.current.candidates
	candidates = candidates[min(int(request.GetPageIndex())*candidatePageSize, len(candidates)):]
	page, previous := &controlpb.CandidatePage{HasMore: len(candidates) > candidatePageSize}, uint64(0)
	for _, inode := range candidates[:min(len(candidates), candidatePageSize)] {
		page.InodeDeltas, previous = append(page.InodeDeltas, inode-previous), inode
	}
	return page
}

// candidateCache holds the pages of the latest round, so that the leader sends each to a node once, and not once for each mount.
type candidateCache struct {
	fetches singleflight.Group

	mu    sync.Mutex
	round uint64
	pages map[uint32]*controlpb.CandidatePage
}

func (cache *candidateCache) findPage(request *controlpb.CandidateRequest) *controlpb.CandidatePage {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	if cache.round != request.GetRound() {
		return nil
	}
	return cache.pages[request.GetPageIndex()]
}

func (cache *candidateCache) addPage(request *controlpb.CandidateRequest, page *controlpb.CandidatePage) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	if cache.round != request.GetRound() {
		cache.round, cache.pages = request.GetRound(), make(map[uint32]*controlpb.CandidatePage)
	}
	cache.pages[request.GetPageIndex()] = page
}

func (server *clientServer) ListCandidates(ctx context.Context, request *controlpb.CandidateRequest) (*controlpb.CandidatePage, error) {
	cache := &server.service.candidates
	result, err, _ := cache.fetches.Do(fmt.Sprint(request.GetRound(), request.GetPageIndex()), func() (any, error) {
		if page := cache.findPage(request); page != nil {
			return page, nil
		}
		relayed := &controlpb.CandidateRequest{Round: request.GetRound(), PageIndex: request.GetPageIndex()}
		page, err := callLeader(ctx, server.service, peerHedgeDelay, controlpb.ControlPeerClient.ListCandidates, relayed)
		if len(page.GetInodeDeltas()) > 0 {
			cache.addPage(request, page)
		}
		return page, err
	})
	if err != nil {
		return nil, convertError(err)
	}
	page, _ := result.(*controlpb.CandidatePage)
	return page, nil
}

func (server *peerServer) ListCandidates(_ context.Context, request *controlpb.CandidateRequest) (*controlpb.CandidatePage, error) {
	leader, err := server.service.getLeader()
	if err != nil {
		return nil, err
	}
	leader.replica.mu.Lock()
	defer leader.replica.mu.Unlock()
	return leader.collector.getCandidatePage(request), nil
}
