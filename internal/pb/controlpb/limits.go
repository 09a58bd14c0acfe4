// Package controlpb holds the messages of the control log and of the session protocol.
package controlpb

const (
	// ProtocolVersion is the version of the session protocol.
	ProtocolVersion = 3
	// MaxNameSize bounds the host name and the mount name of a ClientIdentity, in bytes.
	MaxNameSize = 255
	// MaxReportedInodeCount bounds one OpenInodeReport, so that it cannot delay the renewal that carries it.
	MaxReportedInodeCount = 1 << 15
	// HistoryDiscardedMessage distinguishes the refusal of a client's position from other errors with the code FailedPrecondition.
	HistoryDiscardedMessage = "the volume has been restored to a state older than what this client has seen; mount or connect again"
)
