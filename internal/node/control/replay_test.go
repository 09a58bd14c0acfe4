package control

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/testing/formattest"
	"github.com/kivane/kivo/internal/volume"
)

var logsPath = flag.String("write-logs", "", "record logs of this build's cluster version in this new `file`")

const recordedTerm = 2

func applyRecordedCommand(t *testing.T, state *state, store *formattest.DigestStore, encoded []byte) (formattest.Step, *controlpb.Command) {
	command := &controlpb.Command{}
	require.NoError(t, command.UnmarshalVT(encoded))
	result, err := state.applyCommand(store, recordedTerm, command.CloneVT()).MarshalVT()
	require.NoError(t, err)
	return formattest.Step{Entry: encoded, Outcome: fmt.Sprintf("%x", result), StateDigest: store.Digest}, command
}

func TestRecordedLogsReplayIdentically(t *testing.T) {
	paths, err := filepath.Glob("testdata/logs-version-*.json.gz")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		for _, log := range formattest.ReadLogs(t, path) {
			for _, reloadInterval := range []int{len(log), 1} {
				store := formattest.NewDigestStore()
				var current *state
				for offset, expected := range log {
					if offset%reloadInterval == 0 {
						current = loadState(store)
					}
					actual, command := applyRecordedCommand(t, current, store, expected.Entry)
					expected.RequireSame(t, actual, command)
				}
			}
		}
	}
}

func newRandomSnapshotChange(random *rand.Rand) *controlpb.SnapshotChange {
	id, name := &metapb.SnapshotID{Number: 1 + random.Uint64N(4), Nonce: random.Uint64N(2)}, fmt.Sprint("name-", random.IntN(4))
	state := controlpb.SnapshotState(random.IntN(4))
	changes := []*controlpb.SnapshotChange{
		{Kind: &controlpb.SnapshotChange_Allocate{Allocate: &controlpb.SnapshotRecord{Id: id, Name: name, Term: recordedTerm}}},
		{Kind: &controlpb.SnapshotChange_Transition{Transition: &controlpb.SnapshotTransition{Id: id, ExpectedState: state, State: state + 1, InodeCount: 3}}},
		{Kind: &controlpb.SnapshotChange_Delete{Delete: id}},
		{Kind: &controlpb.SnapshotChange_SetSchedule{SetSchedule: &controlpb.SnapshotSchedule{Name: name, IntervalSeconds: 3600 * random.Uint64N(2), KeepCount: 2}}},
	}
	return changes[[]int{0, 0, 1, 1, 1, 1, 1, 1, 2, 3}[random.IntN(10)]]
}

func newRandomAccessChange(random *rand.Rand) *controlpb.AccessChange {
	id, state := 1+random.Uint64N(3), controlpb.TenantState(random.IntN(3))
	tenant := &controlpb.TenantRecord{Id: id, Name: fmt.Sprint("name-", random.IntN(4)), Root: 2 + random.Uint64N(4), Quota: &controlpb.Quota{ByteLimit: random.Uint64N(3) << 30}}
	transition := &controlpb.TenantTransition{Id: id, ExpectedState: state, State: state + 1 + controlpb.TenantState(random.IntN(2))}
	changes := []*controlpb.AccessChange{
		{Kind: &controlpb.AccessChange_Revoke{Revoke: &controlpb.Revocation{CertificateId: fmt.Sprint(random.IntN(40))}}},
		{Kind: &controlpb.AccessChange_CreateTenant{CreateTenant: tenant}},
		{Kind: &controlpb.AccessChange_DeleteTenant{DeleteTenant: id}},
		{Kind: &controlpb.AccessChange_SetQuota{SetQuota: tenant}},
		{Kind: &controlpb.AccessChange_Transition{Transition: transition}},
	}
	return changes[[]int{0, 1, 1, 2, 3, 4, 4, 4}[random.IntN(8)]]
}

