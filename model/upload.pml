/*
 * One chunk that is uploaded concurrently with the entry that refers to it, and the
 * recovery of that entry when its uploader does not confirm it.
 *
 * Properties: an upload whose close has returned, or that was read, is never rolled back, and a
 * confirmed chunk survives the loss of any one disk.
 *
 * One store may lose its disk. It then imports the refusals of both others
 * before it acknowledges, and their chunks before it refuses. First it has a handshake
 * with the node that forwards the upload, which voids its earlier acknowledgement.
 *
 * Instead, the group may move to another node of that region. The new node may
 * take the refusals from its predecessor alone, once that one has learned of
 * the move and so has stopped refusing. If the new node then loses its disk, the
 * predecessor is no longer enough: it lacks the refusals made since.
 *
 * Messages may be delayed and repeated without bound. Sets of stores are bit masks.
 */
#define STORE_COUNT 3
#define HAS_TWO(set) ((set) == 3 || (set) >= 5)
#define SELF (1 << _pid)

mtype = { ABSENT, UNCONFIRMED, CONFIRMED, ROLLED_BACK };
mtype entry = ABSENT;

/* The stores. */
byte copies, refusals, wiped, lacks_refusals, lacks_chunks;

/* The predecessor of a moved store. It refuses as long as it has the old map. */
byte moved, predecessor_refusals, predecessor_first_refusals;
bool has_predecessor_old_map, has_predecessor_copy, is_successor_wiped;

/* The forwarding node counts the acknowledgements of one attempt. */
byte acknowledgements;
bool has_checked_in, is_uploaded, has_close_returned, was_read;

/* A recovering leader asks twice. It counts a store that refused in both rounds without a restart. */
byte reported_copies, first_refusals, second_refusals;
bool is_second_round;

inline log_outcome(outcome) {
#ifdef BREAK_FIRST_OUTCOME_WINS
  if :: entry != ABSENT -> entry = outcome :: else fi
#else
  if :: entry == UNCONFIRMED -> entry = outcome :: else fi
#endif
}

