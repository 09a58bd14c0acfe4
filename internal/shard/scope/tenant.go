package scope

import (
	"slices"
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/volume"
)

// TenantStream checks what the shard of a request cannot, for one stream of a tenant's session: the numbers of new inodes, and
// inodes of other shards. The shard checks the labels of its own inodes.
type TenantStream struct {
	Signer
	session uint64
	// ranges has the session's inode ranges. Only the goroutine that receives the stream uses it.
	ranges map[uint32]bool
}

// NewTenantStream returns the state of a stream that has shown no grant yet.
func NewTenantStream(signer Signer, session volume.SessionID) *TenantStream {
	return &TenantStream{Signer: signer, session: uint64(session), ranges: map[uint32]bool{}}
}

// AddGrants ignores a grant that is not genuine.
func (stream *TenantStream) AddGrants(grants []*metapb.InodeRangeGrant) {
	for _, grant := range grants {
		if grant.GetSignature() == stream.GrantInodeRange(stream.session, grant.GetInodeRange()).Signature {
			stream.ranges[grant.InodeRange] = true
		}
	}
}

func (stream *TenantStream) isOwnNumber(inode uint64) bool {
	return stream.ranges[volume.InodeID(inode).Range()]
}

// CheckRequest returns the refusal of request, or the steps whose inodes, of other shards, the node must verify first.
func (stream *TenantStream) CheckRequest(request *metapb.Request) (refusal *metapb.Response, remoteLinks []*metapb.EntryStep) {
	shard, operation := volume.ShardID(request.Shard), request.GetOperation().GetNamespace()
	isInvalid := func(nested *metapb.NamespaceOperation) bool {
		return stream.takesForeignNumber(nested) || len(listRemoteLinks(shard, nested.GetTransaction())) > 0
	}
	// A lease by name has no inode to check, and only clients of version 3 ask for one. A nested batch fails at apply.
	if len(request.GetAcquireWriteLease().GetName()) > 0 || stream.takesForeignNumber(operation) ||
		slices.ContainsFunc(operation.GetBatch().GetOperations(), isInvalid) {
		return NewInvalidResponse(request, "the certificate of a tenant does not permit the request"), nil
	}
	return nil, listRemoteLinks(shard, operation.GetTransaction())
}

// takesForeignNumber reports whether operation creates an inode with a number that another session may use.
func (stream *TenantStream) takesForeignNumber(operation *metapb.NamespaceOperation) bool {
	write, template := operation.GetWrite(), operation.GetTransaction().GetNewInode()
	return write.GetCreate() != nil && !stream.isOwnNumber(write.Inode) || template != nil && !stream.isOwnNumber(template.Inode)
}

// listRemoteLinks returns the steps that give an existing inode of another shard an entry in shard, unless it loses one there.
// Its own shard checks it too, but the client decides the outcome of its transaction, and could ignore that vote.
func listRemoteLinks(shard volume.ShardID, transaction *metapb.Transaction) (links []*metapb.EntryStep) {
	isLocal := func(inode uint64) bool { return volume.InodeID(inode).Shard() == shard }
	steps := transaction.GetEntries()
	steps = steps[:min(len(steps), posix.MaxEntryStepCount)]
	for _, step := range steps {
		inode := step.GetInode()
		hasLocalEntry := func(other *metapb.EntryStep) bool {
			return other.GetExpectedInode() == inode && isLocal(other.GetDirectory())
		}
		isNew := inode == transaction.NewInode.GetInode()
		if inode != 0 && isLocal(step.GetDirectory()) && !isLocal(inode) && !isNew && !slices.ContainsFunc(steps, hasLocalEntry) {
			links = append(links, step)
		}
	}
	return links
}

// SubstituteRefusal makes a transaction fail whose remote inode is missing, foreign or of another type. The refusal goes through the log, because
// request may repeat an operation that has applied. A rename is planned again, since its source may have changed.
func SubstituteRefusal(request *metapb.Request) {
	operation, errno := request.GetOperation().GetNamespace(), syscall.ENOENT
	if len(operation.GetTransaction().GetEntries()) > 1 {
		errno = syscall.EAGAIN
	}
	operation.Kind = &metapb.NamespaceOperation_Refusal{Refusal: uint32(errno)}
}

// FilterMessage returns what the tenant receives in place of message: its extents have tickets, and it describes no foreign inode.
// The latter takes a broken invariant, since a tenant's directories name only its own inodes.
func (signer Signer) FilterMessage(message *metapb.ServerMessage) *metapb.ServerMessage {
	response := message.GetResponse()
	for _, fact := range response.GetInodes() {
		if signer.isForeign(fact.Attributes) {
			stale := &metapb.Response{Id: response.Id, Errno: uint32(syscall.ESTALE), Position: response.Position}
			if response.Result != nil {
				stale.Result = &metapb.OperationResult{Namespace: &metapb.NamespaceResult{Errno: stale.Errno}}
			}
			return &metapb.ServerMessage{Kind: &metapb.ServerMessage_Response{Response: stale}}
		}
		signer.AddTickets(fact.Extents)
	}
	return message
}

func (signer Signer) isForeign(attributes *metapb.Attributes) bool {
	return attributes.GetTenant() != uint64(signer.Tenant)
}

// FilterDescriptions makes each foreign inode absent, and adds tickets to the others.
func (signer Signer) FilterDescriptions(descriptions []*metapb.EntryDescription) {
	for index, description := range descriptions {
		if description.Attributes != nil && signer.isForeign(description.Attributes) {
			descriptions[index] = &metapb.EntryDescription{IsAbsent: true}
		}
		signer.AddTickets(descriptions[index].Extents)
	}
}
