package control

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/node/access"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// MaxSessionCount bounds the sessions of a cluster. Further clients wait.
	MaxSessionCount = 16384
	// maxEvictedCount bounds the evicted sessions that are remembered after their removal.
	maxEvictedCount = 1024
	formatVersion   = 1
)

// Key layout.
const (
	// stateKey: a ControlState.
	stateKey byte = 1 + iota
	// clusterMapKey: the ClusterMap. It is absent at version 1, which comes from the configuration.
	clusterMapKey
	// sessionPrefix, big-endian ID: a SessionRecord.
	sessionPrefix
	// pastEpochsKey: a History without the current epoch.
	pastEpochsKey
)

const (
	stateLive    = controlpb.SessionState_SESSION_STATE_LIVE
	stateEvicted = controlpb.SessionState_SESSION_STATE_EVICTED
	stateExpired = controlpb.SessionState_SESSION_STATE_EXPIRED
	stateClosed  = controlpb.SessionState_SESSION_STATE_CLOSED

	outcomeDone             = controlpb.Outcome_OUTCOME_DONE
	outcomePending          = controlpb.Outcome_OUTCOME_PENDING
	outcomeSessionEnded     = controlpb.Outcome_OUTCOME_SESSION_ENDED
	outcomeLimitReached     = controlpb.Outcome_OUTCOME_LIMIT_REACHED
	outcomeVersionConflict  = controlpb.Outcome_OUTCOME_VERSION_CONFLICT
	outcomeHistoryDiscarded = controlpb.Outcome_OUTCOME_HISTORY_DISCARDED
)

// state is the deterministic state machine of the control log, held in memory and written through to the store.
type state struct {
	shared     *controlpb.ControlState
	clusterMap *clusterpb.ClusterMap
	pastEpochs *controlpb.History
	sessions   map[volume.SessionID]*controlpb.SessionRecord
	snapshots  snapshotTable
	// registry is nil until the first change. It is replaced, never modified.
	registry *controlpb.AccessRegistry
}

func isEnding(record *controlpb.SessionRecord) bool { return record.GetState() >= stateExpired }

func encodeSessionKey(id uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{sessionPrefix}, id)
}

func loadState(store kv.Reader) *state {
	loaded := &state{
		clusterMap: &clusterpb.ClusterMap{},
		pastEpochs: &controlpb.History{},
		shared:     &controlpb.ControlState{FormatVersion: formatVersion},
		sessions:   make(map[volume.SessionID]*controlpb.SessionRecord),
		snapshots:  loadSnapshotTable(store),
		registry:   loadRegistry(store),
	}
	kv.GetMessage(store, []byte{stateKey}, loaded.shared)
	if version := loaded.shared.GetFormatVersion(); version != formatVersion {
		panic(fmt.Errorf("%w: control state has format version %d, expected %d", kv.ErrStorage, version, formatVersion))
	}
	if err := loaded.getVersion().CheckSupported(); err != nil {
		panic(err)
	}
	kv.GetMessage(store, []byte{clusterMapKey}, loaded.clusterMap)
	kv.GetMessage(store, []byte{pastEpochsKey}, loaded.pastEpochs)
	store.Scan([]byte{sessionPrefix}, []byte{sessionPrefix + 1}, func(key, value []byte) bool {
		record := &controlpb.SessionRecord{}
		kv.Decode(key, value, record)
		loaded.sessions[volume.SessionID(record.GetId())] = record
		return true
	})
	return loaded
}

// getVersion returns the version by whose rules commands apply.
func (state *state) getVersion() volume.ClusterVersion {
	return max(volume.ClusterVersion(state.shared.ClusterVersion), volume.ClusterVersion1)
}

