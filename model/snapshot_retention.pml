/*
 * The retention of one chunk by the snapshots of its shard. journal/snapshots.md has the design.
 *
 * Properties: the chunk is never garbage while the live file, a rollback or a kept snapshot needs it. Once
 * background work has finished, a chunk that neither the file nor a kept snapshot reads is in the garbage queue.
 *
 * Chunks are independent, so the model follows one, and all other data is anonymous. The file has two ranges, each
 * one extent, and any number of Writes, of which two can be pending. There are three snapshots. Each may fail
 * to be sealed, and their deletions overlap in any order. Sets of ranges and of snapshots are bit masks.
 */
#define LAST_SNAPSHOT 3
#define COUNT_RANGES(ranges) (((ranges) & 1) + ((ranges) >> 1))

/* The ranges that refer to the chunk: in the live file, and by snapshot, from 1. */
byte live_ranges, snapshot_ranges[LAST_SNAPSHOT + 1];

/* The chunk's record. is_swept means that the sweep has found the chunk unreferenced. */
mtype = { UNUSED, REFERENCED, RETAINED, GARBAGE };
mtype chunk = UNUSED;
byte reference_count, birth, death;
bool is_swept;

/* The undo records, oldest first. An undo record keeps the references of the extents that its Write removed. */
byte pending_count, undo_ranges[2], undo_removed[2], undo_added[2], undo_epoch[2];

/* An item of QUEUE_ERASED_RANGES: hidden extents that keep their references. */
byte erased_count, erased_epoch;

/* scan_cursor is the next death epoch that a snapshot's deletion visits, or 0. */
byte epoch = 1, last_sealed, kept_snapshots, scan_cursor[LAST_SNAPSHOT + 1];

/* Temporary values of one step. scanned_snapshot is 0 outside a step of a deletion. */
hidden byte visited_epoch, patched_snapshot, scanned_snapshot;

#define IS_KEPT(number) (kept_snapshots & (1 << (number)))
#define IS_READY(number) (pending_count == 0 || undo_epoch[0] > number)

#if defined(BREAK_SNAPSHOT_RETAINS_FROM_ITS_SEAL)
#define RETAINS(number) (IS_KEPT(number) && IS_READY(number))
#elif defined(BREAK_RETENTION_ENDS_BEFORE_THE_SCAN)
#define RETAINS(number) (IS_KEPT(number) || scan_cursor[number] != 0 && number != scanned_snapshot)
#else
#define RETAINS(number) IS_KEPT(number)
#endif

#define COVERS(number) (RETAINS(number) && birth <= number && number < death)
#define IS_COVERED (COVERS(1) || COVERS(2) || COVERS(3))

#ifdef BREAK_SCAN_ENDS_AT_A_KEPT_SNAPSHOT
#define ENDS_SCAN(number) (number <= LAST_SNAPSHOT && (IS_KEPT(number) || scan_cursor[number] != 0))
#else
#define ENDS_SCAN(number) IS_KEPT(number)
#endif

inline add_references(count) {
#ifdef BREAK_BIRTH_IS_SET_ONCE
  birth = epoch;
#else
  if :: chunk == UNUSED -> birth = epoch :: else fi;
#endif
  chunk = REFERENCED;
  reference_count = reference_count + count
}

/* removal_epoch is the epoch in which the extents left the file's content. */
inline release_references(count, removal_epoch) {
  if
  :: count > 0 ->
     assert(reference_count >= count);
     reference_count = reference_count - count;
#ifdef BREAK_DEATH_NEVER_DECREASES
     death = removal_epoch;
#else
     death = (removal_epoch > death -> removal_epoch : death);
#endif
     if :: reference_count == 0 -> chunk = (IS_COVERED -> RETAINED : GARBAGE) :: else fi
  :: else
  fi
}

#ifdef BREAK_CONFIRMATION_USES_THE_EPOCH_OF_THE_WRITE
#define CONFIRMATION_EPOCH epoch
#else
#define CONFIRMATION_EPOCH undo_epoch[0]
#endif

#ifdef BREAK_ERASURE_USES_THE_EPOCH_OF_THE_WRITE
#define ERASURE_EPOCH epoch
#else
#define ERASURE_EPOCH erased_epoch
#endif

#ifdef BREAK_ROLLBACK_LEAVES_DEATH_UNCHANGED
#define ROLLBACK_EPOCH undo_epoch[pending_count]
#else
#define ROLLBACK_EPOCH 0
#endif

/* Only the first entry that names the chunk may refer to it. */
#define CAN_ADD(added) (added == 0 || chunk == UNUSED && !is_swept)

/* added is ranges if the new data is the chunk, and 0 for other data or a hole. A Write without an upload is confirmed at once. */
inline apply_write(ranges, added) {
  undo_ranges[pending_count] = ranges;
  undo_removed[pending_count] = live_ranges & ranges;
  undo_added[pending_count] = added;
  undo_epoch[pending_count] = epoch;
  pending_count++;
  live_ranges = live_ranges & ~ranges | added;
  if :: added != 0 -> add_references(COUNT_RANGES(added)) :: else fi
}

/* A rewrite passes pending Writes, but leaves their extents. A merge and the removal of an orphan are special cases. */
#define IS_FINAL(ranges) !((undo_ranges[0] | undo_ranges[1]) & ranges)
inline apply_rewrite(ranges, added) {
  IS_FINAL(ranges) && CAN_ADD(added) ->
  release_references(COUNT_RANGES(live_ranges & ranges), epoch);
  live_ranges = live_ranges & ~ranges | added;
  if :: added != 0 -> add_references(COUNT_RANGES(added)) :: else fi
}

