package shard_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

func newChmod(inode uint64, mode uint32) *metapb.Request {
	return newAttributeChange(inode, &metapb.AttributeChange{Mode: &mode})
}

func TestRefusalWaitsForChangeThatCausedIt(t *testing.T) {
	caller := &metapb.Caller{Uid: 1000}
	newMkdir := func(sim *simulation, directory uint64, checks ...*metapb.PathCheck) *metapb.Request {
		sim.lastInode++
		return newTransaction(&metapb.Transaction{
			Entries:  []*metapb.EntryStep{{Directory: directory, Name: []byte("new"), Inode: sim.lastInode, Type: syscall.S_IFDIR}},
			NewInode: &metapb.Attributes{Inode: sim.lastInode, Mode: syscall.S_IFDIR | 0o755}, Caller: caller, PathChecks: checks,
		})
	}
	newCreate := func(sim *simulation, directory uint64, name string) *metapb.Request {
		request := sim.newCreate(directory, name)
		create := request.GetOperation().GetNamespace().GetWrite().Create
		create.Caller, create.Uid, create.Gid = caller, caller.Uid, caller.Uid
		return request
	}
	// tree has the inodes of /top, /top/empty and /top/file.
	type tree struct{ top, empty, file uint64 }
	getPath := func(inodes tree) []*metapb.PathCheck {
		return []*metapb.PathCheck{{Directory: inodes.top, Name: []byte("empty"), Inode: inodes.empty}}
	}
	// Each change returns a request, and a key of it that a slow client caches.
	chmodTop := func(inodes tree) (*metapb.Request, volume.Key) {
		return newChmod(inodes.top, 0o700), volume.InodeKey(volume.InodeID(inodes.top))
	}
	cases := map[string]struct {
		newChange  func(inodes tree) (*metapb.Request, volume.Key)
		newRefused func(sim *simulation, inodes tree) *metapb.Request
		errno      syscall.Errno
	}{
		"mkdir after chmod": {chmodTop, func(sim *simulation, inodes tree) *metapb.Request { return newMkdir(sim, inodes.top) }, syscall.EACCES},
		"create after chmod": {
			chmodTop, func(sim *simulation, inodes tree) *metapb.Request { return newCreate(sim, inodes.top, "new") }, syscall.EACCES,
		},
		"batch after chmod": {
			chmodTop, func(sim *simulation, inodes tree) *metapb.Request { return newBatch(newCreate(sim, inodes.top, "new")) }, syscall.EACCES,
		},
		"path check after chmod": {
			chmodTop, func(sim *simulation, inodes tree) *metapb.Request {
				return newMkdir(sim, inodes.empty, getPath(inodes)...)
			}, syscall.EACCES,
		},
		"guard after chmod": {chmodTop, func(sim *simulation, inodes tree) *metapb.Request {
			request := newBatch(newCreate(sim, inodes.empty, "new"))
			request.GetOperation().GetNamespace().GetBatch().Guard = &metapb.Transaction{GuardedInode: inodes.empty, Caller: caller, PathChecks: getPath(inodes)}
			return request
		}, syscall.EACCES},
		"path check after rename": {func(inodes tree) (*metapb.Request, volume.Key) {
			return newMove(inodes.top, root, "empty", inodes.empty, syscall.S_IFDIR), volume.NameKey(volume.InodeID(inodes.top), "empty")
		}, func(sim *simulation, inodes tree) *metapb.Request {
			return newMkdir(sim, inodes.top, getPath(inodes)...)
		}, syscall.ENOENT},
		"create after rmdir": {func(inodes tree) (*metapb.Request, volume.Key) {
			return newUnlink(inodes.top, "empty", inodes.empty), volume.NameKey(volume.InodeID(inodes.top), "empty")
		}, func(sim *simulation, inodes tree) *metapb.Request { return newCreate(sim, inodes.empty, "new") }, syscall.ENOENT},
		"bind after chmod": {func(inodes tree) (*metapb.Request, volume.Key) {
			return newChmod(inodes.file, 0o400), volume.InodeKey(volume.InodeID(inodes.file))
		}, func(sim *simulation, inodes tree) *metapb.Request { return newCreate(sim, inodes.top, "file") }, syscall.EACCES},
		"unlink of an unpredicted inode after chown": {func(inodes tree) (*metapb.Request, volume.Key) {
			return newAttributeChange(inodes.file, &metapb.AttributeChange{Uid: new(caller.Uid + 1)}), volume.InodeKey(volume.InodeID(inodes.file))
		}, func(_ *simulation, inodes tree) *metapb.Request {
			step := &metapb.EntryStep{Directory: inodes.top, Name: []byte("file"), ReplacesAnyLocalFile: true, RequiresOwnership: true}
			return newTransaction(&metapb.Transaction{Entries: []*metapb.EntryStep{step}, Caller: caller})
		}, syscall.EPERM},
	}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, func(t *testing.T, sim *simulation) {
				writer, refused, reader := sim.connectClient(east), sim.connectClient(west), sim.connectSlowClient(europe)
				top := writer.makeDirectory(root, "top")
				inodes := tree{top, writer.makeDirectory(top, "empty"), writer.createFile(top, "file")}
				writer.execute(newChmod(top, syscall.S_ISVTX|0o777))
				writer.execute(newChmod(inodes.empty, 0o777))
				writer.execute(newAttributeChange(inodes.file, &metapb.AttributeChange{Uid: &caller.Uid}))
				// Europe leases no listing of a busy directory. An answer would wait for its recall in any case.
				for range 8 {
					writer.execute(newUnlink(inodes.empty, "busy", writer.createFile(inodes.empty, "busy")))
				}
				change, key := testCase.newChange(inodes)
				if key.Kind == volume.KindName {
					reader.cacheName(uint64(key.Inode), key.Name)
				} else {
					reader.cacheInode(uint64(key.Inode))
				}
				writer.startRequest(change)
				sim.advanceTime(5 * oneWayDelay)
				require.True(t, reader.isCached(key))

				result := sim.awaitResponse(refused.startRequest(testCase.newRefused(sim, inodes))).Result.Namespace
				if len(result.Results) > 0 {
					result = result.Results[0]
				}
				require.Equal(t, testCase.errno, syscall.Errno(result.Errno))
				require.False(t, reader.isCached(key), "the refusal was answered while a client could use the previous value of %v", key)
			})
		})
	}
}
