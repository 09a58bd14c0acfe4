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

func newRandomCommand(random *rand.Rand, state *state) *controlpb.Command {
	last := state.shared.LastSession
	session := last + 1 - random.Uint64N(min(last+2, 7))
	ticket := &controlpb.MoveTicket{Session: session, Ticket: 1 + random.Uint64N(6)}
	opening := &controlpb.OpenCommand{Nonce: last + random.Uint64N(3), Previous: session * random.Uint64N(2), Client: &controlpb.ClientIdentity{HostName: []byte("host")}}
	opening.SkipsFence = random.IntN(3) == 0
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
	const logCount, commandCount = 8, 200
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
