/*
 * One chunk that is uploaded beside the entry that refers to it, and the
 * recovery of that entry when its uploader does not confirm it.
 *
 * Properties: an upload whose close has returned is never rolled back, and a
 * confirmed chunk survives the loss of any one disk.
 *
 * Any store may restart, and one may lose its disk. Messages may be delayed and
 * repeated without bound. Sets of stores are bit masks.
 */
#define STORE_COUNT 3
#define HAS_TWO(set) ((set) == 3 || (set) >= 5)
#define CONTAINS(set) ((set) & (1 << store))

mtype = { ABSENT, UNCONFIRMED, CONFIRMED, ROLLED_BACK };
mtype entry = ABSENT;

byte copies, refusals, wiped;               /* on the stores */
byte acknowledgements;                      /* received by the client */
byte reported_copies, reported_refusals;    /* received by any recovering leader */
bool has_close_returned, was_read;

inline log_outcome(outcome) {
#ifdef BREAK_FIRST_OUTCOME_WINS
  if :: entry != ABSENT -> entry = outcome :: else fi
#else
  if :: entry == UNCONFIRMED -> entry = outcome :: else fi
#endif
}

active [STORE_COUNT] proctype chunk_store() {
  byte store = _pid;
end:
  do
  /* An upload arrives. A store that lost its disk has forgotten what it refused. */
  :: d_step {
       copies = copies | (1 << store);
       if
#ifdef BREAK_REFUSAL_IS_FINAL
       :: CONTAINS(refusals) && !CONTAINS(copies)
#else
       :: CONTAINS(refusals)
#endif
#ifndef BREAK_WIPED_STORE_DOES_NOT_ACKNOWLEDGE
       :: CONTAINS(wiped)
#endif
       :: else -> acknowledgements = acknowledgements | (1 << store)
       fi }
  /* A recovering leader asks for the chunk. */
  :: d_step { entry != ABSENT ->
       if
       :: CONTAINS(copies) -> reported_copies = reported_copies | (1 << store)
#ifndef BREAK_WIPED_STORE_DOES_NOT_REFUSE
       :: !CONTAINS(copies) && CONTAINS(wiped)
#endif
       :: else -> refusals = refusals | (1 << store); reported_refusals = reported_refusals | (1 << store)
       fi }
  :: d_step { copies != 0 -> copies = copies | (1 << store) } /* repair */
#ifdef BREAK_REFUSAL_IS_DURABLE
  :: d_step { refusals = refusals & ~(1 << store) }
#endif
  :: d_step { wiped == 0 -> wiped = 1 << store; copies = copies & ~wiped; refusals = refusals & ~wiped }
  od
}

active proctype shard() {
end:
  do
  :: d_step { entry == ABSENT -> entry = UNCONFIRMED }
#ifdef BREAK_CLOSE_WAITS_FOR_TWO_COPIES
  :: d_step { entry != ABSENT && acknowledgements != 0 -> has_close_returned = true }
#else
  :: d_step { entry != ABSENT && HAS_TWO(acknowledgements) -> has_close_returned = true }
#endif
  :: d_step { has_close_returned -> log_outcome(CONFIRMED) }
#ifdef BREAK_RECOVERY_REPLICATES_FIRST
  :: d_step { reported_copies != 0 -> log_outcome(CONFIRMED) }
#else
  :: d_step { HAS_TWO(reported_copies) -> log_outcome(CONFIRMED) }
#endif
#ifdef BREAK_ROLLBACK_NEEDS_TWO_REFUSALS
  :: d_step { reported_refusals != 0 -> log_outcome(ROLLED_BACK) }
#else
  :: d_step { HAS_TWO(reported_refusals) -> log_outcome(ROLLED_BACK) }
#endif
  :: d_step { entry == CONFIRMED -> was_read = true }
  :: d_step {
       assert(entry != ROLLED_BACK || !has_close_returned && !was_read);
       assert(entry != CONFIRMED && !has_close_returned || copies != 0) }
  od
}