// applyCommand executes command, which is an entry of the given Raft term.
func (state *state) applyCommand(store kv.Writer, term uint64, command *controlpb.Command) *controlpb.CommandResult {
	if err := volume.ClusterVersion(command.GetClusterVersion()).CheckSupported(); err != nil {
		panic(err) // A replica cannot skip an entry.
	}
	state.shared.ClusterVersion = max(state.shared.ClusterVersion, command.GetClusterVersion())
	result := &controlpb.CommandResult{}
	switch kind := command.GetKind().(type) {
	case *controlpb.Command_InitializeTokenKey:
		if len(state.shared.TokenKey) == 0 {
			state.shared.TokenKey = kind.InitializeTokenKey
		}
		result.TokenKey, result.History, result.Registry = state.shared.TokenKey, state.copyHistory(), state.registry
	case *controlpb.Command_Open:
		result = state.openSession(store, kind.Open)
	case *controlpb.Command_CloseSession:
		state.advanceSession(store, kind.CloseSession, stateClosed)
	case *controlpb.Command_EvictSession:
		result.Outcome = state.evictSession(store, kind.EvictSession)
	case *controlpb.Command_Expire:
		if kind.Expire.GetTerm() == term {
			for _, id := range kind.Expire.GetSessions() {
				state.advanceSession(store, id, stateExpired)
			}
		}
	case *controlpb.Command_Remove:
		for _, id := range kind.Remove.GetSessions() {
			state.removeSession(store, id)
		}
	case *controlpb.Command_Forget:
		state.forgetDepartedSessions(kind.Forget.GetSessions()...)
	case *controlpb.Command_AllocateInodeRange:
		result = state.allocateInodeRange(kind.AllocateInodeRange)
	case *controlpb.Command_LockMoves:
		result.Outcome = state.lockMoves(store, kind.LockMoves)
	case *controlpb.Command_UnlockMoves:
		state.retireMoveTickets(store, kind.UnlockMoves.GetSession(), kind.UnlockMoves.GetTicket())
	case *controlpb.Command_ClusterMap:
		result.Outcome = state.replaceClusterMap(store, kind.ClusterMap)
	case *controlpb.Command_ActivateVersion:
		state.activateVersion(kind.ActivateVersion)
	case *controlpb.Command_Snapshot:
		result = state.applySnapshotChange(store, term, kind.Snapshot)
	case *controlpb.Command_Access:
		result = state.applyAccessChange(store, kind.Access, command.GetEpochId())
	}
	kv.SetMessage(store, []byte{stateKey}, state.shared)
	return result
}

func (state *state) getSession(id uint64) *controlpb.SessionRecord {
	return state.sessions[volume.SessionID(id)]
}

func (state *state) isLive(id uint64) bool {
	record := state.getSession(id)
	return record != nil && record.GetState() == stateLive
}

func (state *state) findSessionByNonce(nonce uint64) *controlpb.SessionRecord {
	for _, record := range state.sessions {
		if record.GetOpening().GetNonce() == nonce {
			return record
		}
	}
	return nil
}

func (state *state) openSession(store kv.Writer, opening *controlpb.OpenCommand) *controlpb.CommandResult {
	if !state.hasPosition(opening.GetPosition()) {
		return &controlpb.CommandResult{Outcome: outcomeHistoryDiscarded}
	}
	if err := access.CheckCaller(state.registry, opening.GetCaller()); err != nil {
		return newRefusal(err)
	}
	state.advanceSession(store, opening.GetPrevious(), stateExpired)
	predecessors := state.listPredecessors(opening)
	if len(predecessors) > 0 && !opening.GetSkipsFence() {
		return &controlpb.CommandResult{Outcome: outcomePending}
	}
	record := state.findSessionByNonce(opening.GetNonce())
	wasAlreadyOpen := record != nil
	if !wasAlreadyOpen {
		if len(state.sessions) >= MaxSessionCount || state.shared.LastInodeRange == math.MaxUint32 {
			return &controlpb.CommandResult{Outcome: outcomeLimitReached}
		}
		state.shared.LastSession++
		state.shared.LastInodeRange++
		record = &controlpb.SessionRecord{Id: state.shared.LastSession, Opening: opening, FirstInodeRange: state.shared.LastInodeRange}
		state.sessions[volume.SessionID(record.Id)] = record
		kv.SetMessage(store, encodeSessionKey(record.Id), record)
		state.forgetDepartedSessions(opening.GetPrevious())
	}
	return &controlpb.CommandResult{
		Session: record.Id, InodeRange: record.FirstInodeRange, WasAlreadyOpen: wasAlreadyOpen, UnfencedPredecessors: predecessors,
		WasPreviousEvicted: slices.Contains(state.shared.EvictedSessions, opening.GetPrevious()),
		TenantRoot:         access.FindTenant(state.registry, opening.GetCaller().GetTenant()).GetRoot(),
	}
}

// listPredecessors returns the client's earlier sessions that are not removed yet. The leader removes older sessions
// first, so the chain has no gap. IDs decrease along it, unless a faulty entry named a session that did not exist yet.
func (state *state) listPredecessors(opening *controlpb.OpenCommand) (ids []uint64) {
	for record := state.getSession(opening.GetPrevious()); record != nil; record = state.getSession(record.GetOpening().GetPrevious()) {
		if ids = append(ids, record.Id); record.GetOpening().GetPrevious() >= record.Id {
			break
		}
	}
	return ids
}

// advanceSession never returns a session to an earlier state.
func (state *state) advanceSession(store kv.Writer, id uint64, next controlpb.SessionState) {
	if record := state.getSession(id); record != nil && record.State < next {
		record.State = next
		kv.SetMessage(store, encodeSessionKey(id), record)
	}
}

