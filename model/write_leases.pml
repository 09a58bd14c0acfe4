/*
 * Write leases on one file: two regions, two clients and three buffered changes.
 *
 * Properties: a change that was buffered before another client's call began never commits after
 * that call's change, unless both append. A commit fails only if its lease has lapsed. A request
 * needs at most one log entry, and another if its region returns a lock meanwhile.
 * Every call returns and every change is committed or fails.
 *
 * Region 0 leads, and every appended entry commits; early_confirmation covers a change of leader.
 * A client finds its lease valid only until it lapses, which lease_timing shows.
 * Each run has one scenario. Call n may send request n, which becomes lease n.
 */
#define CALL_COUNT 3
#define MAX_INDEX 6
#define LEADER 0
#define BIT(n) (1 << (n))
#define FOR_CALLS(n) for (n : 0 .. CALL_COUNT - 1)

mtype = { HANDOFF, SILENT_HOLDER, TAKEOVER, CREATE, LOCK_RETURN,
          CLAIMED, PROPOSED, APPENDED, WAITING, GRANTED, LAPSED, RETURNED,
          STARTED, BUFFERED, FINISHED }
mtype scenario;

/* The right after each entry, and the regions that lose it by that entry. */
typedef Entry { unsigned regions : 2; unsigned losers : 2; bit is_append };
Entry log[MAX_INDEX + 1];
byte last_index, applied[2];
bit owner;
bool is_stored, has_owner_changed;
byte expired_regions, expiry_index;
/* Sets of indexes: what each region has confirmed, and what the leader has fenced. */
byte confirmed[2], fenced;
/* The entry that returns a lock and says that its region's right is idle. offer_state is 0 before its proposal. */
mtype offer_state;
bit offer_region;
byte offer_index;

typedef Call {
  mtype phase, lease_state;
  byte token;
  unsigned lease : 2;     /* under which the change is buffered */
  unsigned preceding : 3; /* the changes that were buffered when the call began */
  unsigned index : 3;     /* of the request's entry, and then the applied index at which it was queued */
  byte blocked;           /* the indexes that wait for the lease to end */
  bit client, region, is_append
};
Call calls[CALL_COUNT];
byte call_count, buffered, committed, last_token[2];
/* The file's last exclusive change and last append. */
byte fence_token[2];
bit fence_client[2];
hidden byte i, j, entry, next_regions, next_is_append;

#define COVERS(regions, right_is_append, region, is_append) (((regions) & BIT(region)) && (!(right_is_append) || (is_append)))
#define IS_COVERED(n) COVERS(log[applied[calls[n].region]].regions, log[applied[calls[n].region]].is_append, calls[n].region, calls[n].is_append)
#define IS_QUEUED(n) (calls[n].lease_state == WAITING || calls[n].lease_state == GRANTED)
#define IS_EXPIRED(region) (expired_regions & BIT(region))
#define ANY(test, n) (test(n, 0) || test(n, 1) || test(n, 2))
#define PRECEDES(n, m) (IS_QUEUED(m) && calls[m].region == calls[n].region && calls[m].token < calls[n].token)
#ifdef BREAK_ONLY_APPENDS_SHARE
#define CONFLICTS(n, m) (calls[n].client != calls[m].client && !calls[n].is_append && !calls[m].is_append)
#else
#define CONFLICTS(n, m) (calls[n].client != calls[m].client && !(calls[n].is_append && calls[m].is_append))
#endif
#ifdef BREAK_GRANTS_FOLLOW_TOKENS
#define DELAYS(n, m) (calls[m].lease_state == GRANTED && calls[m].region == calls[n].region && CONFLICTS(n, m))
#else
#define DELAYS(n, m) (PRECEDES(n, m) && (calls[m].lease_state == WAITING || CONFLICTS(n, m)))
#endif
#define IS_AWAITED_BY(n, m) (calls[m].lease_state == WAITING && DELAYS(m, n))
#ifdef BREAK_CONFLICT_RECALLS
#define IS_RECALLED(n) (calls[n].blocked != 0)
#else
#define IS_RECALLED(n) (calls[n].blocked != 0 || ANY(IS_AWAITED_BY, n))
#endif
#define IS_USED_BY(n, m) ((calls[m].phase == STARTED || calls[m].phase == BUFFERED) && calls[m].lease == n)
#define IS_BEHIND(n, m) (m < n && calls[m].client == calls[n].client && calls[m].phase != FINISHED)
#define IS_REQUESTING(c, m) (calls[m].client == c && calls[m].phase == STARTED)
#define IS_ACQUIRING(r, m) (calls[m].region == r && (calls[m].lease_state == PROPOSED || calls[m].lease_state == APPENDED))