inline clear_undo_record(position) {
  undo_ranges[position] = 0; undo_removed[position] = 0; undo_added[position] = 0; undo_epoch[position] = 0
}

inline drop_first_undo_record() {
  undo_ranges[0] = undo_ranges[1]; undo_removed[0] = undo_removed[1]; undo_added[0] = undo_added[1]; undo_epoch[0] = undo_epoch[1];
  clear_undo_record(1);
  pending_count--
}

inline apply_seal(number) {
  number > last_sealed ->
  last_sealed = number;
  kept_snapshots = kept_snapshots | (1 << number);
  snapshot_ranges[number] = live_ranges;
#ifdef BREAK_SEAL_SKIPS_FAILED_EPOCHS
  epoch++
#else
  epoch = number + 1
#endif
}

inline start_deletion(number) {
  IS_KEPT(number) ->
  kept_snapshots = kept_snapshots & ~(1 << number);
  snapshot_ranges[number] = 0;
  scan_cursor[number] = number + 1
}

/* One command of a deletion. The last one visits the epoch of the next kept snapshot, or the current epoch. */
inline continue_deletion(number) {
  scan_cursor[number] != 0 ->
  scanned_snapshot = number;
  if
#ifdef BREAK_SCAN_CHECKS_OLDER_SNAPSHOTS
  :: chunk == RETAINED && death == scan_cursor[number] -> chunk = GARBAGE
#else
  :: chunk == RETAINED && death == scan_cursor[number] && !IS_COVERED -> chunk = GARBAGE
#endif
  :: else
  fi;
  scanned_snapshot = 0;
  visited_epoch = scan_cursor[number];
  scan_cursor[number] = (visited_epoch >= epoch || ENDS_SCAN(visited_epoch) -> 0 : visited_epoch + 1)
}

#define IS_READ (live_ranges | snapshot_ranges[1] | snapshot_ranges[2] | snapshot_ranges[3])
#define IS_IDLE (pending_count + erased_count + scan_cursor[1] + scan_cursor[2] + scan_cursor[3] == 0)

active proctype shard() {
end:
  do
  :: d_step { pending_count < 2 -> apply_write(1, 0) }
  :: d_step { pending_count < 2 -> apply_write(2, 0) }
  :: d_step { pending_count < 2 -> apply_write(3, 0) }
  :: d_step { pending_count < 2 && CAN_ADD(1) -> apply_write(1, 1) }
  :: d_step { pending_count < 2 && CAN_ADD(3) -> apply_write(3, 3) }
  /* Overwriting a part of an extent removes it, and adds its remainder. */
  :: d_step { pending_count < 2 && (live_ranges & 1) -> apply_write(1, 1) }
  :: d_step { apply_rewrite(1, 0) }
  :: d_step { apply_rewrite(2, 0) }
  :: d_step { apply_rewrite(1, 1) }

  /* The first pending Write is confirmed. If it removed many extents, they are hidden and reclaimed later. */
  :: d_step { pending_count > 0 -> release_references(COUNT_RANGES(undo_removed[0]), CONFIRMATION_EPOCH); drop_first_undo_record() }
  :: d_step { undo_removed[0] != 0 && erased_count == 0 ->
       erased_count = COUNT_RANGES(undo_removed[0]); erased_epoch = undo_epoch[0]; drop_first_undo_record() }
  :: d_step { erased_count > 0 ->
       release_references(1, ERASURE_EPOCH); erased_count--; erased_epoch = (erased_count > 0 -> erased_epoch : 0) }

  /* The last pending Write is rolled back, in the file and in each snapshot that was sealed after it. */
  :: d_step { pending_count > 0 ->
       pending_count--;
       live_ranges = live_ranges & ~undo_ranges[pending_count] | undo_removed[pending_count];
       for (patched_snapshot : undo_epoch[pending_count] .. LAST_SNAPSHOT) {
         if
         :: IS_KEPT(patched_snapshot) ->
            snapshot_ranges[patched_snapshot] =
              snapshot_ranges[patched_snapshot] & ~undo_ranges[pending_count] | undo_removed[pending_count]
         :: else
         fi
       }
       release_references(COUNT_RANGES(undo_added[pending_count]), ROLLBACK_EPOCH);
       clear_undo_record(pending_count) }

  :: d_step { apply_seal(1) }
  :: d_step { apply_seal(2) }
  :: d_step { apply_seal(3) }
  :: d_step { start_deletion(1) }
  :: d_step { start_deletion(2) }
  :: d_step { start_deletion(3) }
  :: d_step { continue_deletion(1) }
  :: d_step { continue_deletion(2) }
  :: d_step { continue_deletion(3) }

  /* A chunk store asks whether it may delete its copy. */
#ifdef BREAK_SWEEP_CHECKS_SNAPSHOTS
  :: d_step { reference_count == 0 -> is_swept = true }
#else
  :: d_step { reference_count == 0 && !IS_COVERED -> is_swept = true }
#endif

  :: d_step {
       assert(chunk != GARBAGE && !is_swept || !IS_READ && !undo_removed[0] && !undo_removed[1]);
       assert(!IS_IDLE || IS_READ || chunk == UNUSED || chunk == GARBAGE) }
  od
}
