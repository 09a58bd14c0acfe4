package scope

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// nonOperands has the fixed64 fields of a request, which is the type of every inode number, that give no access to an inode.
// A name stands for all fields below it.
var nonOperands = []string{
	// These are no inode numbers, or the node overwrites them.
	"Request.position", "WatchDirectory.after", "Operation.tenant", "GetUsage.tenant", "Transaction.tenant", "Attributes.tenant", "WriterUpdate.id",
	"Create.lost_session", "LabelInode.tenant",
	// Apply only compares these with what an operand holds.
	"Caller.approved_inodes", "ParentCheck.parent", "PathCheck.inode", "NameState.entry", "LabelInode.parent",
	// Apply ignores the parent of a template, and accepts only the session's own chunks.
	"Attributes.parent", "Extent.chunk", "Write.unconfirmed_chunks", "Write.abandoned_chunks",
}

// visitNumberPaths calls visit for each path from message to a fixed64 field. A message type occurs at most twice on a path.
func visitNumberPaths(message protoreflect.MessageDescriptor, path []protoreflect.FieldDescriptor, visit func([]protoreflect.FieldDescriptor)) {
	for index := range message.Fields().Len() {
		field := message.Fields().Get(index)
		switch extended := append(slices.Clip(path), field); {
		case slices.Contains(nonOperands, string(message.Name()+"."+field.Name())), slices.Contains(path, field):
		case field.Kind() == protoreflect.Fixed64Kind:
			visit(extended)
		case field.Message() != nil:
			visitNumberPaths(field.Message(), extended, visit)
		}
	}
}

// buildRequest returns a request in which only the fields of path are set, and the last to number if it is no message.
func buildRequest(path []protoreflect.FieldDescriptor, number uint64) *metapb.Request {
	request := &metapb.Request{}
	message := request.ProtoReflect()
	for _, field := range path {
		switch {
		case field.Message() != nil && field.IsList():
			message = message.Mutable(field).List().AppendMutable().Message()
		case field.Message() != nil:
			message = message.Mutable(field).Message()
		case field.IsList():
			message.Mutable(field).List().Append(protoreflect.ValueOfUint64(number))
		default:
			message.Set(field, protoreflect.ValueOfUint64(number))
		}
	}
	return request
}

func TestEveryRequestFieldIsClassified(t *testing.T) {
	const foreignInode = 77
	pathCount := 0
	visitNumberPaths((*metapb.Request)(nil).ProtoReflect().Descriptor(), nil, func(path []protoreflect.FieldDescriptor) {
		request := buildRequest(path, foreignInode)
		assert.True(t, request.HasOperand(func(inode uint64) bool { return inode == foreignInode }),
			"add %s to Request.HasOperand, or to nonOperands if it gives no access: %v", path[len(path)-1].FullName(), request)
		assert.False(t, request.HasOperand(func(uint64) bool { return false }), "HasOperand lacks the kind of %v", request)
		pathCount++
	})
	assert.Greater(t, pathCount, 30)
}

func listKinds(message protoreflect.ProtoMessage) (kinds []protoreflect.FieldDescriptor) {
	fields := message.ProtoReflect().Descriptor().Oneofs().ByName("kind").Fields()
	for index := range fields.Len() {
		kinds = append(kinds, fields.Get(index))
	}
	return kinds
}

func TestReadOnlyScopeAdmitsOnlyReads(t *testing.T) {
	var admitted []string
	for _, kind := range listKinds(&metapb.Request{}) {
		if RefuseChange(buildRequest([]protoreflect.FieldDescriptor{kind}, 0)) == nil {
			admitted = append(admitted, string(kind.Name()))
		}
	}
	assert.ElementsMatch(t, strings.Fields("lookup get_inode read_directory get_extents get_xattrs revalidate get_usage watch_directory"), admitted)

	exclusive := &metapb.LockRange{Mode: metapb.LockMode_LOCK_MODE_EXCLUSIVE}
	for _, lock := range []*metapb.LockOperation{
		{Kind: metapb.LockKind_LOCK_KIND_MAPPING}, {Claim: metapb.LockMode_LOCK_MODE_SHARED}, {Reclaims: []*metapb.LockRange{exclusive}},
		{Requests: []*metapb.LockRequest{{Range: exclusive}}},
	} {
		operation := &metapb.Operation{Kind: &metapb.Operation_Lock{Lock: lock}}
		assert.NotNil(t, RefuseChange(&metapb.Request{Kind: &metapb.Request_Operation{Operation: operation}}), "%v", lock)
	}
}

func TestTenantStreamAcceptsOnlyItsOwnGrants(t *testing.T) {
	signer := Signer{Key: []byte("key"), Tenant: 1}
	stream := NewTenantStream(signer, 5)
	stream.AddGrants([]*metapb.InodeRangeGrant{
		signer.GrantInodeRange(5, 10), signer.GrantInodeRange(6, 11), Signer{Key: signer.Key, Tenant: 2}.GrantInodeRange(5, 12), {InodeRange: 13}, nil,
	})
	for inodeRange := uint32(10); inodeRange <= 13; inodeRange++ {
		write := &metapb.Write{Inode: uint64(volume.NewInodeID(3, inodeRange, 1)), Create: &metapb.Create{}}
		create := &metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_Write{Write: write}}
		batch := &metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_Batch{Batch: &metapb.Batch{Operations: []*metapb.NamespaceOperation{create}}}}
		for _, operation := range []*metapb.NamespaceOperation{create, batch} {
			refusal, _ := stream.CheckRequest(&metapb.Request{Kind: &metapb.Request_Operation{Operation: metapb.NewOperation(operation)}})
			assert.Equal(t, inodeRange == 10, refusal == nil, "range %d", inodeRange)
		}
	}
}