#define IS_UNCONFIRMED(n, e) (e <= calls[n].index && (log[e].losers & BIT(1 - calls[n].region) & ~(confirmed[1 - calls[n].region] >> e << 1 - calls[n].region)))
#define HAS_SEEN_EXPIRY(n) (IS_EXPIRED(1 - calls[n].region) && applied[calls[n].region] >= expiry_index)
#ifdef BREAK_GRANT_WAITS_FOR_LOSERS
#define IS_CONFIRMED(n) true
#else
#define IS_CONFIRMED(n) (HAS_SEEN_EXPIRY(n) || !(IS_UNCONFIRMED(n, 1) || IS_UNCONFIRMED(n, 2) || IS_UNCONFIRMED(n, 3) || \
  IS_UNCONFIRMED(n, 4) || IS_UNCONFIRMED(n, 5) || IS_UNCONFIRMED(n, 6)))
#endif
#ifdef BREAK_OFFER_STOPS_GRANTS
#define IS_OFFERING(region) false
#else
#define IS_OFFERING(region) (offer_region == region && (offer_state == PROPOSED || offer_state == APPENDED && applied[region] < offer_index))
#endif
#ifdef BREAK_FENCE_STOPS_GRANTS
#define MAY_GRANT(region) (!IS_EXPIRED(region) && !IS_OFFERING(region))
#else
#define MAY_GRANT(region) (!IS_EXPIRED(region) && !IS_OFFERING(region) && (region != LEADER || (fenced >> applied[LEADER] + 1) == 0))
#endif
#ifdef BREAK_OFFER_NEEDS_AN_EMPTY_QUEUE
#define DELAYS_OFFER(r, m) (calls[m].region == r && calls[m].lease_state == GRANTED)
#else
#define DELAYS_OFFER(r, m) (calls[m].region == r && IS_QUEUED(m))
#endif

/* Entry 1 of CREATE creates the file. Until the leader applies it, lease 0 is on the name. */
#define IS_FILE_KNOWN (scenario != CREATE || applied[LEADER] >= 1)
#ifdef BREAK_FENCE_NEEDS_THE_FILE
#define MAY_FENCE (!ANY(IS_ACQUIRING, LEADER))
#else
#ifdef BREAK_ACQUIRING_LEADER_DOES_NOT_FENCE
#define MAY_FENCE IS_FILE_KNOWN
#else
#define MAY_FENCE (IS_FILE_KNOWN && !ANY(IS_ACQUIRING, LEADER))
#endif
#endif

/* A report may arrive at once, and counts even if a later one contradicts it. */
inline report_progress(reporter) {
  entry = BIT(applied[reporter] + 1) - 1 | (reporter == LEADER -> fenced : 0);
  FOR_CALLS(i) { entry = entry & ~(calls[i].region == reporter -> calls[i].blocked : 0) }
  confirmed[reporter] = confirmed[reporter] | entry
}

inline append_entry(new_regions, new_is_append) {
  last_index++;
  log[last_index].regions = new_regions; log[last_index].is_append = new_is_append;
  for (i : 0 .. 1) {
    if
    :: (log[last_index - 1].regions & BIT(i)) && !COVERS(log[last_index].regions, log[last_index].is_append, i, log[last_index - 1].is_append) ->
       log[last_index].losers = log[last_index].losers | BIT(i)
    :: else
    fi
  }
}

