/*
 * A follower reads its unsaved append at a predicted offset. Another client has an append under an earlier lease, which may have expired.
 *
 * Properties:
 *   1. The follower's append lands at the predicted offset, unless its own lease has expired.
 *   2. After a wrong prediction the follower's next read fails.
 *   3. Each append lands, and lands once.
 *
 * Each entry commits at once, and appends one byte. The other client's token is below the follower's until it takes a new lease, and
 * it keeps the old token for its late append. write_leases.pml covers the grants, and the changes that do not append.
 */
mtype = { NO_LEASE, VALID, EXPIRED, RETURNED };

byte size;
bool is_fence_stored;

/* The follower. Its first append shows the size, and the second is read. */
mtype lease = NO_LEASE;
bool has_fenced, has_anchor, is_buffered, is_read, is_misplaced, has_failed;
byte append_count, anchor_size, predicted_offset;

/* The other client. */
bool has_late_append = true, has_new_append = true;

#ifdef BREAK_FENCE_REFUSES_A_LATE_APPEND
#define IS_LATE_APPEND_REFUSED false
#else
#define IS_LATE_APPEND_REFUSED is_fence_stored
#endif
#ifdef BREAK_ANCHOR_FOLLOWS_THE_FENCE
#define IS_ANCHOR true
#define MAY_PREDICT (has_anchor && has_fenced)
#else
#define IS_ANCHOR has_fenced
#define MAY_PREDICT has_anchor
#endif
#ifdef BREAK_PREDICTION_NEEDS_A_VALID_LEASE
#define IS_VALID true
#else
#define IS_VALID (lease == VALID)
#endif
#ifdef BREAK_LEASE_OUTLASTS_ITS_COMMITS
#define MAY_RETURN true
#else
#define MAY_RETURN (!is_buffered)
#endif

active proctype cluster() {
  bool may_expire;
  if :: may_expire = true :: skip fi;
  do
  :: d_step { lease == NO_LEASE -> lease = VALID }
  :: d_step { lease == VALID && !has_fenced -> has_fenced = true; is_fence_stored = true }
  :: d_step { lease == VALID && !is_buffered && append_count < 2 -> is_buffered = true; append_count++ }
  :: d_step { is_buffered && !is_read && MAY_PREDICT && IS_VALID ->
       assert(anchor_size == size); is_read = true; predicted_offset = anchor_size }
  :: d_step { is_buffered ->
       is_misplaced = is_read && predicted_offset != size;
       assert(!is_misplaced || lease == EXPIRED);
#ifndef BREAK_MOVED_APPEND_FAILS_ITS_READER
       has_failed = is_misplaced;
#endif
       assert(has_failed == is_misplaced);
       size++; is_buffered = false; is_read = false; has_anchor = IS_ANCHOR; anchor_size = size }
  :: d_step { lease == VALID && may_expire -> lease = EXPIRED }
  :: d_step { lease == VALID && MAY_RETURN -> lease = RETURNED }
#ifndef BREAK_FENCE_ENDS_WITH_THE_LEASE
  :: d_step { is_fence_stored && lease != VALID && !is_buffered -> is_fence_stored = false }
#endif

  :: d_step { has_late_append && !IS_LATE_APPEND_REFUSED -> has_late_append = false; size++ }
  :: d_step { has_new_append && (lease == EXPIRED || lease == RETURNED) -> has_new_append = false; size++ }
  :: timeout -> assert(size == append_count + 2); break
  od
}
