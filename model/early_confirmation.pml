/*
 * Early confirmation by a leader that holds a key, for one log index.
 *
 * Property: once the proposer has answered for a committed write of the key,
 * neither the leader's replica nor its client returns the old version.
 *
 * The leader of term 1 appends an entry and sets read barriers on its keys. It
 * may then lose the leadership. Its entry may commit all the same, even after
 * its own copy has been overwritten, or another entry may commit at that index.
 */
bool names_key;   /* the operation of term 1 names the key */
bool is_appended, is_leader = true, is_fenced, is_early_confirmed, is_applied;
byte committed_term;
bool committed_names_key, changes_key; /* the committed operation names the key; applying it changes the key */
bool is_client_cached = true, is_recalling, is_answered;

#ifdef BREAK_CONFIRMATION_NAMES_THE_TERM
#define IS_SAME_ENTRY true
#else
#define IS_SAME_ENTRY (committed_term == 1)
#endif

#ifdef BREAK_ONLY_NAMED_KEYS_COUNT
#define IS_PREDICTED true
#else
#define IS_PREDICTED committed_names_key
#endif

active proctype cluster() {
  if :: names_key = true :: names_key = false fi;
end:
  do
  :: d_step { is_leader && !is_appended ->
       is_appended = true; is_fenced = names_key; is_recalling = names_key && is_client_cached }
#ifdef BREAK_FENCE_RECALLS_SUBLEASES
  :: d_step { is_appended -> is_early_confirmed = true }
#else
  :: d_step { is_appended && !is_recalling -> is_early_confirmed = true }
#endif
  :: d_step { is_leader ->
       is_leader = false;
#ifdef BREAK_FENCE_OUTLASTS_LEADERSHIP
       is_fenced = false
#endif
     }
  :: atomic { committed_term == 0 ->
       if
       :: is_appended -> committed_term = 1; committed_names_key = names_key
       :: committed_term = 2; committed_names_key = true
       :: committed_term = 2; committed_names_key = false
       fi;
       if :: changes_key = true :: changes_key = false fi }
  :: d_step { committed_term != 0 && !is_applied ->
       is_applied = true; is_leader = false; is_fenced = false;
       is_recalling = is_recalling || changes_key && is_client_cached }
  :: d_step { is_recalling -> is_recalling = false; is_client_cached = false }

  /* The proposer answers. */
  :: d_step { changes_key && (is_applied && !is_recalling || is_early_confirmed && IS_SAME_ENTRY && IS_PREDICTED) ->
       is_answered = true }

  /* The replica answers with the old version and subleases it. The client reads it. */
#ifdef BREAK_FENCE_HOLDS_READS
  :: d_step { !is_applied -> assert(!is_answered); is_client_cached = true }
#else
  :: d_step { !is_applied && !is_fenced -> assert(!is_answered); is_client_cached = true }
#endif
  :: d_step { is_client_cached -> assert(!is_answered) }
  od
}
