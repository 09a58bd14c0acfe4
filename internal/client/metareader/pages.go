package metareader

import (
	"context"
	"slices"
	"syscall"

	"github.com/kivane/kivo/internal/client/metacache"
	"github.com/kivane/kivo/internal/client/router"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// Page is a request for one page of a listing.
type Page struct{ replies chan router.Reply }

// StartPage sends request without waiting. The Page may be dropped without a call to Wait.
func (reader *Reader) StartPage(request *metapb.ReadDirectory) *Page {
	reader.misses.Inc()
	page, stamp := &Page{make(chan router.Reply, 1)}, reader.cache.NewStamp()
	message := newPageRequest(request)
	if len(request.GetAfterName()) == 0 {
		message.IsDirectoryHot = reader.cache.RecordUnleasedRequest(volume.InodeID(request.GetDirectory()))
	}
	reader.send(message, func(reply router.Reply) {
		reader.installPage(reply, stamp)
		page.replies <- reply
	})
	return page
}

func newPageRequest(request *metapb.ReadDirectory) *metapb.Request {
	return &metapb.Request{Shard: uint32(volume.InodeID(request.GetDirectory()).Shard()), Kind: &metapb.Request_ReadDirectory{ReadDirectory: request}}
}

// installPage leaves out names without a lease. They answer no later call, and those of a large directory would evict everything else.
func (reader *Reader) installPage(reply router.Reply, stamp metacache.Stamp) {
	if response := reply.Response; response != nil {
		leased := slices.DeleteFunc(slices.Clone(response.GetNames()), func(fact *metapb.NameState) bool { return !fact.GetIsLeased() })
		reader.cache.Install(&metapb.Response{Index: response.GetIndex(), Names: leased, Inodes: response.GetInodes()}, stamp, getLease(reply))
	}
}

// Wait returns the response. It is called at most once.
func (page *Page) Wait(ctx context.Context) (*metapb.Response, error) {
	select {
	case reply := <-page.replies:
		if errno := reply.Response.GetErrno(); errno != 0 {
			return nil, syscall.Errno(errno)
		}
		return reply.Response, reply.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
