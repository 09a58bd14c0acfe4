/*
 * The cut of a snapshot in two shards: freeze, then seal. journal/snapshots.md has the design.
 *
 * Properties: a ready snapshot holds every change that was acknowledged before its request, both halves of a rename
 * or neither, and no change without those that were acknowledged before it. It holds nothing that is aborted or rolled
 * back, and it never changes. No shard keeps a snapshot that the control log has removed.
 *
 * The changes are a rename across both shards, two chained Writes with unconfirmed chunks in shard 0, and a Write
 * without any in shard 1. Every program learns of an acknowledgement at once, as if by messages outside the volume.
 * transaction.pml shows that a transaction has one outcome, and upload.pml that an acknowledged Write is never rolled back.
 *
 * The model follows one attempt, between an earlier and a later one. A command that was sent may apply at any later time,
 * repeatedly or never, also after its coordinator was replaced. Sets of shards and of changes are bit masks.
 */
#define SHARD_COUNT 2
#define ALL_SHARDS 3
#define SELF (1 << _pid)
#define OTHER (1 - _pid)

#define EARLIER_ATTEMPT 1
#define ATTEMPT 2
#define LATER_ATTEMPT 3

/* The changes. A shard's half of the rename has the bit of that shard. */
#define RENAME 3
#define FIRST_WRITE 4
#define CHAINED_WRITE 8
#define INLINE_WRITE 16
#define REQUEST 32

mtype = { NONE, PREPARED, COMMITTED, FORGOTTEN, ABORTED, CREATING, SEALED, READY, DELETING, REMOVED };

/* The live volume. */
mtype record[SHARD_COUNT] = NONE;
byte prepared_shards, applied, pending_writes, rolled_back, acknowledged;

/* The shards. frozen_attempt is 0 in a shard that is not frozen. */
byte frozen_attempt[SHARD_COUNT], highest_attempt[SHARD_COUNT];

/* The attempt's state in the control log, the shards that store it, and the answers that its coordinator has. */
mtype attempt_state = NONE;
byte storing_shards, freeze_answers, seal_answers, deletion_answers, reported_prepared, reported_committed;
bool is_coordinator_replaced;

/* The content of the snapshot. snapshot_writes are the Writes that were pending at its seal. */
byte snapshot, snapshot_writes;

/* A run checks one event, the request or a change. If the snapshot holds it, it must hold required_changes. */
byte checked_event, required_changes;

#define IS_FROZEN (frozen_attempt[_pid] != 0)
#define HAS_NO_CHANGES (record[0] == NONE && record[1] == NONE && !(applied | rolled_back))
#define IS_DELETED (attempt_state == DELETING || attempt_state == REMOVED)
#define IS_READY (attempt_state == READY)

#ifdef BREAK_FREEZE_BLOCKS_WRITES
#define CAN_WRITE true
#else
#define CAN_WRITE !IS_FROZEN
#endif

#ifdef BREAK_FREEZE_BLOCKS_PREPARES
#define CAN_PREPARE true
#else
#define CAN_PREPARE !IS_FROZEN
#endif

#ifdef BREAK_FREEZE_BLOCKS_RESOLUTIONS
#define CAN_RESOLVE true
#else
#define CAN_RESOLVE !IS_FROZEN
#endif

/* A frozen shard answers a resolution with EAGAIN. */
#ifdef BREAK_REFUSED_RESOLUTION_IS_A_FAILURE
#define HAS_OTHER_RESOLVED (record[OTHER] != PREPARED || frozen_attempt[OTHER] != 0)
#else
#define HAS_OTHER_RESOLVED (record[OTHER] != PREPARED)
#endif

#ifdef BREAK_FREEZE_APPLIES_ONCE
#define IS_NEW_FREEZE (ATTEMPT > highest_attempt[_pid] || attempt_state == CREATING)
#else
#define IS_NEW_FREEZE (ATTEMPT > highest_attempt[_pid])
#endif

#ifdef BREAK_SEAL_FOLLOWS_ALL_FREEZES
#define IS_SEAL_SENT (freeze_answers & SELF)
#else
#define IS_SEAL_SENT (freeze_answers == ALL_SHARDS)
#endif

#ifdef BREAK_SEAL_FAILS_AFTER_THE_TIMEOUT
#define CAN_SEAL (highest_attempt[_pid] == ATTEMPT && attempt_state == CREATING)
#else
#define CAN_SEAL (frozen_attempt[_pid] == ATTEMPT)
#endif

