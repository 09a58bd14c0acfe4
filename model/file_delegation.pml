/*
 * Which replica grants the locks of one file, when the file and its directory can each be delegated.
 *
 * Property: the file never has two holders, whether a replica or the log has granted its lock.
 *
 * Replica 0 is in the owner's region, which alone gets the directory. Either replica can get the file. Each entry commits at once, and a
 * replica applies all of them in a later step. lock_delegation.pml covers clients, claims and failures within one delegation.
 */
#define NO_REGION 2
#define DIRECTORY 0
#define FILE_SCOPE 1
#define NO_SCOPE 2

typedef LockState { byte delegate[2] = NO_REGION; bool has_table };
LockState committed, applied[2];

/* lease_scope is that of a replica's lease with locks. A yield is in flight until it commits, and stops grants until it applies. */
byte lease_scope[2] = NO_SCOPE;
typedef Yields { bool is_yielding[2], is_in_flight[2] };
Yields yields[2];

#ifdef BREAK_FILE_TAKES_PRECEDENCE
#define SCOPE(state) (state.delegate[DIRECTORY] != NO_REGION -> DIRECTORY : FILE_SCOPE)
#else
#define SCOPE(state) (state.delegate[FILE_SCOPE] != NO_REGION -> FILE_SCOPE : DIRECTORY)
#endif
#ifdef BREAK_FILE_NEEDS_AN_UNDELEGATED_DIRECTORY
#define MAY_DELEGATE_FILE (committed.delegate[FILE_SCOPE] == NO_REGION)
#else
#define MAY_DELEGATE_FILE (committed.delegate[SCOPE(committed)] == NO_REGION)
#endif
#ifdef BREAK_LOG_REFUSES_A_DELEGATED_FILE
#define LOG_MAY_GRANT (committed.delegate[DIRECTORY] == NO_REGION)
#else
#define LOG_MAY_GRANT (committed.delegate[SCOPE(committed)] == NO_REGION)
#endif
#ifdef BREAK_YIELD_WAITS_FOR_LEASES_OF_ITS_SCOPE
#define IS_UNLEASED(r, scope) (lease_scope[r] != DIRECTORY)
#else
#define IS_UNLEASED(r, scope) (lease_scope[r] != scope)
#endif

#define YIELD_STEPS(r, scope) \
  :: d_step { applied[r].delegate[scope] == r && !yields[r].is_yielding[scope] && IS_UNLEASED(r, scope) -> \
       yields[r].is_yielding[scope] = true; yields[r].is_in_flight[scope] = true } \
  :: d_step { yields[r].is_in_flight[scope] -> yields[r].is_in_flight[scope] = false; committed.delegate[scope] = NO_REGION }

#define APPLY_SCOPE(r, scope) \
  applied[r].delegate[scope] = committed.delegate[scope]; yields[r].is_yielding[scope] = yields[r].is_in_flight[scope]

/* A request for the other kind of lock can delegate the file, whatever the state of this table. */
#define REPLICA_STEPS(r) \
  :: d_step { APPLY_SCOPE(r, DIRECTORY); APPLY_SCOPE(r, FILE_SCOPE); applied[r].has_table = committed.has_table } \
  :: d_step { MAY_DELEGATE_FILE -> committed.delegate[FILE_SCOPE] = r } \
  :: d_step { lease_scope[r] == NO_SCOPE && !applied[r].has_table && applied[r].delegate[SCOPE(applied[r])] == r && \
              !yields[r].is_yielding[SCOPE(applied[r])] -> lease_scope[r] = SCOPE(applied[r]) } \
  :: d_step { lease_scope[r] != NO_SCOPE -> lease_scope[r] = NO_SCOPE } \
  YIELD_STEPS(r, DIRECTORY) \
  YIELD_STEPS(r, FILE_SCOPE)

active proctype cluster() {
end:
  do
  REPLICA_STEPS(0)
  REPLICA_STEPS(1)
  :: d_step { LOG_MAY_GRANT -> committed.has_table = true }
  :: d_step { committed.has_table = false }
  /* The owner's lock on another file delegates the directory. This file's table may be in any state then. */
  :: d_step { committed.delegate[DIRECTORY] == NO_REGION -> committed.delegate[DIRECTORY] = 0 }
  :: assert((lease_scope[0] != NO_SCOPE) + (lease_scope[1] != NO_SCOPE) + committed.has_table <= 1)
  od
}