inline change_owner(new_owner) {
  owner = new_owner;
  next_regions = (is_stored -> log[last_index].regions : BIT(owner)); next_is_append = log[last_index].is_append;
  append_entry(next_regions, next_is_append);
  has_owner_changed = true
}

/* The lock passes to a waiter of the other region, or to none. The entry is the confirmation of offer_region. */
inline append_lock_return(has_waiter) {
  next_regions = log[last_index].regions; next_is_append = log[last_index].is_append;
  if
  :: has_waiter -> next_regions = BIT(1 - offer_region); next_is_append = false; is_stored = next_regions != BIT(owner)
  :: !has_waiter && is_stored && !next_is_append && next_regions == BIT(offer_region) -> next_regions = 0
  :: else
  fi;
  append_entry(next_regions, next_is_append);
  log[last_index].losers = log[last_index].losers & ~BIT(offer_region);
  offer_state = APPENDED; offer_index = last_index
}

inline queue_request(n) {
  calls[n].lease_state = WAITING; calls[n].index = applied[calls[n].region];
  last_token[calls[n].region]++;
#ifndef BREAK_TOKEN_HOLDS_THE_INDEX
  if :: last_token[calls[n].region] < 8 * calls[n].index -> last_token[calls[n].region] = 8 * calls[n].index :: else fi;
#endif
  calls[n].token = last_token[calls[n].region]
}

inline end_lease(n, next_state) {
  calls[n].lease_state = next_state; calls[n].blocked = 0; calls[n].index = 0;
  report_progress(calls[n].region)
}

inline apply_entry(r) {
  applied[r]++;
  FOR_CALLS(j) {
    if
#ifdef BREAK_TRANSFER_WAITS_FOR_WAITING_LEASES
    :: calls[j].region == r && calls[j].lease_state == GRANTED && (log[applied[r]].losers & BIT(r)) && !IS_COVERED(j) ->
#else
    :: calls[j].region == r && IS_QUEUED(j) && (log[applied[r]].losers & BIT(r)) && !IS_COVERED(j) ->
#endif
       calls[j].blocked = calls[j].blocked | BIT(applied[r])
    :: calls[j].region == r && calls[j].lease_state == APPENDED && calls[j].index == applied[r] && !IS_EXPIRED(r) ->
       if
       :: IS_OFFERING(r) -> calls[j].lease_state = CLAIMED; calls[j].index = 0
       :: else -> assert(MAY_GRANT(r) && IS_COVERED(j)); queue_request(j)
       fi
    :: else
    fi
  }
  report_progress(r)
}

inline append_request(n) {
  next_regions = log[last_index].regions; next_is_append = log[last_index].is_append;
  if
  :: COVERS(next_regions, next_is_append, calls[n].region, calls[n].is_append)
  :: else -> next_is_append = calls[n].is_append; next_regions = (next_is_append -> next_regions : 0) | BIT(calls[n].region)
  fi;
  is_stored = next_is_append || next_regions != BIT(owner);
  append_entry(next_regions, next_is_append);
  calls[n].lease_state = APPENDED; calls[n].index = last_index;
  if
  :: calls[n].region != LEADER && !IS_EXPIRED(LEADER) && MAY_FENCE ->
     fenced = fenced | BIT(last_index);
#ifndef BREAK_FENCE_RECALLS
     FOR_CALLS(j) {
       if
       :: IS_FILE_KNOWN && calls[j].region == LEADER && IS_QUEUED(j) && !(calls[j].is_append && calls[n].is_append) ->
          calls[j].blocked = calls[j].blocked | BIT(last_index)
       :: else
       fi
     }
#endif
     report_progress(LEADER)
  :: else
  fi
}

