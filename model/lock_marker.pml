/*
 * The marker of one file in a delegated directory, and two sessions. Session 0 is purged at some time, and its client then reclaims.
 *
 * Properties: two sessions never hold the lock together, and a reclaim succeeds only if nobody has had the lock since the purge.
 * It does succeed then if the log had the marker of the session's current lease at the purge.
 *
 * Each entry commits at once, but a change of the marker or a proof may be proposed long before. The replica applies in a later step, and
 * stands for every delegate, since each has applied its own delegation. lock_delegation.pml checks claims, yields and expiry.
 */
#define NOBODY 2

typedef LogState { unsigned marker : 2; bit is_purged, has_table };
LogState committed, applied;
/* The holder of the lease, and of the logged lock. The reclaiming client counts as session 0. */
byte lease_holder = NOBODY, log_holder = NOBODY;
bit has_abandoned_holder, has_proof, is_reclaim_due, was_marked, is_taken, has_pending_marker[2], has_pending_removal[2];

#define IS_ENROLLED(state, session) (session == 1 || !state.is_purged)
#define IS_ABANDONED(state) (state.marker == 0 && state.is_purged)
#define HOLDS_LEASE(session) (lease_holder == session && IS_ENROLLED(committed, session))

#ifdef BREAK_ABANDONED_MARKER_STOPS_LEASES
#define MAY_LEASE true
#else
#define MAY_LEASE (!IS_ABANDONED(applied))
#endif
#ifdef BREAK_PROOF_NEEDS_AN_UNLEASED_FILE
#define IS_UNLEASED true
#else
#define IS_UNLEASED (lease_holder == NOBODY)
#endif
#ifdef BREAK_CHANGE_NEEDS_AN_ENROLLMENT
#define MAY_CHANGE(session) true
#else
#define MAY_CHANGE(session) IS_ENROLLED(committed, session)
#endif

inline take_lock() {
  assert(log_holder == NOBODY && !HOLDS_LEASE(0) && !HOLDS_LEASE(1));
  is_taken = committed.is_purged
}

inline replace_marker() { committed.marker = NOBODY; committed.has_table = true; has_abandoned_holder = true }

/* A later lease of the other session makes a pending marker obsolete, by its token. The marker of a session's later lease does that to its pending removal. */
#define STEPS(session) \
  :: d_step { lease_holder == NOBODY && IS_ENROLLED(applied, session) && !applied.has_table && MAY_LEASE -> \
       if :: IS_ENROLLED(committed, session) -> take_lock() :: else fi; lease_holder = session } \
  :: d_step { HOLDS_LEASE(session) -> has_pending_marker[session] = true } \
  :: d_step { HOLDS_LEASE(session) -> lease_holder = NOBODY; has_pending_removal[session] = true } \
  :: d_step { HOLDS_LEASE(session) && committed.marker == session -> has_pending_removal[session] = false } \
  :: d_step { has_pending_marker[session] && MAY_CHANGE(session) && !committed.has_table -> \
       committed.marker = session; was_marked = false } \
  :: d_step { has_pending_removal[session] && committed.marker == session -> committed.marker = NOBODY }

active proctype cluster() {
  atomic { committed.marker = NOBODY; applied.marker = NOBODY }
end:
  do
  STEPS(0)
  STEPS(1)
  :: d_step { applied.marker = committed.marker; applied.is_purged = committed.is_purged; applied.has_table = committed.has_table;
       if :: lease_holder == 0 && applied.is_purged -> lease_holder = NOBODY :: else fi }
  :: d_step { !committed.is_purged -> is_reclaim_due = lease_holder == 0; was_marked = committed.marker == 0 && !has_pending_removal[0]; committed.is_purged = true }
  :: d_step { IS_ABANDONED(applied) && IS_UNLEASED -> has_proof = true }
  /* Session 1 asks the log, which grants only on a table that is not empty. The lock is not released. */
  :: d_step { has_proof && IS_ABANDONED(committed) -> replace_marker() }
  :: d_step { committed.has_table && log_holder == NOBODY -> take_lock(); log_holder = 1; has_abandoned_holder = false }
  :: d_step { is_reclaim_due ->
       is_reclaim_due = false;
       if :: IS_ABANDONED(committed) -> replace_marker() :: else fi;
       if
       :: has_abandoned_holder -> assert(!is_taken); take_lock(); log_holder = 0; has_abandoned_holder = false
       :: else -> assert(is_taken || !was_marked)
       fi }
  od
}
