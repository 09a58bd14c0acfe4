package access

import (
	"github.com/kivane/kivo/internal/pb/chunkpb"
	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/pb/discoverypb"
	"github.com/kivane/kivo/internal/pb/metapb"
)

// methodRule says which restricted certificates may call a method. The zero rule admits none.
type methodRule struct {
	allowsReadOnly bool
	// allowsTenants is set if the method reveals and changes no file, or its handler confines the caller to its tenant.
	allowsTenants bool
	// skipsRegistryWait is set if the method reads no file, and must answer on a node that has not reached the control log.
	// The log checks the caller of a new session by itself.
	skipsRegistryWait bool
	// readsWithoutSession is set if the method reveals files, and the fence of a revoked session does not stop it.
	readsWithoutSession bool
}

var (
	sessionRule = methodRule{allowsReadOnly: true, allowsTenants: true, skipsRegistryWait: true}
	streamRule  = methodRule{allowsReadOnly: true, allowsTenants: true}
	readRule    = methodRule{allowsReadOnly: true, allowsTenants: true, readsWithoutSession: true}
	writeRule   = methodRule{allowsTenants: true}
	// volumeReadRule is for a method that reveals names or paths of the whole volume.
	volumeReadRule = methodRule{allowsReadOnly: true, readsWithoutSession: true}
)

// methodRules is indexed by full method name. A method that it lacks needs an unrestricted certificate.
var methodRules = map[string]methodRule{
	discoverypb.Discovery_ListNodes_FullMethodName: sessionRule,

	controlpb.Control_OpenSession_FullMethodName:        sessionRule,
	controlpb.Control_RenewSession_FullMethodName:       sessionRule,
	controlpb.Control_CloseSession_FullMethodName:       sessionRule,
	controlpb.Control_FenceSessions_FullMethodName:      sessionRule,
	controlpb.Control_ListCandidates_FullMethodName:     sessionRule,
	controlpb.Control_AllocateInodeRange_FullMethodName: writeRule,
	controlpb.Control_LockMoves_FullMethodName:          writeRule,
	controlpb.Control_UnlockMoves_FullMethodName:        writeRule,

	// Package scope checks each request of the stream.
	metapb.Metadata_Attach_FullMethodName:           streamRule,
	metapb.BulkRead_DescribeEntries_FullMethodName:  readRule,
	metapb.Ownership_GetActivity_FullMethodName:     {readsWithoutSession: true},
	metapb.Ownership_ListWriteLeases_FullMethodName: {readsWithoutSession: true},
	metapb.Ownership_GetOwner_FullMethodName:        volumeReadRule,

	chunkpb.Chunks_Upload_FullMethodName: writeRule,
	// The chunk server asks MayRead for each chunk of the stream.
	chunkpb.Chunks_Read_FullMethodName:      streamRule,
	chunkpb.Chunks_GetHealth_FullMethodName: sessionRule,
	chunkpb.Chunks_Locate_FullMethodName:    volumeReadRule,

	controlpb.Snapshots_ListSnapshots_FullMethodName:     readRule,
	metapb.SnapshotRead_LookupNames_FullMethodName:       readRule,
	metapb.SnapshotRead_ListDirectory_FullMethodName:     readRule,
	metapb.SnapshotRead_DescribeInodes_FullMethodName:    readRule,
	metapb.SnapshotRead_GetExtents_FullMethodName:        readRule,
	metapb.SnapshotRead_ListChangedInodes_FullMethodName: volumeReadRule,
}
