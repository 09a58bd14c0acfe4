package control

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/storage/raftgroup"
	"github.com/kivane/kivo/internal/volume"
)

const testShardCount = 3

// leaderFixture is a control replica with scripted shards and a log that commits at once.
type leaderFixture struct {
	raftgroup.Group
	Shards
	replica *replica
	store   memoryBatch

	term                               atomic.Uint64
	isLogFull, isLastShardDown         atomic.Bool
	hasUnappliedEntries                atomic.Bool
	fencedShardCount, purgedShardCount atomic.Int32
	applyMu                            sync.Mutex
}

type memoryBatch struct{ *kv.Memory }

func (memoryBatch) Commit() {}

func (memoryBatch) Defer() raftgroup.Checkpoint { panic("the control log commits every batch") }

func runWithLeader(t *testing.T, test func(t *testing.T, f *leaderFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &leaderFixture{store: memoryBatch{kv.NewMemory()}}
		clusterMap := &clusterpb.ClusterMap{Version: 1, Shards: make([]*clusterpb.Placement, testShardCount)}
		service := NewService(Config{ClusterMap: clustermap.NewHolder(clusterMap), Shards: f, Logger: slog.New(slog.DiscardHandler)})
		f.replica = service.NewStateMachine(f).(*replica)
		f.replica.Restore(f.store, 1)
		f.replica.OnRoleChange(f.GetRole())
		defer f.replica.Close()
		_, err := f.replica.commitCommand(t.Context(), &controlpb.Command{Kind: &controlpb.Command_Open{Open: &controlpb.OpenCommand{Nonce: 1}}})
		require.NoError(t, err)
		test(t, f)
	})
}

func (f *leaderFixture) GetRole() raftgroup.Role {
	return raftgroup.Role{Term: f.term.Load(), Leader: 1, IsLeader: true}
}

func (f *leaderFixture) ReadIndex(context.Context) (uint64, error) {
	if f.hasUnappliedEntries.Load() {
		return 0, context.DeadlineExceeded
	}
	return 0, nil
}

func (f *leaderFixture) Execute(_ context.Context, data []byte) (any, error) {
	if f.isLogFull.Load() {
		return nil, raftgroup.ErrOverloaded
	}
	f.applyMu.Lock()
	defer f.applyMu.Unlock()
	entries := []raftgroup.Entry{{Term: f.term.Load(), Data: data}}
	f.replica.Apply(entries, f.store)
	return entries[0].Result, nil
}

func (f *leaderFixture) FenceSessions(_ context.Context, shard volume.ShardID, _ []volume.SessionID) error {
	if shard == testShardCount-1 && f.isLastShardDown.Load() {
		return raftgroup.ErrNoLeader
	}
	f.fencedShardCount.Add(1)
	return nil
}

func (f *leaderFixture) PurgeSessions(context.Context, volume.ShardID, []volume.SessionID) error {
	f.purgedShardCount.Add(1)
	return nil
}

func (f *leaderFixture) renewSession(ctx context.Context) (isRenewed bool, err error) {
	response, err := f.replica.getLeader().renewSessions(ctx, &controlpb.RenewalBatch{Renewals: []*controlpb.Renewal{{Session: 1}}})
	return err == nil && response.GetResults()[0].GetIsRenewed(), err
}

func TestNoShardPurgesBeforeAllHaveFenced(t *testing.T) {
	runWithLeader(t, func(t *testing.T, f *leaderFixture) {
		f.isLastShardDown.Store(true)
		time.Sleep(volume.SessionTerm)
		require.Zero(t, f.fencedShardCount.Load())
		time.Sleep(time.Minute)
		require.EqualValues(t, testShardCount-1, f.fencedShardCount.Load())
		require.Zero(t, f.purgedShardCount.Load())
		require.Contains(t, f.replica.service.GetStatus().GetWarnings()[0], "until every shard has fenced it")

		f.isLastShardDown.Store(false)
		time.Sleep(time.Second)
		require.EqualValues(t, testShardCount, f.purgedShardCount.Load())
		require.Zero(t, f.replica.service.GetStatus().GetValues()["sessions"])
	})
}