func newRandomCommand(random *rand.Rand, state *state) *controlpb.Command {
	last := state.shared.LastSession
	session := last + 1 - random.Uint64N(min(last+2, 7))
	ticket := &controlpb.MoveTicket{Session: session, Ticket: 1 + random.Uint64N(6)}
	opening := &controlpb.OpenCommand{Nonce: last + random.Uint64N(3), Previous: session * random.Uint64N(2), Client: &controlpb.ClientIdentity{HostName: []byte("host")}}
	opening.SkipsFence = random.IntN(3) == 0
	opening.Caller = &controlpb.Caller{CertificateId: fmt.Sprint(random.IntN(40)), Tenant: random.Uint64N(2) * random.Uint64N(4)}
	if random.IntN(2) == 0 {
		opening.Position = &metapb.HistoryPosition{Epoch: random.Uint64N(3), Index: random.Uint64N(200)}
	}
	commands := []*controlpb.Command{
		{Kind: &controlpb.Command_InitializeTokenKey{InitializeTokenKey: []byte{byte(random.Uint32())}}},
		{Kind: &controlpb.Command_Open{Open: opening}},
		{Kind: &controlpb.Command_Open{Open: &controlpb.OpenCommand{Nonce: random.Uint64()}}},
		{Kind: &controlpb.Command_CloseSession{CloseSession: session}},
		{Kind: &controlpb.Command_EvictSession{EvictSession: session}},
		{Kind: &controlpb.Command_Expire{Expire: &controlpb.ExpireCommand{Term: recordedTerm - random.Uint64N(2), Sessions: []uint64{session, last - 7}}}},
		{Kind: &controlpb.Command_Remove{Remove: &controlpb.RemoveCommand{Sessions: []uint64{session, last - 7, last - 8}}}},
		{Kind: &controlpb.Command_Renew{Renew: &controlpb.RenewCommand{Sessions: []uint64{session, last - 7}}}},
		{Kind: &controlpb.Command_Forget{Forget: &controlpb.ForgetCommand{Sessions: []uint64{last - 8}}}},
		{Kind: &controlpb.Command_AllocateInodeRange{AllocateInodeRange: session}},
		{Kind: &controlpb.Command_LockMoves{LockMoves: ticket}},
		{Kind: &controlpb.Command_UnlockMoves{UnlockMoves: ticket}},
		{Kind: &controlpb.Command_ActivateVersion{ActivateVersion: uint32(volume.LatestClusterVersion)}},
		{Kind: &controlpb.Command_Snapshot{Snapshot: newRandomSnapshotChange(random)}},
		{Kind: &controlpb.Command_Snapshot{Snapshot: newRandomSnapshotChange(random)}},
		{Kind: &controlpb.Command_Access{Access: newRandomAccessChange(random)}},
		{Kind: &controlpb.Command_Access{Access: newRandomAccessChange(random)}},
		{Kind: &controlpb.Command_ClusterMap{ClusterMap: &clusterpb.ClusterMap{Version: state.clusterMap.GetVersion() + random.Uint64N(3)}}},
	}
	command := commands[random.IntN(len(commands))]
	command.ClusterVersion, command.EpochId = uint32(volume.LatestClusterVersion), random.Uint64N(3)
	return command
}

func TestWriteLogs(t *testing.T) {
	if *logsPath == "" {
		t.Skip("needs -write-logs")
	}
	const logCount, commandCount = 8, 400
	logs := make([][]formattest.Step, logCount)
	for seed := range logs {
		store, random := formattest.NewDigestStore(), rand.New(rand.NewPCG(uint64(seed), 0))
		current := loadState(store)
		for range commandCount {
			encoded, err := newRandomCommand(random, current).MarshalVT()
			require.NoError(t, err)
			step, _ := applyRecordedCommand(t, current, store, encoded)
			logs[seed] = append(logs[seed], step)
		}
	}
	formattest.WriteLogs(t, *logsPath, logs)
}
