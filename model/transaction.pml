/*
 * One operation with steps in two shards, and its recovery.
 *
 * Properties: both shards reach the same outcome, the steps apply once, the
 * client's answer matches the outcome, and no reader sees the old state of one
 * shard after any client has seen the new state of the other.
 *
 * Every message may be delayed, repeated or lost, so the client may stop at any
 * point. A recovering participant remembers answers that may be outdated.
 */
#define SHARD_COUNT 2
#define ALL_SHARDS 3

mtype = { NONE, PREPARED, REFUSED, COMMITTED, ABORTED };
mtype record[SHARD_COUNT] = NONE;
bool has_result[SHARD_COUNT]; /* the stored result of the prepare, by (session, sequence) */
byte apply_count[SHARD_COUNT];
bool was_aborted[SHARD_COUNT];

/* The session has been fenced, or its low watermark has passed the prepares. */
bool are_prepares_refused;

/* The shards, as bit masks, that the client and the recovery know to be prepared or resolved. */
byte client_prepared, recovery_prepared, known_resolved;
bool is_commit_proposed, is_abort_proposed, is_new_state_seen;

active [SHARD_COUNT] proctype shard() {
  byte self = _pid;
end:
  do
  /* A prepare applies. Its preconditions may fail. */
#ifdef BREAK_PREPARE_RUNS_ONCE
  :: atomic { record[self] == NONE && !are_prepares_refused ->
#else
  :: atomic { record[self] == NONE && !are_prepares_refused && !has_result[self] ->
#endif
       has_result[self] = true;
       if
       :: record[self] = PREPARED; client_prepared = client_prepared | (1 << self)
       :: is_abort_proposed = true
       fi }

  /* A recovering participant asks for the state of the transaction. */
  :: d_step {
       if
       :: record[self] == PREPARED -> recovery_prepared = recovery_prepared | (1 << self)
       :: record[self] == COMMITTED -> is_commit_proposed = true
       :: else ->
          is_abort_proposed = true;
#ifndef BREAK_REFUSAL_IS_LOGGED
          if :: record[self] == NONE -> record[self] = REFUSED :: else fi
#endif
       fi }

  :: d_step { record[self] == PREPARED && is_commit_proposed -> record[self] = COMMITTED; apply_count[self]++ }
  :: d_step { record[self] == PREPARED && is_abort_proposed -> record[self] = ABORTED; was_aborted[self] = true }
  :: d_step { record[self] != PREPARED && record[self] != NONE -> known_resolved = known_resolved | (1 << self) }

  /* Records are deleted. */
#ifdef BREAK_OUTCOME_IS_KEPT_UNTIL_ALL_RESOLVE
  :: d_step { record[self] == COMMITTED -> record[self] = NONE }
#else
  :: d_step { record[self] == COMMITTED && known_resolved == ALL_SHARDS -> record[self] = NONE }
#endif
  :: d_step { record[self] == ABORTED -> record[self] = NONE }
#ifdef BREAK_REFUSAL_OUTLASTS_THE_PREPARE
  :: d_step { record[self] == REFUSED && known_resolved == ALL_SHARDS -> record[self] = NONE }
#else
  :: d_step { record[self] == REFUSED && are_prepares_refused -> record[self] = NONE }
#endif

  /* A read of a key that the steps change. */
#ifdef BREAK_READS_WAIT_FOR_INTENTS
  :: d_step {
#else
  :: d_step { record[self] != PREPARED ->
#endif
       assert(apply_count[self] > 0 || !is_new_state_seen);
       is_new_state_seen = is_new_state_seen || apply_count[self] > 0 }
  od
}

active proctype coordinators() {
end:
  do
#ifdef BREAK_COMMIT_NEEDS_ALL_INTENTS
  :: d_step { client_prepared != 0 -> is_commit_proposed = true; is_new_state_seen = true }
#else
  :: d_step { client_prepared == ALL_SHARDS -> is_commit_proposed = true; is_new_state_seen = true }
#endif
  :: d_step { recovery_prepared == ALL_SHARDS -> is_commit_proposed = true }
#ifdef BREAK_NO_ABORT_ON_TIMEOUT
  :: d_step { !is_commit_proposed -> is_abort_proposed = true }
#endif
  :: d_step { are_prepares_refused = true }
  :: d_step {
       assert(apply_count[0] <= 1 && apply_count[1] <= 1);
       assert(!(was_aborted[0] || was_aborted[1]) || !is_new_state_seen && apply_count[0] + apply_count[1] == 0) }
  od
}
