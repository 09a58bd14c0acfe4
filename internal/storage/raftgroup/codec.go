package raftgroup

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kivane/kivo/internal/pb/raftgrouppb"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// formatVersion stamps the stores.
	formatVersion = 1
	// wireVersion stamps envelopes and snapshot streams. Builds require equal values, so it does not follow the cluster version.
	wireVersion = 3
)

// A replica ID holds the node ID in its high 32 bits. The low bits are 1 in a
// initial replica and random in every later one, so that a replica that has
// lost its votes and its log is never mistaken for its predecessor.

func getInitialReplicaID(node volume.NodeID) uint64 { return uint64(node)<<32 | 1 }

func newReplicaID(node volume.NodeID, random *rand.Rand) uint64 {
	return uint64(node)<<32 | 1<<31 | random.Uint64()>>33
}

func getReplicaNode(replicaID uint64) volume.NodeID { return volume.NodeID(replicaID >> 32) }

// The first byte of a normal entry's data is its kind.
const (
	// entryKindProposal is followed by the machine's data.
	entryKindProposal = iota + 1
	// entryKindCall is followed by a callID and the machine's data.
	entryKindCall
	// entryKindChecksum makes every replica hash its state at that index.
	entryKindChecksum
)

// callID matches an entry to the Execute call that proposed it.
type callID struct{ nonce, sequence uint64 }

const callHeaderSize = 1 + 8 + 8

// entryFrame is the decoded data of an entry. Raft's own entries have kind 0.
type entryFrame struct {
	kind byte
	call callID
	data []byte
}

func (frame entryFrame) encode() []byte {
	encoded := append(make([]byte, 0, callHeaderSize+len(frame.data)), frame.kind)
	if frame.kind == entryKindCall {
		encoded = binary.BigEndian.AppendUint64(encoded, frame.call.nonce)
		encoded = binary.BigEndian.AppendUint64(encoded, frame.call.sequence)
	}
	return append(encoded, frame.data...)
}

func decodeEntryFrame(encoded []byte) (entryFrame, error) {
	switch {
	case len(encoded) == 0:
		return entryFrame{}, nil
	case encoded[0] == entryKindProposal || encoded[0] == entryKindChecksum:
		return entryFrame{kind: encoded[0], data: encoded[1:]}, nil
	case encoded[0] == entryKindCall && len(encoded) >= callHeaderSize:
		call := callID{binary.BigEndian.Uint64(encoded[1:]), binary.BigEndian.Uint64(encoded[9:])}
		return entryFrame{kind: entryKindCall, call: call, data: encoded[callHeaderSize:]}, nil
	}
	return entryFrame{}, fmt.Errorf("log entry of %d bytes has unknown kind %d or is truncated", len(encoded), encoded[0])
}

// getEntryFrame decodes an entry of the log. DecodeEnvelope has rejected
// malformed entries, and a replica cannot skip one, so an error panics.
func getEntryFrame(entry *raftpb.Entry) entryFrame {
	if entry.GetType() != raftpb.EntryNormal {
		return entryFrame{}
	}
	frame, err := decodeEntryFrame(entry.Data)
	if err != nil {
		panic(fmt.Errorf("index %d: %w", entry.GetIndex(), err))
	}
	return frame
}

// DecodeEnvelope decodes an envelope from sender and checks the fields that the Node relies on.
func DecodeEnvelope(sender volume.NodeID, encoded []byte) (*raftgrouppb.Envelope, error) {
	envelope := &raftgrouppb.Envelope{}
	if err := envelope.UnmarshalVT(encoded); err != nil {
		return nil, err
	}
	if envelope.Version != wireVersion {
		return nil, fmt.Errorf("protocol version %d is not supported, expected %d", envelope.Version, wireVersion)
	}
	for _, message := range envelope.Messages {
		if err := validateMessage(sender, message); err != nil {
			return nil, err
		}
	}
	return envelope, nil
}

