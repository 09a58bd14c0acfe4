/*
 * A follower reads its unsaved append at a predicted offset. Another client has an append under an earlier lease, which has expired,
 * and one under a later lease. The follower's lease can expire too, and its session can end.
 *
 * Properties:
 *   1. The follower's append lands at the predicted offset, unless its session ends.
 *   2. Each append of the other client lands once, although the follower returns its lease only when that is recalled.
 *
 * Each entry commits at once, and appends one byte. write_leases.pml covers the grants, and the changes that do not append.
 */
mtype = { NO_LEASE, VALID, EXPIRED, RETURNED };

byte size, other_count;
bool is_sole_writer, is_fenced;

/* The follower. Its first append shows the size, and the second is read. */
mtype lease = NO_LEASE;
bool has_registered, has_anchor, is_buffered, is_read, is_recalled;
byte append_count, anchor_size, predicted_offset;

/* The other client. */
bool has_late_append = true, has_new_append;

#ifdef BREAK_FENCE_ENDS_THE_EXCLUSION
#define IS_EXCLUDED is_sole_writer
#else
#define IS_EXCLUDED (is_sole_writer && !is_fenced)
#endif
#ifdef BREAK_EARLIER_LEASE_IS_BLOCKED
#define IS_LATE_APPEND_BLOCKED false
#else
#define IS_LATE_APPEND_BLOCKED IS_EXCLUDED
#endif
#ifdef BREAK_LATER_LEASE_IS_BLOCKED
#define IS_NEW_APPEND_BLOCKED false
#else
#define IS_NEW_APPEND_BLOCKED IS_EXCLUDED
#endif
#ifdef BREAK_ANCHOR_FOLLOWS_THE_REGISTRATION
#define IS_ANCHOR true
#else
#define IS_ANCHOR has_registered
#endif
#ifdef BREAK_WITHDRAWAL_FOLLOWS_THE_COMMITS
#define MAY_RETURN true
#else
#define MAY_RETURN (!is_buffered)
#endif

active proctype cluster() {
  bool may_fail, has_second_append;
  if :: may_fail = true :: skip fi;
  if :: has_second_append = true; has_new_append = true :: skip fi;
  do
  :: d_step { lease == NO_LEASE -> lease = VALID }
  :: d_step { lease != NO_LEASE && lease != RETURNED && !has_registered && !is_fenced -> has_registered = true; is_sole_writer = true }
  :: d_step { lease == VALID && !is_buffered && append_count < 2 -> is_buffered = true; append_count++ }
  :: d_step { is_buffered && !is_read && has_anchor && has_registered && lease == VALID -> is_read = true; predicted_offset = anchor_size }
  :: d_step { is_buffered && !is_fenced ->
       assert(!is_read || predicted_offset == size);
       size++; is_buffered = false; is_read = false; has_anchor = IS_ANCHOR; anchor_size = size }
  :: d_step { lease == VALID && may_fail -> lease = EXPIRED }
  :: d_step { lease == EXPIRED && !is_fenced -> is_fenced = true }
  :: d_step { (lease == EXPIRED || lease == VALID && is_recalled) && MAY_RETURN -> lease = RETURNED }
  :: d_step { is_sole_writer && lease == RETURNED && !is_fenced -> is_sole_writer = false }

  :: d_step { has_late_append && !IS_LATE_APPEND_BLOCKED -> has_late_append = false; size++; other_count++ }
#ifndef BREAK_BLOCKED_APPEND_RECALLS_THE_LEASE
  :: d_step { has_late_append && IS_LATE_APPEND_BLOCKED && !is_recalled -> is_recalled = true }
#endif
  :: d_step { has_new_append && lease == VALID && !is_recalled -> is_recalled = true }
  :: d_step { has_new_append && (lease == EXPIRED || lease == RETURNED) && !IS_NEW_APPEND_BLOCKED -> has_new_append = false; size++; other_count++ }
  :: timeout -> assert(other_count == 1 + has_second_append); break
  od
}
