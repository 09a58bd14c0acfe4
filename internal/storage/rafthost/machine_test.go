package rafthost

import (
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/storage/raftgroup"
	"github.com/kivane/kivo/internal/volume"
)

type logPosition struct {
	group raftgroup.GroupID
	index uint64
}

// history checks that all replicas, across restarts, apply the same log.
type history struct {
	t          testing.TB
	valueCount atomic.Uint64

	mu sync.Mutex
	// chains holds the hash of the log up to each index.
	chains       map[logPosition]uint64
	lastIndexes  map[raftgroup.GroupID]uint64
	acknowledged map[logPosition][]byte
	// discardedChains holds the hashes that only the replicas of discardedNode may reach.
	discardedChains map[uint64]bool
	discardedNode   volume.NodeID
}

func newHistory(t testing.TB) *history {
	return &history{
		t: t, chains: make(map[logPosition]uint64), lastIndexes: make(map[raftgroup.GroupID]uint64), acknowledged: make(map[logPosition][]byte),
	}
}

// newValue returns distinct, incompressible bytes.
func (history *history) newValue(size int) []byte {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], history.valueCount.Add(1))
	value := make([]byte, size)
	_, _ = rand.NewChaCha8(seed).Read(value)
	return value
}

func (history *history) recordChain(node volume.NodeID, group raftgroup.GroupID, index, chain uint64) {
	history.mu.Lock()
	defer history.mu.Unlock()
	if node == history.discardedNode && history.discardedChains[chain] {
		return
	}
	if expected, isKnown := history.chains[logPosition{group, index}]; isKnown && expected != chain {
		history.t.Errorf("replicas of %s applied different logs up to index %d", group, index)
	}
	history.chains[logPosition{group, index}] = chain
	history.lastIndexes[group] = max(history.lastIndexes[group], index)
}

func (history *history) getLastIndex(group raftgroup.GroupID) uint64 {
	history.mu.Lock()
	defer history.mu.Unlock()
	return history.lastIndexes[group]
}

func (history *history) recordAcknowledgement(group raftgroup.GroupID, index uint64, data []byte) {
	history.mu.Lock()
	defer history.mu.Unlock()
	history.acknowledged[logPosition{group, index}] = data
}

func (history *history) getAcknowledgedCount() int {
	history.mu.Lock()
	defer history.mu.Unlock()
	return len(history.acknowledged)
}

func (history *history) verifyAcknowledgements(group raftgroup.GroupID, state kv.Reader) {
	history.mu.Lock()
	defer history.mu.Unlock()
	stored := make(map[string]string)
	state.Scan(nil, nil, func(key, value []byte) bool {
		stored[string(key)] = string(value)
		return true
	})
	for position, expected := range history.acknowledged {
		if position.group == group && stored[string(getValueKey(position.index))] != string(expected) {
			history.t.Errorf("%s lost the acknowledged entry at index %d", group, position.index)
		}
	}
}

var chainKey = []byte("chain")

func getValueKey(index uint64) []byte { return binary.BigEndian.AppendUint64([]byte("value"), index) }

// testMachine stores each entry under its index, and checks the contract of StateMachine.
type testMachine struct {
	boot         *testBoot
	group        raftgroup.Group
	appliedIndex uint64
	chain        uint64
	isRestored   bool
	suspendCount atomic.Int32
	// appended maps the index of each entry that OnAppend reported to its term.
	appended sync.Map
	role     atomic.Pointer[raftgroup.Role]
	// onRestore and onApply, if set, run at the start of Restore and Apply.
	onRestore, onApply atomic.Pointer[func()]
}

func newTestMachine(boot *testBoot, group raftgroup.Group) *testMachine {
	machine := &testMachine{boot: boot, group: group}
	boot.machines.Store(group.ID(), machine)
	return machine
}

func (machine *testMachine) recordChain() {
	if !machine.boot.isDead.Load() {
		machine.boot.cluster.history.recordChain(machine.boot.node, machine.group.ID(), machine.appliedIndex, machine.chain)
	}
}

func (machine *testMachine) Restore(store kv.Reader, appliedIndex uint64) {
	if hook := machine.onRestore.Load(); hook != nil {
		(*hook)()
	}
	if machine.isRestored {
		machine.boot.cluster.t.Error("Restore was called without Suspend")
	}
	machine.isRestored, machine.appliedIndex, machine.chain = true, appliedIndex, 0
	if value, isFound := store.Get(chainKey); isFound {
		machine.chain = binary.BigEndian.Uint64(value)
	}
	machine.recordChain()
}

func (machine *testMachine) Suspend() {
	machine.isRestored = false
	machine.suspendCount.Add(1)
}

func (machine *testMachine) Apply(entries []raftgroup.Entry, batch raftgroup.Batch) {
	if hook := machine.onApply.Load(); hook != nil {
		(*hook)()
	}
	for offset, entry := range entries {
		if !machine.isRestored || entry.Index != machine.appliedIndex+1 {
			machine.boot.cluster.t.Errorf("Apply got index %d after %d; isRestored is %t", entry.Index, machine.appliedIndex, machine.isRestored)
		}
		machine.appliedIndex, machine.chain = entry.Index, xxh3.HashSeed(entry.Data, machine.chain+entry.Term)
		machine.recordChain()
		if len(entry.Data) > 0 {
			batch.Set(getValueKey(entry.Index), entry.Data)
		}
		entries[offset].Result = entry.Index
	}
	batch.Set(chainKey, binary.BigEndian.AppendUint64(nil, machine.chain))
	batch.Commit()
}

func (machine *testMachine) OnAppend(entries []raftgroup.Entry) {
	for _, entry := range entries {
		machine.appended.Store(entry.Index, entry.Term)
	}
}

func (machine *testMachine) OnRoleChange(role raftgroup.Role) { machine.role.Store(&role) }

func (machine *testMachine) Close() { machine.boot.machines.Delete(machine.group.ID()) }
