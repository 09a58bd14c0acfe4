package namespace_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
)

func TestCreateMeetsTheCurrentModeOfItsDirectory(t *testing.T) {
	f := newFixture(t)
	create := newCreate(10, "name", "data")
	create.Create.Caller = &metapb.Caller{Uid: 1000}
	f.requireErrno(syscall.EACCES, f.write(writer, create))
	create.Create.Caller.ApprovedInodes = []uint64{create.Create.Directory}
	f.requireErrno(0, f.write(writer, create))
}

func TestInodeChangesMeetTheCurrentOwnerAndMode(t *testing.T) {
	const owner, previousOwner = 2000, 1000
	f := newFixture(t)
	create := newCreate(10, "name", "data")
	create.Create.Uid, create.Create.Mode = owner, 0o6712
	f.requireErrno(0, f.write(writer, create))
	changeAttributes := func(change *metapb.AttributeChange) *metapb.NamespaceResult {
		return f.write(other, &metapb.Write{Inode: 10, Attributes: change})
	}
	setXattr := func(caller *metapb.Caller) *metapb.NamespaceResult {
		change := &metapb.SetXattr{Inode: 10, Xattr: &metapb.Xattr{Name: []byte("user.name")}, Caller: caller}
		return f.apply(other, nil, &metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_SetXattr{SetXattr: change}})
	}
	bind := func(access uint32) *metapb.NamespaceResult {
		second := newCreate(11, "name", "")
		second.Create.Uid, second.Create.Gid, second.Create.Access = previousOwner, 1, access
		second.Extents, second.Appends = nil, nil
		return f.write(other, second)
	}

	f.requireErrno(syscall.EPERM, changeAttributes(&metapb.AttributeChange{Mode: new(uint32(0o777)), RequiredOwner: new(uint32(previousOwner))}))
	f.requireErrno(syscall.EACCES, setXattr(&metapb.Caller{Uid: previousOwner, Groups: []uint32{0}}))
	f.requireErrno(0, setXattr(&metapb.Caller{Uid: owner}))
	f.requireErrno(syscall.EACCES, bind(posix.AccessRead|posix.AccessWrite))
	f.requireErrno(0, bind(posix.AccessWrite))

	f.requireErrno(0, changeAttributes(&metapb.AttributeChange{ClearsPrivileges: true, RequiredOwner: new(uint32(owner))}))
	attributes, _ := namespace.GetAttributes(f.GetStore(0), 10)
	require.EqualValues(t, syscall.S_IFREG|0o712, attributes.Mode)
}