func TestLeaderThatDecidedAnExpiryRenewsNoMore(t *testing.T) {
	runWithLeader(t, func(t *testing.T, f *leaderFixture) {
		f.isLogFull.Store(true)
		time.Sleep(2*volume.SessionTerm + maintenanceInterval/2)
		f.isLogFull.Store(false)
		isRenewed, err := f.renewSession(t.Context())
		require.NoError(t, err)
		require.False(t, isRenewed)
	})
}

func TestOnlyTheCurrentLeaderRenewsAndItsSuccessorHonorsTheRenewal(t *testing.T) {
	runWithLeader(t, func(t *testing.T, f *leaderFixture) {
		time.Sleep(volume.SessionTerm - time.Second)
		isRenewed, err := f.renewSession(t.Context())
		require.NoError(t, err)
		require.True(t, isRenewed)

		f.term.Add(1)
		f.replica.OnRoleChange(f.GetRole())
		time.Sleep(volume.SessionTerm)
		isRenewed, err = f.renewSession(t.Context())
		require.NoError(t, err)
		require.True(t, isRenewed)

		f.term.Add(1)
		_, err = f.renewSession(t.Context())
		require.ErrorIs(t, err, errNotLeader)
	})
}

// The successor has not served the renewal, and knows it only from the log.
func TestSuccessorGrantsAFullTermAfterARenewalByAnotherReplica(t *testing.T) {
	for name, isAppliedLate := range map[string]bool{"applied as a follower": false, "applied after the election": true} {
		t.Run(name, func(t *testing.T) {
			runWithLeader(t, func(t *testing.T, f *leaderFixture) {
				applyRenewal := func() {
					_, err := f.replica.commitCommand(t.Context(), &controlpb.Command{Kind: &controlpb.Command_Renew{Renew: &controlpb.RenewCommand{Sessions: []uint64{1}}}})
					require.NoError(t, err)
					f.hasUnappliedEntries.Store(false)
				}
				f.replica.OnRoleChange(raftgroup.Role{Term: f.term.Add(1), Leader: 2})
				time.Sleep(volume.SessionTerm - time.Second)
				f.hasUnappliedEntries.Store(true)
				if !isAppliedLate {
					applyRenewal()
				}
				f.term.Add(1)
				f.replica.OnRoleChange(f.GetRole())
				time.Sleep(volume.SessionTerm / 2)
				if isAppliedLate {
					applyRenewal()
				}
				time.Sleep(volume.SessionTerm / 2)
				isRenewed, err := f.renewSession(t.Context())
				require.NoError(t, err)
				require.True(t, isRenewed)
			})
		})
	}
}

func TestSessionExpiresAcrossChangesOfLeader(t *testing.T) {
	runWithLeader(t, func(t *testing.T, f *leaderFixture) {
		for range 4 {
			f.term.Add(1)
			f.replica.OnRoleChange(f.GetRole())
			time.Sleep(volume.SessionTerm / 3)
		}
		require.EqualValues(t, testShardCount, f.purgedShardCount.Load())
	})
}

func TestTimeWithoutALeaderExpiresNoSession(t *testing.T) {
	runWithLeader(t, func(t *testing.T, f *leaderFixture) {
		time.Sleep(volume.SessionTerm / 2)
		f.replica.OnRoleChange(raftgroup.Role{})
		time.Sleep(time.Minute)
		f.replica.OnRoleChange(f.GetRole())
		time.Sleep(volume.SessionTerm / 2)
		require.Zero(t, f.fencedShardCount.Load())
		time.Sleep(volume.SessionTerm / 5)
		require.EqualValues(t, testShardCount, f.purgedShardCount.Load())
	})
}
