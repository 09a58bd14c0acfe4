package shardstate_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate"
	"github.com/kivane/kivo/internal/volume"
)

func (f *fixture) expireAndRejoin() {
	const region = 2
	expire := &metapb.Expire{Region: region, LastRenewalIndex: f.state.Regions.Get(region).LastRenewalIndex}
	f.apply(&metapb.LogEntry{Kind: &metapb.LogEntry_Expire{Expire: expire}})
	f.apply(&metapb.LogEntry{Region: region, Kind: &metapb.LogEntry_Join{Join: &metapb.Join{Generation: f.state.Regions.Get(region).Generation}}})
}

func (f *fixture) endTombstonePeriod() {
	for range shardstate.TombstoneRenewalCount {
		f.apply(f.newRenewal(0, 0))
	}
}

func TestOnlyARemovalInItsDirectoryRefusesAnAcceptedCreate(t *testing.T) {
	// a is the acceptance, e an expiry and p the end of its period. r removes the name, and o another of its directory.
	for history, expected := range map[string]syscall.Errno{
		"ao": 0, "aeo": 0, "aep": 0, "roaep": 0, "aepep": 0, "epaeo": 0,
		"aer": syscall.ECANCELED, "aerp": syscall.ECANCELED, "aepr": syscall.ECANCELED, "aepre": syscall.ECANCELED, "aeop": syscall.ECANCELED,
	} {
		f, acceptanceIndex := newFixture(t), uint64(0)
		for _, step := range history {
			switch step {
			case 'a':
				acceptanceIndex = f.index
			case 'e':
				f.expireAndRejoin()
			case 'p':
				f.endTombstonePeriod()
			default:
				require.Zero(t, f.changeEntry(string(step), f.createInRoot(string(step), false), 0))
			}
			f.reloadState()
		}
		write := &metapb.Write{Inode: f.index, Create: &metapb.Create{Directory: root, Name: []byte("r")}}
		entry := f.newChange(&metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_Write{Write: write}})
		entry.GetOperation().AcceptanceIndex = acceptanceIndex
		require.EqualValues(t, expected, f.apply(entry).Operation.GetNamespace().GetErrno(), history)
	}
}

func TestOnlyVersion4KeepsTombstonesWhileARegionIsExpired(t *testing.T) {
	const region = 2
	for version, expected := range map[volume.ClusterVersion]int{volume.ClusterVersion4: 1, volume.ClusterVersion5: 0} {
		f := newFixtureOfVersion(t, version)
		expire := &metapb.Expire{Region: region, LastRenewalIndex: f.state.Regions.Get(region).LastRenewalIndex}
		f.apply(&metapb.LogEntry{Kind: &metapb.LogEntry_Expire{Expire: expire}})
		require.Zero(t, f.changeEntry("name", f.createInRoot("name", false), 0))
		f.endTombstonePeriod()
		f.endTombstonePeriod()
		tombstoneCount := 0
		f.store.Scan([]byte{0x5f, 0}, []byte{0x60}, func(_, _ []byte) bool { tombstoneCount++; return true })
		require.Equal(t, expected, tombstoneCount, "version %d", version)
	}
}
