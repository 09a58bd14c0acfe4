package txn

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/volume"
)

// Path is an immutable sequence of directory entries by which a walk has reached an inode. nil is the empty path.
type Path struct {
	parent *Path
	check  *metapb.PathCheck
}

// Extend returns path followed by name, which holds inode.
func (path *Path) Extend(name Name, inode volume.InodeID) *Path {
	return &Path{path, &metapb.PathCheck{Directory: uint64(name.Directory), Name: []byte(name.Name), Inode: uint64(inode)}}
}

func (path *Path) listChecks() (checks []*metapb.PathCheck) {
	for ; path != nil; path = path.parent {
		checks = append(checks, path.check)
	}
	return checks
}

// namedLevelCount is the number of entries at the start of a path that WithAncestryChecks leaves as they are.
const namedLevelCount = 64

type (
	pathKey          struct{}
	ancestryCheckKey struct{}
)

// WithAncestryChecks returns a context for the removal of a tree. Below namedLevelCount, its paths only require that each directory
// is still inside the tree, under any name. So their size does not grow with the depth.
func WithAncestryChecks(ctx context.Context) context.Context {
	return context.WithValue(ctx, ancestryCheckKey{}, true)
}

// listPathChecks returns the checks of the path of ctx, from its end.
func (c *Coordinator) listPathChecks(ctx context.Context) []*metapb.PathCheck {
	checks := GetPath(ctx).listChecks()
	if len(checks) <= namedLevelCount || ctx.Value(ancestryCheckKey{}) == nil || !c.backend.GetClusterVersion().HasAncestryChecks() {
		return checks
	}
	var merged []*metapb.PathCheck
	for _, check := range checks[:len(checks)-namedLevelCount] {
		switch last := len(merged) - 1; {
		case volume.InodeID(check.Directory).Shard() != volume.InodeID(check.Inode).Shard():
			merged = append(merged, check)
		case last >= 0 && merged[last].Name == nil && merged[last].Directory == check.Inode:
			merged[last].Directory = check.Directory
		default:
			merged = append(merged, &metapb.PathCheck{Directory: check.Directory, Inode: check.Inode})
		}
	}
	return append(merged, checks[len(checks)-namedLevelCount:]...)
}

// WithPath returns a context whose operations fail with ENOENT unless every entry of path holds when they commit.
func WithPath(ctx context.Context, path *Path) context.Context {
	return context.WithValue(ctx, pathKey{}, path)
}

// GetPath returns the path that WithPath has set, or nil.
func GetPath(ctx context.Context) *Path {
	path, _ := ctx.Value(pathKey{}).(*Path)
	return path
}

// SendFunc executes a batch with guard, which may be nil. It returns an error if the outcome is unknown.
type SendFunc func(guard *metapb.Transaction) (*metapb.NamespaceResult, error)

// RunGuarded executes a batch in the shard of inode, under the path and the caller of ctx.
func (c *Coordinator) RunGuarded(ctx context.Context, inode volume.InodeID, send SendFunc) (*metapb.NamespaceResult, error) {
	checks, caller := c.listPathChecks(ctx), GetCaller(ctx)
	if checks == nil && caller == nil {
		return send(nil)
	}
	backoff := wait.Backoff{Min: minBackoff, Max: maxBackoff}
	for {
		result, err := c.executeGuarded(ctx, &metapb.Transaction{PathChecks: checks, Caller: caller, GuardedInode: uint64(inode)}, send)
		if err != nil || syscall.Errno(result.GetErrno()) != syscall.EAGAIN {
			return result, err
		}
		if wait.Sleep(ctx, rand.N(backoff.Next())) != nil {
			return nil, ctx.Err()
		}
	}
}

// executeGuarded prepares guard in the other participants first. The batch is the vote of its own shard.
func (c *Coordinator) executeGuarded(ctx context.Context, guard *metapb.Transaction, send SendFunc) (*metapb.NamespaceResult, error) {
	participants := posix.GetParticipants(guard)
	if len(participants) == 1 {
		return send(guard)
	}
	guard.Id = c.newTransactionID()
	others := slices.DeleteFunc(slices.Clone(participants), func(shard volume.ShardID) bool {
		return shard == volume.InodeID(guard.GuardedInode).Shard()
	})
	votes, isComplete := collectVotes(ctx, c.submitTransaction(guard, others), nil)
	if !isComplete {
		return nil, ctx.Err() // The shards' recovery releases the claims.
	}
	var decisive vote
	if index := slices.IndexFunc(votes, func(v vote) bool { return cmp.Or(v.err, v.result.GetError()) != nil }); index >= 0 {
		decisive = votes[index]
	} else {
		decisive.result, decisive.err = send(guard)
	}
	c.resolve(guard, participants, append(votes, decisive))
	return decisive.result, decisive.err
}
