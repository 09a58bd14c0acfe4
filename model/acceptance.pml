/*
 * Acceptance: a replica answers a create before its commit. Two regions, one name and three calls, of which call 0 is a create.
 *
 * Proposals are appended in any order and after any delay, which covers drops, resends and changes of leader. The right is made
 * exclusive once, by a handoff or a reclaim. One region may expire, by a crash or a partition; its proposals can still be appended.
 * Call 2 is an unlink, and is left out of the runs that have both events.
 *
 * Call 1 may leave an intent on the name. Its transaction has a prepare in another shard, which may wait for a transfer there.
 * That shard is like this one, so the resolution waits while any transfer does. Recovery aborts an intent only after an expiry.
 *
 *   - An accepted create fails only after an expiry.
 *   - It never undoes an unlink that began after its acceptance, and never uses another call's inode.
 *   - A lookup through the accepting replica finds the name. A lock and an O_EXCL create never succeed on a file that fails.
 *   - Every call is answered.
 *
 * A replica accepts nothing once its expiry is appended, which lease_timing shows. Reports arrive at once. first_write covers the second acceptance.
 */
#define CALL_COUNT 3
#define MAX_INDEX 13
#define BIT(n) (1 << (n))
#define SHARED 3
#define ANY(test, n) (test(n, 0) || test(n, 1) || test(n, 2))

/*
 * ADD is link, mkdir, a rename to an absent name or an O_EXCL create, and PREPARE is such a call across shards.
 * RESERVE locks the name and leaves it unchanged. RMDIR also stands for a rename over the directory and a chmod.
 */
mtype = { CREATE, ADD, PREPARE, RESERVE, UNLINK, RMDIR, ARRIVED, CLAIMED, PROPOSED, BLOCKED, ANSWERED };

/* The state after each entry. inode is 0, or 1 + the call that added the name. right and losers are sets of regions. */
typedef Entry { unsigned inode : 2; unsigned right : 2; unsigned losers : 2; unsigned expired_regions : 2; bit is_removed, has_intent };
Entry log[MAX_INDEX + 1];
byte last_index, applied[2];
/* Removals are recorded only for a period after the expiry. Its end sets min_acceptance_index. The directory keeps last_removal_index. */
byte expiry_index, tombstone_index, min_acceptance_index, last_removal_index;
bool may_expire, has_moved_right, is_acquiring[2];

typedef Call {
  mtype kind, phase;
  unsigned result_index : 4;
  unsigned acceptance_index : 4;
  unsigned blocked_index : 4; /* the first transfer that waits for the claim */
  unsigned preceding : 3;     /* the creates that were accepted when the call began */
  bit region, accepting_region, is_accepted, was_proposed, has_stale_copy, is_blocked, has_succeeded, is_locked
};
Call calls[CALL_COUNT];
byte accepted;
hidden byte i;

#define HEAD log[last_index]
#define STATE(r) log[applied[r]]
#define REGION(n) calls[n].region
#define IS_LIVE(r) (!(HEAD.expired_regions & BIT(r)))
#define ADDS_NAME(n) (calls[n].kind == CREATE || calls[n].kind == ADD)
#define LEAVES_INTENT(n) (calls[n].kind == PREPARE || calls[n].kind == RESERVE)
#ifdef BREAK_RESERVATION_IS_A_CONFLICT
#define IS_CONFLICT(n) (calls[n].kind != UNLINK && calls[n].kind != RESERVE)
#else
#define IS_CONFLICT(n) (calls[n].kind != UNLINK)
#endif
#ifdef BREAK_RMDIR_NEEDS_THE_RIGHT
#define NEEDS_RIGHT(n) (IS_CONFLICT(n) && calls[n].kind != RMDIR)
#else
#define NEEDS_RIGHT(n) IS_CONFLICT(n)
#endif