active [STORE_COUNT] proctype chunk_store() {
end:
  do
  /* An upload arrives. */
  :: d_step {
       copies = copies | SELF;
       if
#ifndef BREAK_REFUSAL_IS_FINAL
       :: refusals & SELF
#endif
#ifndef BREAK_WIPED_STORE_IMPORTS_REFUSALS
       :: lacks_refusals & SELF
#endif
       :: else -> acknowledgements = acknowledgements | SELF
       fi }
  /* A recovering leader asks for the chunk. */
  :: d_step { entry != ABSENT ->
       if
       :: copies & SELF -> reported_copies = reported_copies | SELF
#ifndef BREAK_WIPED_STORE_REFILLS_BEFORE_REFUSING
       :: !(copies & SELF) && (lacks_chunks & SELF)
#endif
       :: else ->
          refusals = refusals | SELF;
          if
          :: is_second_round -> second_refusals = second_refusals | first_refusals & SELF
#ifdef BREAK_RECOVERY_ASKS_TWICE
          :: else -> second_refusals = second_refusals | SELF
#else
          :: else -> first_refusals = first_refusals | SELF
#endif
          fi
       fi }
  :: d_step { copies != 0 -> copies = copies | SELF } /* repair */
#ifdef BREAK_REFUSAL_IS_DURABLE
  :: d_step { refusals = refusals & ~SELF }
#endif

  :: d_step { wiped == 0 ->
       wiped = SELF; lacks_refusals = SELF; lacks_chunks = SELF;
       copies = copies & ~SELF; refusals = refusals & ~SELF; first_refusals = first_refusals & ~SELF }
  :: d_step { wiped == 0 ->
       wiped = SELF; moved = SELF; lacks_refusals = SELF; lacks_chunks = SELF; has_predecessor_old_map = true;
       has_predecessor_copy = (copies & SELF) != 0; predecessor_refusals = refusals & SELF; predecessor_first_refusals = first_refusals & SELF;
       copies = copies & ~SELF; refusals = refusals & ~SELF; first_refusals = first_refusals & ~SELF }
  :: d_step { (moved & SELF) && has_predecessor_old_map && !has_predecessor_copy && entry != ABSENT ->
       predecessor_refusals = SELF;
       if
       :: is_second_round -> second_refusals = second_refusals | predecessor_first_refusals
       :: else -> predecessor_first_refusals = SELF
       fi }
  :: d_step { (moved & SELF) -> has_predecessor_old_map = false }
  :: d_step { (moved & SELF) && !is_successor_wiped ->
       is_successor_wiped = true; has_checked_in = false; lacks_refusals = SELF; lacks_chunks = SELF;
       copies = copies & ~SELF; refusals = refusals & ~SELF; first_refusals = first_refusals & ~SELF }
  :: d_step { (moved & lacks_refusals & SELF) &&
#ifndef BREAK_PREDECESSOR_LEARNS_OF_THE_MOVE_FIRST
       !has_predecessor_old_map &&
#endif
#ifndef BREAK_WIPED_SUCCESSOR_IGNORES_ITS_PREDECESSOR
       !is_successor_wiped &&
#endif
       true ->
       lacks_refusals = 0; refusals = refusals | predecessor_refusals }
  /* Importing from both other regions gives them the new map, so refusals under the old one no longer add up. */
  :: d_step { lacks_refusals & SELF ->
       lacks_refusals = 0; has_predecessor_old_map = false; if :: refusals != 0 -> refusals = refusals | SELF :: else fi }
  :: d_step { (wiped & SELF) && !has_checked_in ->
       has_checked_in = true;
#ifndef BREAK_CHECK_IN_VOIDS_ACKNOWLEDGEMENTS
       acknowledgements = acknowledgements & ~SELF
#endif
     }
#ifdef BREAK_REFILL_STARTS_AFTER_CHECK_IN
  :: d_step { lacks_chunks & SELF ->
#else
  :: d_step { (lacks_chunks & SELF) && has_checked_in ->
#endif
       lacks_chunks = 0; if :: copies != 0 -> copies = copies | SELF :: else fi }
  od
}

active proctype shard() {
end:
  do
  :: d_step { entry == ABSENT -> entry = UNCONFIRMED }
#ifdef BREAK_CLOSE_WAITS_FOR_TWO_COPIES
  :: d_step { acknowledgements != 0 -> is_uploaded = true }
#else
  :: d_step { HAS_TWO(acknowledgements) -> is_uploaded = true }
#endif
  :: d_step { acknowledgements = 0 } /* a new attempt */
  :: d_step { entry != ABSENT && is_uploaded -> has_close_returned = true }
  :: d_step { has_close_returned -> log_outcome(CONFIRMED) }

#ifdef BREAK_RECOVERY_REPLICATES_FIRST
  :: d_step { reported_copies != 0 -> log_outcome(CONFIRMED) }
#else
  :: d_step { HAS_TWO(reported_copies) -> log_outcome(CONFIRMED) }
#endif
  :: d_step { is_second_round = true }
#ifdef BREAK_ROLLBACK_NEEDS_TWO_REFUSALS
  :: d_step { second_refusals != 0 -> log_outcome(ROLLED_BACK) }
#else
  :: d_step { HAS_TWO(second_refusals) -> log_outcome(ROLLED_BACK) }
#endif
  :: d_step { entry == CONFIRMED -> was_read = true }
  /* An irrevocable confirmation lets reads pass before it is logged. */
  :: d_step { entry != ABSENT && is_uploaded -> was_read = true }
  :: d_step {
       assert(entry != ROLLED_BACK || !has_close_returned && !was_read);
       assert(entry != CONFIRMED && !has_close_returned || copies != 0) }
  od
}
