package namespace_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace/namespacetest"
	"github.com/kivane/kivo/internal/volume"
)

func TestObservedIndexBlocksOnlyWhatDestroysALaterChange(t *testing.T) {
	const inode = 100
	newUnlink := func(expectedInode uint64) *metapb.NamespaceOperation {
		step := &metapb.EntryStep{Directory: root, Name: []byte("file"), ExpectedInode: expectedInode, ReplacesAnyLocalFile: true}
		return &metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_Transaction{Transaction: &metapb.Transaction{Entries: []*metapb.EntryStep{step}}}}
	}
	truncation := namespacetest.WrapWrite(&metapb.Write{Inode: inode, TruncateSize: new(uint64)})
	for name, test := range map[string]struct {
		operation   *metapb.NamespaceOperation
		lastWriter  volume.SessionID
		version     volume.ClusterVersion
		isUnblocked bool
	}{
		"unlink":                  {operation: newUnlink(inode), lastWriter: other},
		"unlink of another inode": {operation: newUnlink(inode + 1), lastWriter: writer},
		"truncation":              {operation: truncation, lastWriter: other},
		"unlink after own write":  {operation: newUnlink(inode), lastWriter: writer, isUnblocked: true},
		"version 4":               {operation: truncation, lastWriter: other, version: volume.ClusterVersion4, isUnblocked: true},
		"append": {
			operation: namespacetest.WrapWrite(&metapb.Write{Inode: inode, Appends: newInlineExtent(0, "next")}), lastWriter: other, isUnblocked: true,
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.version = test.version
			f.requireErrno(0, f.write(writer, newCreate(inode, "file", "first")))
			f.requireErrno(0, f.write(test.lastWriter, &metapb.Write{Inode: inode, Fence: &metapb.WriteFence{Token: 5}, Extents: newInlineExtent(0, "later")}))
			attributes, _ := namespace.GetAttributes(f.GetStore(0), inode)
			applyWithIndex := func(index uint64) *metapb.NamespaceResult {
				return f.Apply(namespace.Context{Version: f.version, Session: writer, Sequence: 10, ObservedIndex: index, QueuesIfBlocked: true}, test.operation)
			}
			result := applyWithIndex(attributes.Version - 1)
			if !test.isUnblocked {
				require.Nil(t, result)
				require.Equal(t, test.operation.GetWrite() == nil, namespace.GetWaiter(f.GetStore(0), writer, 10) != nil)
				result = applyWithIndex(attributes.Version)
			}
			f.requireErrno(0, result)
		})
	}
}