/* loss_index[r] is the last entry, as r has applied them, by which the other region lost a right. */
byte loss_index[2];
#define BLOCKS_TRANSFER(r, m) (REGION(m) != r && calls[m].blocked_index != 0 && calls[m].blocked_index <= loss_index[r])
#define IS_CONFIRMED(r) (STATE(r).expired_regions != 0 || applied[1 - r] >= loss_index[r] && !ANY(BLOCKS_TRANSFER, r))
#define HAS_RIGHT(r) ((STATE(r).right & BIT(r)) && IS_CONFIRMED(r))
#define DELAYS_TRANSFER(unused, m) (calls[m].blocked_index != 0)

#define HAS_CLAIM(m) (IS_CONFLICT(m) && (calls[m].phase == CLAIMED || calls[m].phase == PROPOSED || calls[m].phase == BLOCKED))
#define IS_OTHER_CLAIM(n, m) (m != n && REGION(m) == REGION(n) && HAS_CLAIM(m))
#define IS_ACCEPTED_HERE(m) (calls[m].is_accepted && calls[m].accepting_region == REGION(m))
#define IS_OTHER_ACCEPTED(n, m) (IS_OTHER_CLAIM(n, m) && IS_ACCEPTED_HERE(m))
#ifdef BREAK_ACCEPTANCE_CHECKS_CLAIMS
#define PREVENTS_ACCEPTANCE(n, m) IS_OTHER_ACCEPTED(n, m)
#else
#define PREVENTS_ACCEPTANCE(n, m) IS_OTHER_CLAIM(n, m)
#endif
/* A confirmation carries its region's applied index, which covers every call that the region has answered. */
#ifdef BREAK_ACCEPTANCE_NEEDS_CONFIRMED_INDEX
#define IS_UNAPPLIED(r, m) false
#else
#define IS_UNAPPLIED(r, m) (REGION(m) != r && calls[m].phase == ANSWERED && calls[m].result_index > applied[r] && loss_index[r] != 0)
#endif
#ifdef BREAK_ACCEPTANCE_NEEDS_EXCLUSIVE_RIGHT
#define IS_EXCLUSIVE(r) !ANY(IS_UNAPPLIED, r)
#else
#define IS_EXCLUSIVE(r) (STATE(r).right == BIT(r) && !ANY(IS_UNAPPLIED, r))
#endif
#ifdef BREAK_ACCEPTANCE_CHECKS_DIRECTORY
#define HAS_DIRECTORY(r) true
#else
#define HAS_DIRECTORY(r) !STATE(r).is_removed
#endif
#ifdef BREAK_ACCEPTANCE_CHECKS_INTENTS
#define IS_DECIDED(r) true
#else
#define IS_DECIDED(r) !STATE(r).has_intent
#endif
#ifdef BREAK_EXCLUSIVE_CREATE_WAITS
#define IS_ACCEPTABLE_KIND(n) ADDS_NAME(n)
#else
#define IS_ACCEPTABLE_KIND(n) (calls[n].kind == CREATE)
#endif
#define MAY_ACCEPT(n) (IS_ACCEPTABLE_KIND(n) && !calls[n].was_proposed && IS_EXCLUSIVE(REGION(n)) && STATE(REGION(n)).inode == 0 && \
  HAS_DIRECTORY(REGION(n)) && IS_DECIDED(REGION(n)) && !ANY(PREVENTS_ACCEPTANCE, n))