func validateMessage(sender volume.NodeID, message *raftgrouppb.RaftMessage) error {
	if message.Group > uint32(ControlGroup) || getReplicaNode(message.From) != sender {
		return fmt.Errorf("message for group %d from replica %x is invalid for node %d", message.Group, message.From, sender)
	}
	messageType := raftpb.MessageType(message.Type)
	switch messageType {
	case raftpb.MsgProp, raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp,
		raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgTimeoutNow:
	default:
		return fmt.Errorf("message type %d is not allowed in an envelope", message.Type)
	}
	isProposal := messageType == raftpb.MsgProp
	if isProposal != (message.Term == 0) || isProposal && len(message.Entries) == 0 {
		return fmt.Errorf("%s has term %d and %d entries", messageType, message.Term, len(message.Entries))
	}
	for offset, entry := range message.Entries {
		if !isProposal && entry.Index != message.Index+1+uint64(offset) {
			return fmt.Errorf("entry %d after index %d has index %d", offset, message.Index, entry.Index)
		}
		if entry.Type == int32(raftpb.EntryConfChangeV2) && !isProposal {
			continue
		}
		if entry.Type != int32(raftpb.EntryNormal) {
			return fmt.Errorf("entry type %d is not allowed in %s", entry.Type, messageType)
		}
		if _, err := decodeEntryFrame(entry.Data); err != nil {
			return err
		}
	}
	return nil
}

func toWireMessage(group GroupID, message *raftpb.Message) *raftgrouppb.RaftMessage {
	wire := &raftgrouppb.RaftMessage{
		Group: uint32(group), Type: int32(message.GetType()), To: message.GetTo(), From: message.GetFrom(),
		Term: message.GetTerm(), LogTerm: message.GetLogTerm(), Index: message.GetIndex(), Commit: message.GetCommit(),
		Reject: message.GetReject(), RejectHint: message.GetRejectHint(), Context: message.Context,
	}
	if len(message.Entries) > 0 {
		entries := make([]raftgrouppb.RaftEntry, len(message.Entries))
		wire.Entries = make([]*raftgrouppb.RaftEntry, len(entries))
		for offset, entry := range message.Entries {
			wire.Entries[offset] = ToWireEntry(&entries[offset], entry)
		}
	}
	return wire
}

// ToWireEntry fills and returns wire, the form in which entry is sent and stored.
func ToWireEntry(wire *raftgrouppb.RaftEntry, entry *raftpb.Entry) *raftgrouppb.RaftEntry {
	wire.Index, wire.Term, wire.Type, wire.Data = entry.GetIndex(), entry.GetTerm(), int32(entry.GetType()), entry.Data
	return wire
}

// fromWireMessage points into wire, which saves one allocation per field.
func fromWireMessage(wire *raftgrouppb.RaftMessage) *raftpb.Message {
	message := &raftpb.Message{
		Type: (*raftpb.MessageType)(&wire.Type), To: &wire.To, From: &wire.From,
		Term: &wire.Term, LogTerm: &wire.LogTerm, Index: &wire.Index, Commit: &wire.Commit,
		Reject: &wire.Reject, RejectHint: &wire.RejectHint, Context: wire.Context,
	}
	if len(wire.Entries) > 0 {
		message.Entries = make([]*raftpb.Entry, len(wire.Entries))
		for offset, entry := range wire.Entries {
			message.Entries[offset] = FromWireEntry(entry)
		}
	}
	return message
}

// FromWireEntry returns an entry that points into wire.
func FromWireEntry(wire *raftgrouppb.RaftEntry) *raftpb.Entry {
	return &raftpb.Entry{Index: &wire.Index, Term: &wire.Term, Type: (*raftpb.EntryType)(&wire.Type), Data: wire.Data}
}

// toConfiguration omits LearnersNext, because no voter is ever demoted.
func toConfiguration(state *raftpb.ConfState) *raftgrouppb.Configuration {
	return &raftgrouppb.Configuration{
		Voters: state.Voters, Learners: state.Learners, OutgoingVoters: state.VotersOutgoing, AutoLeave: state.GetAutoLeave(),
	}
}

func toConfState(configuration *raftgrouppb.Configuration) *raftpb.ConfState {
	return &raftpb.ConfState{
		Voters: configuration.GetVoters(), Learners: configuration.GetLearners(),
		VotersOutgoing: configuration.GetOutgoingVoters(), AutoLeave: new(configuration.GetAutoLeave()),
	}
}

func toRaftSnapshot(applied *raftgrouppb.AppliedState) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: new(applied.Index), Term: new(applied.Term), ConfState: toConfState(applied.Configuration),
	}}
}

// mustMarshal encodes a generated message, which fails only for invalid UTF-8 in a string field.
func mustMarshal(message interface{ MarshalVT() ([]byte, error) }) []byte {
	encoded, err := message.MarshalVT()
	if err != nil {
		panic(err)
	}
	return encoded
}
