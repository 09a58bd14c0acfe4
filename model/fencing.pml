/*
 * Two sessions that each take a lock, read a file in another shard, and change
 * it. Either session may expire at any point.
 *
 * Property: no change lands on a state other than the one that was read.
 *
 * A change takes effect in two steps, as an unconfirmed upload or an intent does.
 */
#define SESSION_COUNT 2
#define NO_CLIENT 255

byte lock_holder = NO_CLIENT;
byte state_version, intent_count;

active [SESSION_COUNT] proctype session() {
  byte checked_version;
  bool has_locked, has_checked, is_change_sent, has_change_applied, has_intent;
  bool is_expired, is_fenced_in_lock_shard, is_fenced_in_data_shard;
end:
  do
  :: d_step { !has_locked && lock_holder == NO_CLIENT && !is_fenced_in_lock_shard -> lock_holder = _pid; has_locked = true }
#ifdef BREAK_CHECK_WAITS_FOR_INTENTS
  :: d_step { has_locked && !has_checked -> has_checked = true; checked_version = state_version }
#else
  :: d_step { has_locked && !has_checked && intent_count == 0 -> has_checked = true; checked_version = state_version }
#endif
  :: d_step { has_checked -> is_change_sent = true }
#ifdef BREAK_FENCED_OPERATIONS_ARE_REFUSED
  :: d_step { is_change_sent && !has_change_applied ->
#else
  :: d_step { is_change_sent && !has_change_applied && !is_fenced_in_data_shard ->
#endif
       has_change_applied = true; has_intent = true; intent_count++ }
#ifdef BREAK_NO_RESEND_IN_A_NEW_SESSION
  :: d_step { is_change_sent && !has_change_applied && is_expired -> has_change_applied = true; has_intent = true; intent_count++ }
#endif
  :: d_step { has_intent -> assert(state_version == checked_version); has_intent = false; intent_count--; state_version++ }
#ifdef BREAK_UNLOCK_WAITS_FOR_WRITES
  :: d_step { lock_holder == _pid && is_change_sent -> lock_holder = NO_CLIENT }
#else
  :: d_step { lock_holder == _pid && has_change_applied -> lock_holder = NO_CLIENT }
#endif

  :: d_step { is_expired = true }
  :: d_step { is_expired -> is_fenced_in_lock_shard = true }
  :: d_step { is_expired -> is_fenced_in_data_shard = true }
#ifdef BREAK_ALL_SHARDS_FENCE_BEFORE_PURGE
  :: d_step { lock_holder == _pid && is_fenced_in_lock_shard -> lock_holder = NO_CLIENT }
#else
  :: d_step { lock_holder == _pid && is_fenced_in_lock_shard && is_fenced_in_data_shard -> lock_holder = NO_CLIENT }
#endif
  od
}
