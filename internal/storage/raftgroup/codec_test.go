package raftgroup

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kivane/kivo/internal/pb/raftgrouppb"
)

func newAppendEnvelope() *raftgrouppb.Envelope {
	frame := entryFrame{kind: entryKindCall, call: callID{1, 2}, data: []byte("data")}
	return &raftgrouppb.Envelope{Version: wireVersion, Messages: []*raftgrouppb.RaftMessage{{
		Type: int32(raftpb.MsgApp), From: getInitialReplicaID(east), To: getInitialReplicaID(west), Term: 2, Index: 4,
		Entries: []*raftgrouppb.RaftEntry{{Index: 5, Term: 2, Data: frame.encode()}},
	}}}
}

func TestDecodeEnvelopeNamesTheCause(t *testing.T) {
	for expectedMessage, damage := range map[string]func(*raftgrouppb.Envelope){
		"version 1":           func(envelope *raftgrouppb.Envelope) { envelope.Version = 1 },
		"version 4":           func(envelope *raftgrouppb.Envelope) { envelope.Version = 4 },
		"invalid for node 1":  func(envelope *raftgrouppb.Envelope) { envelope.Messages[0].From = getInitialReplicaID(europe) },
		"group 200":           func(envelope *raftgrouppb.Envelope) { envelope.Messages[0].Group = 200 },
		"type 7 is not":       func(envelope *raftgrouppb.Envelope) { envelope.Messages[0].Type = int32(raftpb.MsgSnap) },
		"has term 0":          func(envelope *raftgrouppb.Envelope) { envelope.Messages[0].Term = 0 },
		"has index 9":         func(envelope *raftgrouppb.Envelope) { envelope.Messages[0].Entries[0].Index = 9 },
		"has unknown kind 99": func(envelope *raftgrouppb.Envelope) { envelope.Messages[0].Entries[0].Data[0] = 99 },
	} {
		envelope := newAppendEnvelope()
		damage(envelope)
		_, err := DecodeEnvelope(east, mustMarshal(envelope))
		require.ErrorContains(t, err, expectedMessage)
	}
}

func FuzzDecodeEnvelope(f *testing.F) {
	f.Add(mustMarshal(newAppendEnvelope()))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		envelope, err := DecodeEnvelope(east, encoded)
		if err != nil {
			return
		}
		for _, message := range envelope.Messages {
			for _, entry := range fromWireMessage(message).Entries {
				if frame := getEntryFrame(entry); frame.kind != 0 && !bytes.Equal(frame.encode(), entry.Data) {
					t.Fatalf("entry data %x does not round-trip", entry.Data)
				}
			}
		}
	})
}

func TestHasLostState(t *testing.T) {
	disk := &raftgrouppb.DiskRecord{Generation: 1, Boots: []*raftgrouppb.Boot{{Nonce: 7}, {Nonce: 8, StartSyncCount: 100}}}
	for name, testCase := range map[string]struct {
		position *raftgrouppb.DiskPosition
		isLost   bool
	}{
		"never seen":                    {nil, false},
		"end of an earlier boot":        {&raftgrouppb.DiskPosition{Generation: 1, BootNonce: 7, SyncCount: 100}, false},
		"beyond an earlier boot":        {&raftgrouppb.DiskPosition{Generation: 1, BootNonce: 7, SyncCount: 101}, true},
		"this boot":                     {&raftgrouppb.DiskPosition{Generation: 1, BootNonce: 8, SyncCount: 500}, false},
		"unknown boot":                  {&raftgrouppb.DiskPosition{Generation: 1, BootNonce: 9}, true},
		"loss that is already repaired": {&raftgrouppb.DiskPosition{BootNonce: 9, SyncCount: 500}, false},
		"later generation":              {&raftgrouppb.DiskPosition{Generation: 2, BootNonce: 7}, true},
	} {
		require.Equal(t, testCase.isLost, hasLostState(disk, testCase.position), name)
	}
}
