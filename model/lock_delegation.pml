/*
 * Local lock grants on one file: clients 0 and 1 of the owner's region, and client 2 of another one.
 *
 * Properties: two live sessions never hold the lock together. A holder's buffered change has committed,
 * or its session is fenced, before the next holder gets the lock. No claim is refused. Every request ends.
 *
 * Each entry commits at once, and the owner's replica applies all of them in a later step. That replica has one generation, which may
 * expire without its knowledge. One session may fall silent; fencing shows that its purge follows its last commit.
 * Each client locks once. The directory is delegated at the start, and is not delegated again.
 */
#define REMOTE 2
#define NO_CLIENT 3
#define BIT(n) (1 << (n))

mtype = { DELEGATED, CONTENDED, YIELDED,
          REQUESTING, QUEUED, HOLDING, UNLOCKED, PURGED }

/* The state after the last entry, and the earlier one that the replica has applied. */
typedef LockState { mtype status; unsigned holder : 2; unsigned enrolled : 2; unsigned claimed : 2 };
LockState committed, applied;
bool is_expired, has_fault_ended;

/* The replica's memory. */
byte lease_holder = NO_CLIENT;
bool has_region_lease = true, is_yielding, is_yield_in_flight;

typedef Client {
  mtype phase;
  bit has_grant,    /* it locks under the lease */
      is_void,      /* it has moved to another replica, and must withdraw */
      is_dirty,     /* it has a buffered change */
      must_return_lease    /* it has ended its grant, and the replica still has the lease */
};
Client clients[3];
byte silent = NO_CLIENT;
hidden byte i;

#define IS_BEHIND (applied.status != committed.status || applied.holder != committed.holder || applied.enrolled != committed.enrolled || applied.claimed != committed.claimed)
#define IS_LIVE(c) (silent != c)
#ifdef BREAK_EXPIRY_FREEZES
#define IS_FROZEN false
#else
#define IS_FROZEN (committed.enrolled != 0)
#endif
#ifdef BREAK_LOG_WAITS_FOR_THE_YIELD
#define IS_DELEGATED (committed.status == DELEGATED && (!is_expired || IS_FROZEN))
#else
#define IS_DELEGATED (committed.status != YIELDED && (!is_expired || IS_FROZEN))
#endif

#ifdef BREAK_GRANT_NEEDS_AN_EMPTY_TABLE
#define IS_TABLE_EMPTY true
#else
#define IS_TABLE_EMPTY (applied.holder == NO_CLIENT)
#endif
#ifdef BREAK_GRANT_NEEDS_THE_REGION_LEASE
#define HAS_REGION_LEASE true
#else
#define HAS_REGION_LEASE has_region_lease
#endif
#ifdef BREAK_YIELD_STOPS_GRANTS
#define IS_GRANTING true
#else
#define IS_GRANTING (!is_yielding)
#endif
#define MAY_COVER_LOCKS(c) (applied.status == DELEGATED && (applied.enrolled & BIT(c)) && IS_TABLE_EMPTY && HAS_REGION_LEASE && IS_GRANTING)

#ifdef BREAK_YIELD_WAITS_FOR_LEASES
#define IS_UNLEASED true
#else
#define IS_UNLEASED (lease_holder == NO_CLIENT)
#endif
#ifdef BREAK_GRANT_OUTLASTS_ITS_COMMITS
#define IS_CLEAN(c) true
#else
#define IS_CLEAN(c) (!clients[c].is_dirty)
#endif
#ifdef BREAK_WITHDRAWAL_FOLLOWS_CLAIMS
#define HAS_CLAIMED_ALL(c) true
#else
#define HAS_CLAIMED_ALL(c) (!clients[c].has_grant)
#endif
/* A client that claims through another replica waits for two lease terms. The granting one has then applied the claim, or lost its region lease. */
#ifdef BREAK_VOID_LEASE_RETURNS_LATE
#define MAY_RETURN(c) true
#else
#define MAY_RETURN(c) (!(committed.claimed & ~applied.claimed & BIT(c)) || !has_region_lease)
#endif
#ifdef BREAK_LEASE_IS_NOT_REVOKED
#define IS_REVOCABLE (lease_holder == silent || clients[lease_holder].is_void)
#else
#define IS_REVOCABLE false
#endif

inline apply_entries() {
  applied.status = committed.status; applied.holder = committed.holder; applied.enrolled = committed.enrolled; applied.claimed = committed.claimed;
#ifndef BREAK_LEASE_ENDS_WITH_THE_ENROLLMENT
  if :: lease_holder != NO_CLIENT && !(applied.enrolled & BIT(lease_holder)) -> lease_holder = NO_CLIENT :: else fi
#endif
}

inline take_lock(c) {
  for (i : 0 .. REMOTE) { assert(clients[i].phase != HOLDING && !clients[i].is_dirty) }
  clients[c].phase = HOLDING; clients[c].is_dirty = true
}

inline end_grant(c) { clients[c].has_grant = false; clients[c].must_return_lease = true }

#ifdef BREAK_OTHER_REGION_CONTENDS
#define CONTENDS(c) false
#else
#define CONTENDS(c) ((c == REMOTE || clients[c].is_void) && committed.status == DELEGATED && !is_expired)
#endif
#ifdef BREAK_EXPIRY_ENDS_THE_EPOCH
#define LEARNS_EXPIRY false
#else
#define LEARNS_EXPIRY is_expired
#endif

