package volume

// Nodes write chunks under session IDs that no client has: one for the merges and one for the rewrites of each shard.
const (
	nodeSessionBit    SessionID = 1 << 63
	rewriteSessionBit SessionID = 1 << 62
)

// GetMergeSession returns the session of the chunks that merges write in shard.
func GetMergeSession(shard ShardID) SessionID { return SessionID(shard) | nodeSessionBit }

// GetRewriteSession returns the session of the chunks that rewrites write in shard.
func GetRewriteSession(shard ShardID) SessionID { return GetMergeSession(shard) | rewriteSessionBit }

// IsClient is false for the sessions of merges and rewrites.
func (session SessionID) IsClient() bool { return session&nodeSessionBit == 0 }

// IsRewrite reports whether the session's chunks replace larger ones.
func (session SessionID) IsRewrite() bool {
	return !session.IsClient() && session&rewriteSessionBit != 0
}