#ifdef BREAK_OPERATION_WAITS_FOR_ACCEPTED_CREATE
#define MAY_PROPOSE(n) true
#else
#define MAY_PROPOSE(n) (!IS_CONFLICT(n) || !ANY(IS_OTHER_ACCEPTED, n))
#endif
#ifdef BREAK_BLOCKED_OPERATION_DELAYS_NO_TRANSFER
#define KEEPS_TRANSFER_BLOCKED(n) true
#else
#define KEEPS_TRANSFER_BLOCKED(n) IS_ACCEPTED_HERE(n)
#endif
#ifdef BREAK_APPLY_CHECKS_TOMBSTONE
#define HAS_TOMBSTONE(n) false
#else
#define HAS_TOMBSTONE(n) (tombstone_index > calls[n].acceptance_index)
#endif
#ifdef BREAK_APPLY_REFUSES_OLD_ACCEPTANCE
#define IS_TOO_OLD(n) false
#else
#define IS_TOO_OLD(n) (calls[n].acceptance_index < min_acceptance_index && last_removal_index > calls[n].acceptance_index)
#endif
#ifdef BREAK_RESEND_KEEPS_ACCEPTANCE_INDEX
#define HAS_ACCEPTANCE_INDEX(n, origin) (calls[n].is_accepted && origin == calls[n].accepting_region)
#else
#define HAS_ACCEPTANCE_INDEX(n, origin) calls[n].is_accepted
#endif
#ifdef BREAK_LOCK_WAITS_FOR_CREATE
#define MAY_LOCK(n) calls[n].is_accepted
#else
#define MAY_LOCK(n) (calls[n].phase == ANSWERED && calls[n].has_succeeded)
#endif
#ifdef BREAK_LOOKUP_WAITS_FOR_ACCEPTED_CREATE
#define MAY_LOOK_UP(n) true
#else
#define MAY_LOOK_UP(n) (calls[n].phase == ANSWERED)
#endif
#define HAS_RESULT(n) (calls[n].result_index != 0 && !calls[n].is_blocked)
/* The proposal of an expired region can apply at any time, so its name can be added and unlinked after the period of tombstones. */
#define IS_LATER_UNLINK(n, m) (calls[m].kind == UNLINK && calls[m].has_succeeded && (calls[m].preceding & BIT(n)) && \
  (min_acceptance_index == 0 || calls[n].acceptance_index < expiry_index))

inline append_entry() {
  last_index++;
  HEAD.inode = log[last_index - 1].inode; HEAD.right = log[last_index - 1].right; HEAD.has_intent = log[last_index - 1].has_intent;
  HEAD.is_removed = log[last_index - 1].is_removed; HEAD.expired_regions = log[last_index - 1].expired_regions
}

/* A region that keeps a shared right still loses an exclusive one. */
inline append_right(next_right) {
  append_entry();
  HEAD.losers = (HEAD.right == next_right -> 0 : (HEAD.right == SHARED -> SHARED & ~next_right : HEAD.right));
  HEAD.right = next_right
}

inline apply_call(n, origin) {
  if
  :: ADDS_NAME(n) && HEAD.inode == 0 && !HEAD.is_removed && !(HAS_ACCEPTANCE_INDEX(n, origin) && (HAS_TOMBSTONE(n) || IS_TOO_OLD(n))) ->
     assert(!ANY(IS_LATER_UNLINK, n));
     HEAD.inode = n + 1; calls[n].has_succeeded = true
#ifdef BREAK_FAILED_CREATE_IS_NOT_REBOUND
  :: calls[n].is_accepted && HEAD.inode != 0 -> calls[n].has_succeeded = true
#endif
  :: LEAVES_INTENT(n) && HEAD.inode == 0 && !HEAD.is_removed -> HEAD.has_intent = true
  :: calls[n].kind == UNLINK && HEAD.inode != 0 ->
     HEAD.inode = 0; calls[n].has_succeeded = true; last_removal_index = last_index;
     tombstone_index = (expiry_index != 0 && min_acceptance_index == 0 -> last_index : 0)
  :: calls[n].kind == RMDIR && HEAD.inode == 0 -> HEAD.is_removed = true
  :: else
  fi;
  if
  :: calls[n].is_accepted && calls[n].has_succeeded -> assert(HEAD.inode == n + 1)
  :: calls[n].is_accepted && !calls[n].has_succeeded -> assert(HEAD.expired_regions != 0 && calls[n].kind == CREATE && !calls[n].is_locked)
  :: else
  fi
}