/* The steps of any client c. A request on a table that has a holder waits in the log, which then grants it. */
#define STEPS(c) \
  :: d_step { IS_LIVE(c) && clients[c].phase == REQUESTING && committed.holder == NO_CLIENT && !IS_DELEGATED -> committed.holder = c; take_lock(c) } \
  :: d_step { IS_LIVE(c) && clients[c].phase == REQUESTING && committed.holder != NO_CLIENT && clients[committed.holder].phase == UNLOCKED && \
              IS_LIVE(committed.holder) && !clients[committed.holder].is_dirty -> committed.holder = c; take_lock(c) } \
  :: d_step { IS_LIVE(c) && clients[c].phase == REQUESTING && committed.holder == NO_CLIENT && CONTENDS(c) -> committed.status = CONTENDED } \
  :: d_step { IS_LIVE(c) && clients[c].phase == HOLDING -> clients[c].phase = UNLOCKED } \
  :: d_step { IS_LIVE(c) && clients[c].phase == UNLOCKED && clients[c].is_dirty -> clients[c].is_dirty = false } \
  :: d_step { IS_LIVE(c) && clients[c].phase == UNLOCKED && !clients[c].is_dirty && committed.holder == c -> committed.holder = NO_CLIENT }

/* The further steps of an enrolled client c. */
#define ENROLLED_STEPS(c) \
  :: d_step { clients[c].phase == QUEUED && lease_holder == NO_CLIENT -> \
       if \
       :: MAY_COVER_LOCKS(c) -> lease_holder = c; clients[c].has_grant = true; take_lock(c) \
       :: else -> clients[c].phase = REQUESTING \
       fi } \
  :: d_step { IS_LIVE(c) && clients[c].phase == REQUESTING && !clients[c].is_void && MAY_COVER_LOCKS(c) -> clients[c].phase = QUEUED } \
  :: d_step { IS_LIVE(c) && clients[c].has_grant && clients[c].phase == UNLOCKED && IS_CLEAN(c) -> end_grant(c) } \
  :: d_step { IS_LIVE(c) && clients[c].has_grant -> \
       assert(committed.holder == NO_CLIENT && (committed.enrolled & BIT(c))); committed.holder = c; committed.claimed = committed.claimed | BIT(c); end_grant(c) } \
  :: d_step { IS_LIVE(c) && clients[c].must_return_lease && MAY_RETURN(c) -> \
       clients[c].must_return_lease = false; if :: lease_holder == c -> lease_holder = NO_CLIENT :: else fi } \
  :: d_step { IS_LIVE(c) && !clients[c].is_void && (LEARNS_EXPIRY || c == 0 && !is_expired) -> \
       clients[c].is_void = true; if :: clients[c].phase == QUEUED -> clients[c].phase = REQUESTING :: else fi } \
  :: d_step { IS_LIVE(c) && clients[c].is_void && (committed.enrolled & BIT(c)) && HAS_CLAIMED_ALL(c) -> committed.enrolled = committed.enrolled & ~BIT(c) }

#define IS_DONE(c) (clients[c].phase == UNLOCKED && !clients[c].is_dirty || clients[c].phase == PURGED)

active proctype cluster() {
  bool is_idle_yield_allowed;
  atomic {
    committed.status = DELEGATED; committed.holder = NO_CLIENT; committed.enrolled = BIT(0) | BIT(1); apply_entries();
    clients[0].phase = REQUESTING; clients[1].phase = REQUESTING; clients[REMOTE].phase = REQUESTING;
    if :: is_idle_yield_allowed = true :: skip fi
  }
  do
  STEPS(0)
  STEPS(1)
  STEPS(REMOTE)
  ENROLLED_STEPS(0)
  ENROLLED_STEPS(1)

  :: d_step { has_region_lease && IS_BEHIND -> apply_entries() }
  :: d_step { has_region_lease && !is_yielding && IS_UNLEASED && (applied.status == CONTENDED || is_idle_yield_allowed) ->
       is_yielding = true; is_yield_in_flight = true }
  :: d_step { is_yield_in_flight -> is_yield_in_flight = false; committed.status = YIELDED }
  :: d_step { lease_holder != NO_CLIENT && IS_REVOCABLE -> lease_holder = NO_CLIENT }

  /* Faults are optional: without has_fault_ended, a run could not end before they have all occurred. */
  :: d_step { !has_fault_ended && has_region_lease -> has_region_lease = false }
  :: d_step { !has_region_lease && !is_expired -> is_expired = true }
  :: d_step { !has_fault_ended && silent == NO_CLIENT -> silent = 0 }
  :: d_step { !has_fault_ended -> has_fault_ended = true }
  :: d_step { silent == 0 && clients[0].phase != PURGED ->
       clients[0].phase = PURGED; clients[0].is_dirty = false; clients[0].has_grant = false;
       committed.enrolled = committed.enrolled & ~BIT(0);
       if :: committed.holder == 0 -> committed.holder = NO_CLIENT :: else fi }
  :: timeout -> assert(IS_DONE(0) && IS_DONE(1) && IS_DONE(REMOTE)); break
  od
}
