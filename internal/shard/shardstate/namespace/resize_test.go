package namespace_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/volume"
)

func TestOnlyAChangeOfASavedSizeMarksAFileAsResized(t *testing.T) {
	const inode, firstToken, laterToken = 100, 5, 6
	first, later := &metapb.WriteFence{Token: firstToken, IsBuffered: true}, &metapb.WriteFence{Token: laterToken, IsBuffered: true}
	for name, test := range map[string]struct {
		write     *metapb.Write
		isResized bool
	}{
		"next part of the first save":   {&metapb.Write{Fence: first, Extents: newInlineExtent(4, "next")}, false},
		"final hole of the first save":  {&metapb.Write{Fence: first, TruncateSize: new(uint64(9))}, false},
		"next part of a bulk copy":      {&metapb.Write{Fence: &metapb.WriteFence{Token: laterToken}, Extents: newInlineExtent(4, "next")}, false},
		"overwrite of the same size":    {&metapb.Write{Fence: later, Extents: newInlineExtent(0, "next")}, false},
		"truncation to the same size":   {&metapb.Write{Fence: later, TruncateSize: new(uint64(4))}, false},
		"append":                        {&metapb.Write{Fence: first, Appends: newInlineExtent(0, "next")}, true},
		"truncation":                    {&metapb.Write{Fence: first, TruncateSize: new(uint64(3))}, true},
		"rewrite":                       {&metapb.Write{Fence: later, TruncateSize: new(uint64), Extents: newInlineExtent(0, "next")}, true},
		"write beyond the end":          {&metapb.Write{Fence: later, Extents: newInlineExtent(1, "next")}, true},
		"extension by a later truncate": {&metapb.Write{Fence: later, TruncateSize: new(uint64(9))}, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.requireErrno(0, f.write(writer, &metapb.Write{Inode: inode, Create: &metapb.Create{Directory: root, Name: []byte("file")}}))
			f.requireErrno(0, f.write(writer, &metapb.Write{Inode: inode, Fence: first, TruncateSize: new(uint64), Extents: newInlineExtent(0, "data")}))
			test.write.Inode = inode
			f.requireErrno(0, f.write(writer, test.write))
			attributes, _ := namespace.GetAttributes(f.GetStore(0), volume.InodeID(inode))
			require.Equal(t, test.isResized, attributes.IsResized)
		})
	}
}