func (state *state) evictSession(store kv.Writer, id uint64) controlpb.Outcome {
	evicted := state.shared.EvictedSessions
	if slices.Contains(evicted, id) {
		return outcomeDone
	}
	if state.getSession(id) == nil {
		return outcomeSessionEnded
	}
	evicted = append(evicted, id)
	state.shared.EvictedSessions = evicted[max(0, len(evicted)-maxEvictedCount):]
	state.advanceSession(store, id, stateEvicted)
	return outcomeDone
}

func (state *state) removeSession(store kv.Writer, id uint64) {
	record := state.getSession(id)
	if !isEnding(record) {
		return
	}
	if record.GetState() == stateExpired && state.getVersion() >= volume.ClusterVersion2 {
		departed := slices.Concat(state.shared.DepartedSessions, []uint64{id})
		state.shared.DepartedSessions = departed[max(0, len(departed)-MaxSessionCount):]
	}
	state.retireMoveTickets(store, id, math.MaxUint64)
	delete(state.sessions, volume.SessionID(id))
	store.Delete(encodeSessionKey(id))
}

func (state *state) forgetDepartedSessions(ids ...uint64) {
	isForgotten := make(map[uint64]bool, len(ids))
	for _, id := range ids {
		isForgotten[id] = true
	}
	state.shared.DepartedSessions = slices.DeleteFunc(state.shared.DepartedSessions, func(id uint64) bool { return isForgotten[id] })
}

func (state *state) allocateInodeRange(id uint64) *controlpb.CommandResult {
	if !state.isLive(id) {
		return &controlpb.CommandResult{Outcome: outcomeSessionEnded}
	}
	if state.shared.LastInodeRange == math.MaxUint32 {
		return &controlpb.CommandResult{Outcome: outcomeLimitReached}
	}
	state.shared.LastInodeRange++
	return &controlpb.CommandResult{InodeRange: state.shared.LastInodeRange}
}

func (state *state) lockMoves(store kv.Writer, ticket *controlpb.MoveTicket) controlpb.Outcome {
	if !state.isLive(ticket.GetSession()) {
		return outcomeSessionEnded
	}
	if ticket.GetTicket() > state.getSession(ticket.GetSession()).GetRetiredMoveTicket() {
		state.retireMoveTickets(store, ticket.GetSession(), ticket.GetTicket()-1)
		if state.findMoveTicket(ticket) < 0 {
			state.shared.MoveQueue = append(state.shared.MoveQueue, ticket)
		}
	}
	if state.findMoveTicket(ticket) != 0 {
		return outcomePending
	}
	return outcomeDone
}

// findMoveTicket returns the index of ticket in the queue, or -1. The ticket at index 0 holds the lock.
// The sessions of each tenant have a queue of their own, so that they cannot delay the moves of others.
func (state *state) findMoveTicket(ticket *controlpb.MoveTicket) int {
	queue := slices.DeleteFunc(slices.Clone(state.shared.MoveQueue), func(queued *controlpb.MoveTicket) bool {
		return state.getSessionTenant(queued.GetSession()) != state.getSessionTenant(ticket.GetSession())
	})
	return slices.IndexFunc(queue, func(queued *controlpb.MoveTicket) bool {
		return queued.GetSession() == ticket.GetSession() && queued.GetTicket() == ticket.GetTicket()
	})
}

func (state *state) retireMoveTickets(store kv.Writer, id, lastTicket uint64) {
	record := state.getSession(id)
	if record == nil || lastTicket <= record.RetiredMoveTicket {
		return
	}
	record.RetiredMoveTicket = lastTicket
	kv.SetMessage(store, encodeSessionKey(id), record)
	state.shared.MoveQueue = slices.DeleteFunc(state.shared.MoveQueue, func(queued *controlpb.MoveTicket) bool {
		return queued.GetSession() == id && queued.GetTicket() <= lastTicket
	})
}

// canAdopt is false for a map that would stop every node. Only a faulty node proposes one.
func (state *state) canAdopt(next *clusterpb.ClusterMap) bool {
	current := state.clusterMap
	return clustermap.Validate(next) == nil &&
		(current.GetVersion() == 0 || len(next.Shards) == len(current.Shards) && len(next.PlacementGroups) == len(current.PlacementGroups))
}

func (state *state) replaceClusterMap(store kv.Writer, next *clusterpb.ClusterMap) controlpb.Outcome {
	if state.getVersion() >= volume.ClusterVersion2 && !state.canAdopt(next) {
		return outcomeVersionConflict
	}
	if next.GetVersion() == max(state.clusterMap.GetVersion(), 1)+1 {
		state.clusterMap = next
		kv.SetMessage(store, []byte{clusterMapKey}, next)
	} else if !proto.Equal(next, state.clusterMap) {
		return outcomeVersionConflict
	}
	return outcomeDone
}