#define IS_LATER(kind, n) (fence_token[kind] > calls[calls[n].lease].token && fence_client[kind] != calls[n].client)
#ifdef BREAK_COMMIT_CHECKS_APPENDS
#define IS_REFUSED(n) IS_LATER(0, n)
#else
#ifdef BREAK_COMMIT_CHECKS_CHANGES
#define IS_REFUSED(n) (!calls[calls[n].lease].is_append && IS_LATER(1, n))
#else
#ifdef BREAK_APPENDS_IGNORE_APPENDS
#define IS_REFUSED(n) (IS_LATER(0, n) || IS_LATER(1, n))
#else
#define IS_REFUSED(n) (IS_LATER(0, n) || !calls[calls[n].lease].is_append && IS_LATER(1, n))
#endif
#endif
#endif
#define UNDOES(n, m) ((committed & BIT(m)) && (calls[m].preceding & BIT(n)) && \
  calls[m].client != calls[n].client && !(calls[n].is_append && calls[m].is_append))

inline commit_change(n) {
  j = calls[n].lease; entry = calls[j].is_append;
  if
  :: IS_REFUSED(n) -> assert(calls[j].lease_state == LAPSED)
  :: else ->
     assert(!ANY(UNDOES, n));
     committed = committed | BIT(n);
     if :: calls[j].token > fence_token[entry] -> fence_token[entry] = calls[j].token; fence_client[entry] = calls[n].client :: else fi
  fi;
  FOR_CALLS(i) { calls[i].preceding = calls[i].preceding & ~BIT(n) }
  calls[n].phase = FINISHED; buffered = buffered & ~BIT(n)
}

#ifdef BREAK_LAPSED_LEASE_TAKES_NO_LATER_CALL
#define IS_USABLE(n) (calls[n].lease_state == GRANTED || calls[n].lease_state == LAPSED)
#else
#define IS_USABLE(n) (calls[n].lease_state == GRANTED)
#endif
#define IS_CURRENT(n) (n < call_count && calls[n].client == client && IS_USABLE(n) && (is_append || !calls[n].is_append) && \
  (n == call_count - 1 || calls[call_count - 1].client != client))
#define IS_SILENT(n) (scenario == SILENT_HOLDER && calls[n].client == 0)
#ifdef BREAK_LEASE_OUTLASTS_ITS_COMMITS
#define IS_IN_USE(n) (calls[n].phase == STARTED)
#else
#define IS_IN_USE(n) ANY(IS_USED_BY, n)
#endif
#ifdef BREAK_SILENT_HOLDER_IS_REVOKED
#define IS_REVOCABLE(n) false
#else
#define IS_REVOCABLE(n) IS_SILENT(n)
#endif

inline start_call(next_phase, used_lease) {
  calls[call_count].client = client; calls[call_count].is_append = is_append; calls[call_count].preceding = buffered;
  calls[call_count].phase = next_phase; calls[call_count].lease = used_lease;
  if :: next_phase == BUFFERED -> buffered = buffered | BIT(call_count) :: else -> calls[call_count].lease_state = CLAIMED fi;
  call_count++
}

/* The steps of request n at its replica, and of call n at its client. */
#define STEPS(n) \
  :: d_step { calls[n].lease_state == CLAIMED && MAY_GRANT(calls[n].region) && (scenario != CREATE || applied[calls[n].region] >= 1) -> \
       if :: IS_COVERED(n) -> queue_request(n) :: else -> calls[n].lease_state = PROPOSED fi } \
  :: d_step { calls[n].lease_state == PROPOSED -> append_request(n) } \
  :: d_step { calls[n].lease_state == WAITING && !ANY(DELAYS, n) && IS_CONFIRMED(n) -> \
       if :: IS_EXPIRED(calls[n].region) -> end_lease(n, LAPSED) :: else -> calls[n].lease_state = GRANTED; calls[n].index = 0 fi } \
  :: d_step { calls[n].phase == STARTED && (calls[n].lease_state == GRANTED || calls[n].lease_state == LAPSED) -> \
       calls[n].phase = BUFFERED; buffered = buffered | BIT(n) } \
  :: d_step { calls[n].phase == BUFFERED && !ANY(IS_BEHIND, n) -> commit_change(n) } \
  :: d_step { calls[n].lease_state == GRANTED && IS_RECALLED(n) && !IS_IN_USE(n) && !IS_SILENT(n) -> end_lease(n, RETURNED) } \
  :: d_step { calls[n].lease_state == GRANTED && IS_RECALLED(n) && IS_REVOCABLE(n) -> end_lease(n, LAPSED) } \
  :: d_step { calls[n].phase == STARTED && IS_EXPIRED(calls[n].region) -> \
       end_lease(n, CLAIMED); calls[n].token = 0; calls[n].region = 1 - calls[n].region }

