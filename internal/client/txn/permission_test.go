package txn_test

import (
	"context"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/client/txn"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace/namespacetest"
	"github.com/kivane/kivo/internal/volume"
)

const callerUID, strangerUID, callerGroup = 1000, 2000, 50

// permissionFixture has a sticky directory and an open one, both root's and in shard 0.
type permissionFixture struct {
	*testing.T
	admin, user  *namespacetest.Client
	ctx          context.Context
	sticky, open volume.InodeID
}

func runPermissionTest(t *testing.T, test func(*permissionFixture)) {
	synctest.Test(t, func(t *testing.T) {
		tr := newTree(t)
		f := &permissionFixture{T: t, admin: tr.NewClient(1, 0), user: tr.NewClient(2, 0)}
		f.ctx = txn.WithCaller(t.Context(), &metapb.Caller{Uid: callerUID, Groups: []uint32{callerGroup}})
		f.sticky = f.create(newName(volume.RootInode, "sticky"), syscall.S_IFDIR|0o1777, 0, 0)
		f.open = f.create(newName(volume.RootInode, "open"), syscall.S_IFDIR|0o777, 0, 0)
		test(f)
		tr.waitForResolutions()
		tr.RequireConsistent()
	})
}

// create gives name a new inode of shard, in place of any that it has.
func (f *permissionFixture) create(name txn.Name, mode, uid uint32, shard volume.ShardID) volume.InodeID {
	parent, err := f.admin.MakeDirectory(volume.RootInode, "staging", shard)
	require.NoError(f, err)
	created, err := f.admin.Coordinator.Create(f.Context(), newName(parent, "new"), txn.NewInode{Mode: mode, UID: uid, GID: callerGroup, Shard: &shard})
	require.NoError(f, err)
	_, err = f.admin.Coordinator.Rename(f.Context(), newName(parent, "new"), name, 0)
	require.NoError(f, err)
	_, err = f.admin.Coordinator.Rmdir(f.Context(), newName(volume.RootInode, "staging"))
	require.NoError(f, err)
	return volume.InodeID(created.Inode)
}

func (f *permissionFixture) rename(from, to txn.Name, flags uint32) error {
	_, err := f.user.Coordinator.Rename(f.ctx, from, to, flags)
	return err
}

func TestStickyBitProtectsTheInodeThatApplyMeets(t *testing.T) {
	type removal struct {
		mode   uint32
		remove func(f *permissionFixture, name, own txn.Name) error
	}
	for description, removal := range map[string]removal{
		"unlink": {syscall.S_IFREG, func(f *permissionFixture, name, _ txn.Name) error {
			_, err := f.user.Coordinator.Unlink(f.ctx, name)
			return err
		}},
		"rmdir": {syscall.S_IFDIR, func(f *permissionFixture, name, _ txn.Name) error {
			_, err := f.user.Coordinator.Rmdir(f.ctx, name)
			return err
		}},
		"rename source":   {syscall.S_IFREG, func(f *permissionFixture, name, own txn.Name) error { return f.rename(name, own, 0) }},
		"rename target":   {syscall.S_IFREG, func(f *permissionFixture, name, own txn.Name) error { return f.rename(own, name, 0) }},
		"exchange target": {syscall.S_IFREG, func(f *permissionFixture, name, own txn.Name) error { return f.rename(own, name, txn.RenameExchange) }},
	} {
		t.Run(description, func(t *testing.T) {
			for shard := range volume.ShardID(2) {
				runPermissionTest(t, func(f *permissionFixture) {
					name, own := newName(f.sticky, "name"), newName(f.open, "own")
					f.create(own, syscall.S_IFREG, callerUID, 0)
					f.create(name, removal.mode|0o777, callerUID, 0)
					_, err := f.user.Lookup(f.ctx, name)
					require.NoError(f, err)

					protected := f.create(name, removal.mode|0o777, strangerUID, shard)
					require.ErrorIs(f, removal.remove(f, name, own), syscall.EPERM)
					entry, err := f.admin.Lookup(f.Context(), name)
					require.NoError(f, err)
					require.EqualValues(f, protected, entry.Inode)

					f.create(name, removal.mode|0o777, callerUID, shard)
					require.NoError(f, removal.remove(f, name, own))
				})
			}
		})
	}
}

func TestCallerNeedsWritePermission(t *testing.T) {
	runPermissionTest(t, func(f *permissionFixture) {
		moved, target := newName(f.open, "moved"), newName(f.sticky, "moved")
		closed := f.create(moved, syscall.S_IFDIR|0o757, strangerUID, 1)
		require.ErrorIs(f, f.rename(moved, target, 0), syscall.EACCES, "a move writes the directory's parent entry")
		_, err := f.user.Coordinator.Create(f.ctx, newName(closed, "child"), txn.NewInode{Mode: syscall.S_IFIFO})
		require.ErrorIs(f, err, syscall.EACCES)
		require.NoError(f, f.rename(moved, newName(f.open, "renamed"), 0))

		f.create(moved, syscall.S_IFDIR|0o775, strangerUID, 1)
		require.NoError(f, f.rename(moved, target, 0), "the caller's group may write")
	})
}

func TestApprovedInodeIsExempt(t *testing.T) {
	runPermissionTest(t, func(f *permissionFixture) {
		name := newName(f.sticky, "name")
		approved := f.create(name, syscall.S_IFREG, strangerUID, 0)
		_, err := f.user.Coordinator.Unlink(txn.WithCaller(f.Context(), &metapb.Caller{Uid: callerUID, ApprovedInodes: []uint64{uint64(approved)}}), name)
		require.NoError(f, err)
	})
}

func TestMkdirInOtherShardInheritsTheGroupThatApplyMeets(t *testing.T) {
	for name, test := range map[string]struct {
		mode, expectedMode, expectedGID uint32
		change                          *metapb.AttributeChange
	}{
		"new group":   {syscall.S_ISGID, syscall.S_ISGID, 51, &metapb.AttributeChange{Gid: new(uint32(51))}},
		"bit cleared": {syscall.S_ISGID, 0, 7, &metapb.AttributeChange{Mode: new(uint32(0o777))}},
		"bit set":     {0, syscall.S_ISGID, callerGroup, &metapb.AttributeChange{Mode: new(uint32(syscall.S_ISGID | 0o777))}},
	} {
		t.Run(name, func(t *testing.T) {
			runPermissionTest(t, func(f *permissionFixture) {
				parent := f.create(newName(volume.RootInode, "parent"), syscall.S_IFDIR|test.mode|0o777, 0, 0)
				f.user.Intercept = func(volume.ShardID, *metapb.NamespaceOperation) time.Duration { return time.Second }
				var changer sync.WaitGroup
				defer changer.Wait()
				changer.Go(func() {
					time.Sleep(time.Second / 2)
					_, err := f.admin.ApplyChain([]*metapb.Write{{Inode: uint64(parent), Attributes: test.change}})
					assert.NoError(f, err)
				})
				child := txn.NewInode{Mode: syscall.S_IFDIR | 0o755, GID: 7, Shard: new(volume.ShardID(1))}
				created, err := f.user.Coordinator.Create(f.Context(), newName(parent, "child"), child)
				require.NoError(f, err)
				assert.Equal(f, test.expectedGID, created.Gid)
				assert.Equal(f, test.expectedMode, created.Mode&syscall.S_ISGID)
			})
		})
	}
}