inline append_call(n, origin) {
  append_entry();
  calls[n].result_index = last_index; calls[n].has_stale_copy = false; calls[n].is_blocked = HEAD.has_intent;
  if :: !HEAD.has_intent -> apply_call(n, origin) :: else fi
}

inline complete_proposal(n) {
  if
  :: calls[n].is_blocked ->
     calls[n].phase = BLOCKED; calls[n].result_index = 0; calls[n].is_blocked = false;
     calls[n].blocked_index = (KEEPS_TRANSFER_BLOCKED(n) -> calls[n].blocked_index : 0)
  :: else -> calls[n].phase = ANSWERED; calls[n].blocked_index = 0
  fi
}

inline apply_entry(r) {
  applied[r]++;
  if :: STATE(r).losers & BIT(1 - r) -> loss_index[r] = applied[r] :: else fi;
  for (i : 0 .. CALL_COUNT - 1) {
    if
    :: REGION(i) == r && (calls[i].phase == PROPOSED || calls[i].phase == BLOCKED && KEEPS_TRANSFER_BLOCKED(i)) ->
       if
       :: calls[i].result_index == applied[r] -> complete_proposal(i)
#ifndef BREAK_TRANSFER_WAITS_FOR_ACCEPTED_CREATES
       :: (STATE(r).losers & BIT(r)) && calls[i].blocked_index == 0 && IS_ACCEPTED_HERE(i) -> calls[i].blocked_index = applied[r]
#endif
#ifndef BREAK_TRANSFER_WAITS_FOR_PROPOSALS
       :: (STATE(r).losers & BIT(r)) && calls[i].blocked_index == 0 && !IS_ACCEPTED_HERE(i) && NEEDS_RIGHT(i) && STATE(r).right != SHARED ->
          calls[i].blocked_index = applied[r]
#endif
       :: else
       fi
    :: else
    fi
  }
  skip
}

#define STEPS(n) \
  :: d_step { calls[n].phase == ARRIVED && IS_LIVE(REGION(n)) && NEEDS_RIGHT(n) && !(STATE(REGION(n)).right & BIT(REGION(n))) && \
       !(HEAD.right & BIT(REGION(n))) && !is_acquiring[REGION(n)] -> is_acquiring[REGION(n)] = true } \
  :: d_step { calls[n].phase == ARRIVED && IS_LIVE(REGION(n)) && (!NEEDS_RIGHT(n) || HAS_RIGHT(REGION(n))) -> \
       if \
       :: MAY_ACCEPT(n) -> \
          calls[n].is_accepted = true; calls[n].accepting_region = REGION(n); calls[n].acceptance_index = applied[REGION(n)]; \
          accepted = accepted | BIT(n); calls[n].phase = PROPOSED \
       :: else -> calls[n].phase = (MAY_PROPOSE(n) -> PROPOSED : CLAIMED) \
       fi; \
       calls[n].was_proposed = true } \
  :: d_step { calls[n].phase == CLAIMED && IS_LIVE(REGION(n)) && MAY_PROPOSE(n) -> \
       calls[n].phase = (!NEEDS_RIGHT(n) || HAS_RIGHT(REGION(n)) -> PROPOSED : ARRIVED) } \
  :: d_step { calls[n].phase == BLOCKED && IS_LIVE(REGION(n)) && !STATE(REGION(n)).has_intent -> \
       calls[n].phase = (IS_ACCEPTED_HERE(n) -> PROPOSED : CLAIMED); \
       calls[n].blocked_index = (IS_ACCEPTED_HERE(n) -> calls[n].blocked_index : 0) } \
  :: d_step { calls[n].phase == PROPOSED && calls[n].result_index == 0 -> append_call(n, REGION(n)) } \
  :: d_step { calls[n].has_stale_copy && !HEAD.has_intent -> append_call(n, (1 - REGION(n))) } \
  :: d_step { calls[n].phase == PROPOSED && calls[n].result_index != 0 && calls[n].result_index <= applied[REGION(n)] -> complete_proposal(n) } \
  :: d_step { calls[n].phase != 0 && calls[n].phase != ANSWERED && !IS_LIVE(REGION(n)) -> \
       calls[n].has_stale_copy = calls[n].phase == PROPOSED && calls[n].result_index == 0; \
       calls[n].result_index = (HAS_RESULT(n) -> calls[n].result_index : 0); calls[n].is_blocked = false; \
       REGION(n) = 1 - REGION(n); calls[n].phase = ARRIVED; calls[n].blocked_index = 0; calls[n].was_proposed = true }

