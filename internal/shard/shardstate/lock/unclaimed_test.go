package lock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix/lockrange"
	"github.com/kivane/kivo/internal/volume"
)

func getLatestVersion() volume.ClusterVersion { return volume.LatestClusterVersion }

func TestUnclaimedModeAfterAPurge(t *testing.T) {
	const directory, holder, failedRegion, otherRegion, generation, index = 3, 1, 0, 1, 5, 100
	delegate := func(f *fixture, delegations *Delegations) {
		delegations.Delegate(f.store, directory, otherRegion, generation, index, time.Time{})
	}
	lockAndUnlock := func(target lockrange.Range) func(*fixture, *Delegations) {
		return func(f *fixture, _ *Delegations) {
			f.lock(2, target)
			f.unlock(2)
		}
	}
	for name, test := range map[string]struct {
		isReplicaAlive bool
		afterPurge     func(*fixture, *Delegations)
		expected       lockrange.Mode
	}{
		"untouched":        {afterPurge: func(*fixture, *Delegations) {}, expected: lockrange.Exclusive},
		"no proof":         {isReplicaAlive: true, afterPurge: func(*fixture, *Delegations) {}},
		"logged reader":    {afterPurge: lockAndUnlock(shared), expected: lockrange.Shared},
		"logged writer":    {afterPurge: lockAndUnlock(exclusive)},
		"another delegate": {afterPurge: delegate},
		"a former delegate": {afterPurge: func(f *fixture, delegations *Delegations) {
			delegate(f, delegations)
			delegations.Yield(f.store, directory, index)
		}},
		"a former delegate of the file": {afterPurge: func(f *fixture, delegations *Delegations) {
			delegations.DelegateFile(f.store, testInode, directory, otherRegion, generation, index)
			delegations.Yield(f.store, testInode, index)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f, isReplicaAlive := newFixture(t), true
			delegations := LoadDelegations(f.store, func(region volume.Region, _ uint64) bool { return region != failedRegion || isReplicaAlive }, getLatestVersion)
			lockAndUnlock(exclusive)(f, delegations)
			delegations.Delegate(f.store, directory, failedRegion, generation, 1, time.Time{})
			delegations.Enroll(f.store, holder, failedRegion, generation, 1)
			isReplicaAlive = test.isReplicaAlive
			delegations.Abandon(f.store, holder)
			test.afterPurge(f, delegations)
			operation := &metapb.LockOperation{Inode: testInode, UnclaimedSession: holder}
			require.Equal(t, test.expected, delegations.GetUnclaimedMode(f.store, operation, directory, nil))

			RemoveInode(f.store, testInode)
			require.Zero(t, countKeys(f.store, lastGrantPrefix))
		})
	}
}