#if defined(BREAK_COMMIT_NEEDS_ALL_REPORTS)
#define IS_RENAME_LISTED (reported_prepared != 0)
#elif defined(BREAK_COMMITTED_RECORDS_ARE_REPORTED)
#define IS_RENAME_LISTED (reported_prepared == ALL_SHARDS)
#else
#define IS_RENAME_LISTED ((reported_prepared | reported_committed) == ALL_SHARDS)
#endif

#ifdef BREAK_READY_NEEDS_ALL_SEALS
#define IS_SEALED (seal_answers != 0)
#else
#define IS_SEALED (seal_answers == ALL_SHARDS)
#endif

#ifdef BREAK_READY_WAITS_FOR_UPLOADS
#define HAS_EARLIER_UPLOADS false
#else
#define HAS_EARLIER_UPLOADS (pending_writes & snapshot_writes)
#endif

#ifdef BREAK_ROLLBACK_PATCHES_EVERY_SNAPSHOT
#define IS_PATCHED (highest_attempt[_pid] != LATER_ATTEMPT)
#else
#define IS_PATCHED true
#endif

inline start_event(event) {
  if :: checked_event == event -> required_changes = acknowledged :: else fi
}

/* writes are the pending Writes from some position on. */
inline roll_back_writes(writes) {
  if
  :: IS_PATCHED && (snapshot_writes & writes) ->
     assert(!IS_READY);
#ifdef BREAK_ROLLBACK_MATCHES_WRITES_BY_INDEX
     /* Live position 0 is taken for position 0 of the snapshot's list. */
     if :: writes == pending_writes -> snapshot = snapshot & ~snapshot_writes :: else fi;
#endif
     snapshot = snapshot & ~writes
  :: else
  fi;
  rolled_back = rolled_back | writes;
  applied = applied & ~writes;
  pending_writes = pending_writes & ~rolled_back
}

inline report_intents() {
  if
  :: !(freeze_answers & SELF) ->
     freeze_answers = freeze_answers | SELF;
     reported_prepared = reported_prepared & ~SELF | (record[_pid] == PREPARED -> SELF : 0);
     reported_committed = reported_committed & ~SELF | (record[_pid] == COMMITTED -> SELF : 0)
  :: else
  fi
}

/* A freeze replaces that of an earlier attempt. */
inline apply_freeze(attempt) {
  highest_attempt[_pid] = attempt;
  frozen_attempt[_pid] = attempt
}