#define REGION_STEPS(r) \
  :: d_step { applied[r] < last_index && IS_LIVE(r) -> apply_entry(r) } \
  :: d_step { is_acquiring[r] -> is_acquiring[r] = false; if :: !(HEAD.right & BIT(r)) -> append_right(SHARED) :: else fi } \
  :: d_step { !has_moved_right && HEAD.expired_regions == 0 && HEAD.right != BIT(r) -> has_moved_right = true; append_right(BIT(r)) } \
  :: d_step { may_expire && HEAD.expired_regions == 0 && (!has_moved_right || calls[2].phase == 0) -> \
       append_right(BIT(1 - r)); HEAD.expired_regions = BIT(r); expiry_index = last_index }

inline resolve_intent(is_committed) {
  append_entry();
  HEAD.has_intent = false;
  if :: is_committed && calls[1].kind == PREPARE -> HEAD.inode = 2 :: else fi
}

inline start_call(n) {
  if
  :: n == 1 ->
     if :: calls[n].kind = CREATE :: calls[n].kind = ADD :: calls[n].kind = RMDIR :: calls[n].kind = PREPARE :: calls[n].kind = RESERVE fi
  :: n == 2 -> calls[n].kind = UNLINK; calls[n].preceding = accepted
  fi;
  if :: IS_LIVE(0) -> REGION(n) = 0 :: IS_LIVE(1) -> REGION(n) = 1 fi;
  calls[n].phase = ARRIVED
}

active proctype cluster() {
  if :: log[0].right = BIT(0) :: log[0].right = BIT(1) :: log[0].right = SHARED fi;
  if :: may_expire = true :: may_expire = false fi;
  calls[0].kind = CREATE; calls[0].phase = ARRIVED;
  do
  STEPS(0)
  STEPS(1)
  STEPS(2)
  REGION_STEPS(0)
  REGION_STEPS(1)
  :: atomic { calls[1].phase == 0 -> start_call(1) }
  :: atomic { (ADDS_NAME(1) || calls[1].kind == PREPARE) && calls[2].phase == 0 && (!has_moved_right || HEAD.expired_regions == 0) -> start_call(2) }
  :: d_step { HEAD.has_intent && !ANY(DELAYS_TRANSFER, 0) -> resolve_intent(true) }
  :: d_step { HEAD.has_intent && HEAD.expired_regions != 0 -> resolve_intent(false) }
  :: d_step { expiry_index != 0 && min_acceptance_index == 0 && calls[2].phase != 0 -> min_acceptance_index = expiry_index; tombstone_index = 0 }
  :: d_step { !calls[0].is_locked && calls[0].result_index == 0 && MAY_LOCK(0) -> calls[0].is_locked = true }
  :: d_step { IS_ACCEPTED_HERE(0) && MAY_LOOK_UP(0) && (calls[0].result_index == 0 || calls[0].result_index > applied[REGION(0)]) ->
       assert(STATE(REGION(0)).inode != 0) }
  :: timeout -> assert(calls[0].phase == ANSWERED && calls[1].phase == ANSWERED && (calls[2].phase == 0 || calls[2].phase == ANSWERED)); break
  od
}