active proctype cluster() {
  bit client, is_append;
  atomic {
    if :: scenario = HANDOFF :: scenario = SILENT_HOLDER :: scenario = TAKEOVER :: scenario = CREATE :: scenario = LOCK_RETURN fi;
    if :: owner = LEADER :: scenario != CREATE -> owner = 1 fi;
    log[0].regions = BIT(owner);
    if
    :: scenario == CREATE -> start_call(BUFFERED, 0); queue_request(0); calls[0].lease_state = GRANTED; append_entry(BIT(LEADER), false)
    :: else
    fi
  }
  do
  STEPS(0)
  STEPS(1)
  STEPS(2)
  :: d_step { applied[0] < last_index && !IS_EXPIRED(0) -> apply_entry(0) }
  :: d_step { applied[1] < last_index && !IS_EXPIRED(1) -> apply_entry(1) }

  /* A client has one request in flight. The clients differ only in SILENT_HOLDER, and stay in their regions until one expires. */
  :: atomic { call_count < CALL_COUNT && (!ANY(IS_REQUESTING, 0) || !ANY(IS_REQUESTING, 1)) ->
       if :: !ANY(IS_REQUESTING, 0) -> client = 0 :: !ANY(IS_REQUESTING, 1) && (call_count > 0 || scenario == SILENT_HOLDER) -> client = 1 fi;
       if :: is_append = false :: is_append = true fi;
       if
       :: IS_CURRENT(0) -> start_call(BUFFERED, 0)
       :: IS_CURRENT(1) -> start_call(BUFFERED, 1)
       :: if
          :: call_count > 0 && calls[0].client == client -> calls[call_count].region = calls[0].region
          :: call_count > 1 && calls[0].client != client && calls[1].client == client -> calls[call_count].region = calls[1].region
          :: else -> if :: calls[call_count].region = 0 :: calls[call_count].region = 1 fi
          fi;
          start_call(STARTED, call_count)
       fi;
       client = 0; is_append = false }

  :: d_step { scenario == LOCK_RETURN && offer_state == 0 && !ANY(DELAYS_OFFER, 0) -> offer_state = PROPOSED; offer_region = 0 }
  :: d_step { scenario == LOCK_RETURN && offer_state == 0 && !ANY(DELAYS_OFFER, 1) -> offer_state = PROPOSED; offer_region = 1 }
  :: d_step { offer_state == PROPOSED -> append_lock_return(true) }
  :: d_step { offer_state == PROPOSED -> append_lock_return(false) }

  :: d_step { scenario == HANDOFF && !has_owner_changed -> change_owner(1 - owner) }
  :: atomic { scenario == TAKEOVER && !has_owner_changed ->
       if :: expired_regions = BIT(0) :: expired_regions = BIT(1) fi;
       d_step {
         FOR_CALLS(j) { if :: calls[j].lease_state == GRANTED && IS_EXPIRED(calls[j].region) -> end_lease(j, LAPSED) :: else fi }
         change_owner((IS_EXPIRED(0) -> 1 : 0)); expiry_index = last_index
       } }
  :: timeout -> assert(calls[0].phase == FINISHED && calls[1].phase == FINISHED && calls[2].phase == FINISHED); break
  od
}