active [SHARD_COUNT] proctype shard() {
  checked_event != 0;
end:
  do
  /* The rename. A failed precondition and a refusal that recovery logs both abort it. */
  :: d_step { record[_pid] == NONE && CAN_PREPARE && !IS_DELETED ->
       if :: prepared_shards == 0 -> start_event(RENAME) :: else fi;
       record[_pid] = PREPARED;
       prepared_shards = prepared_shards | SELF;
       if :: prepared_shards == ALL_SHARDS -> acknowledged = acknowledged | RENAME :: else fi }
  :: d_step { record[_pid] == NONE && !IS_FROZEN && record[OTHER] == PREPARED -> record[_pid] = ABORTED }
  :: d_step { record[_pid] == PREPARED && CAN_RESOLVE && record[OTHER] == ABORTED -> record[_pid] = ABORTED; prepared_shards = 0 }
  :: d_step { record[_pid] == PREPARED && CAN_RESOLVE && prepared_shards == ALL_SHARDS ->
       record[_pid] = COMMITTED; applied = applied | SELF }
  :: d_step { record[_pid] == COMMITTED && !IS_FROZEN && HAS_OTHER_RESOLVED -> record[_pid] = FORGOTTEN }

  :: d_step { _pid == 1 && CAN_WRITE && !IS_DELETED && !(applied & INLINE_WRITE) ->
       start_event(INLINE_WRITE); applied = applied | INLINE_WRITE; acknowledged = acknowledged | INLINE_WRITE }
  :: d_step { _pid == 0 && CAN_WRITE && !IS_DELETED && !((applied | rolled_back) & FIRST_WRITE) ->
       start_event(FIRST_WRITE); applied = applied | FIRST_WRITE; pending_writes = FIRST_WRITE }
  :: d_step { _pid == 0 && CAN_WRITE && pending_writes == FIRST_WRITE && rolled_back == 0 ->
       start_event(CHAINED_WRITE); applied = applied | CHAINED_WRITE; pending_writes = FIRST_WRITE | CHAINED_WRITE }
  /* The chunks of the oldest unacknowledged Write have two copies, so its close returns before the confirmation is logged. */
  :: d_step { _pid == 0 && (pending_writes & ~acknowledged) ->
       acknowledged = acknowledged | (acknowledged & FIRST_WRITE -> CHAINED_WRITE : FIRST_WRITE) }
  /* A confirmation passes the freeze. */
  :: d_step { _pid == 0 && (pending_writes & acknowledged) ->
       pending_writes = (pending_writes & FIRST_WRITE -> pending_writes & ~FIRST_WRITE : 0) }
  :: d_step { _pid == 0 && !IS_FROZEN && (pending_writes & ~acknowledged & FIRST_WRITE) -> roll_back_writes(pending_writes) }
  :: d_step { _pid == 0 && !IS_FROZEN && (pending_writes & ~acknowledged & CHAINED_WRITE) -> roll_back_writes(CHAINED_WRITE) }

  :: d_step { EARLIER_ATTEMPT > highest_attempt[_pid] && attempt_state == CREATING -> apply_freeze(EARLIER_ATTEMPT) }
  :: d_step { LATER_ATTEMPT > highest_attempt[_pid] && attempt_state == SEALED && _pid == 0 -> apply_freeze(LATER_ATTEMPT) }
  :: d_step { attempt_state != NONE && (IS_NEW_FREEZE || frozen_attempt[_pid] == ATTEMPT) -> apply_freeze(ATTEMPT); report_intents() }
  /* The timeout, or the seal or deletion of another attempt. */
  :: d_step { IS_FROZEN -> frozen_attempt[_pid] = 0 }

  /* The seal. A repeated one changes nothing. */
  :: d_step { IS_SEAL_SENT && CAN_SEAL && !(storing_shards & SELF) ->
       frozen_attempt[_pid] = 0;
       storing_shards = storing_shards | SELF;
       seal_answers = seal_answers | SELF;
       snapshot = snapshot | applied & (SELF | (_pid == 0 -> FIRST_WRITE | CHAINED_WRITE : INLINE_WRITE));
       if :: record[_pid] == PREPARED && IS_RENAME_LISTED -> snapshot = snapshot | SELF :: else fi;
       if :: _pid == 0 -> snapshot_writes = pending_writes :: else fi }

  :: d_step { attempt_state == DELETING ->
#ifndef BREAK_DELETION_BARS_LATE_FREEZES
       if :: ATTEMPT > highest_attempt[_pid] -> highest_attempt[_pid] = ATTEMPT :: else fi;
#endif
       if :: frozen_attempt[_pid] == ATTEMPT -> frozen_attempt[_pid] = 0 :: else fi;
       storing_shards = storing_shards & ~SELF;
       deletion_answers = deletion_answers | SELF }
#ifdef BREAK_NEW_COORDINATOR_ABANDONS_THE_ATTEMPT
  /* A shard that is already sealed answers the new coordinator's freeze with its present intents. */
  :: d_step { is_coordinator_replaced && (storing_shards & SELF) -> report_intents() }
#endif
  od
}

active proctype control_log() {
  if
  :: checked_event = REQUEST
  :: checked_event = RENAME
  :: checked_event = FIRST_WRITE
  :: checked_event = CHAINED_WRITE
  :: checked_event = INLINE_WRITE
  fi;
end:
  do
  :: d_step { attempt_state == NONE -> attempt_state = CREATING; start_event(REQUEST) }
  :: d_step { attempt_state == CREATING && IS_SEALED -> attempt_state = SEALED }
  :: d_step { attempt_state == SEALED && !HAS_EARLIER_UPLOADS -> attempt_state = READY }
  /* A command has failed, or a new coordinator finds the attempt unsealed. Deletion reads no change, so one case is enough. */
  :: d_step { attempt_state == CREATING && HAS_NO_CHANGES -> attempt_state = DELETING }
  :: d_step { attempt_state == DELETING && deletion_answers == ALL_SHARDS -> attempt_state = REMOVED }
#ifdef BREAK_NEW_COORDINATOR_ABANDONS_THE_ATTEMPT
  :: d_step { attempt_state == CREATING && !is_coordinator_replaced -> is_coordinator_replaced = true; freeze_answers = 0 }
#endif
#ifdef BREAK_REQUEST_STARTS_A_NEW_ATTEMPT
  :: d_step { attempt_state == CREATING -> start_event(REQUEST) }
#endif
  :: d_step {
       assert(attempt_state != REMOVED || storing_shards == 0);
       if
       :: IS_READY ->
          assert((snapshot & RENAME) == 0 || (snapshot & RENAME) == RENAME && prepared_shards == ALL_SHARDS);
          assert(!(snapshot & rolled_back) && (!(snapshot & CHAINED_WRITE) || (snapshot & FIRST_WRITE)));
          assert(!((snapshot | REQUEST) & checked_event) || !(required_changes & ~snapshot))
       :: else
       fi }
  od
}
