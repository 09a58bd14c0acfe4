/*
 * Lost creates: a program saves the first part of a file under an accepted create, and ignores the result of close. It may add a second
 * part through either mount, and publishes the name or its tree. Meanwhile another mount touches, saves or unlinks that name, removes
 * other names, and removes and makes the directory. Regions expire, periods of tombstones end, and a quota may refuse a restoration.
 *
 * The create applies with its data, applies without it, or never applies. acceptance.pml shows that it makes its own inode or none,
 * and that nothing adds its name or removes its directory before it has applied, an expiry has followed it, or its session is fenced.
 * The daemon of the writer's mount can restart at any time, and keeps only its slot. Calls do not wait for the mark here, which only avoids errors.
 *
 *   - The name looks absent to the writer's mount, in a lookup, a listing or a move of its tree, only after another mount has unlinked it.
 *   - That mount publishes no file without the first part, except after such an unlink, or a later save in the create's own inode.
 *   - Once the mark has applied, no mount publishes a file that continues the lost one in the same directory.
 *   - A restoration undoes no unlink of the name, and a file that another mount has saved whole is never marked.
 */
mtype = { UNCOMMITTED, SAVED, LOST, ORIGINAL, REMOVED, RECREATED };
mtype create = UNCOMMITTED, directory = ORIGINAL;

/* The file under the name. is_replaced means that a truncation has followed the writer's open. */
bit is_present, is_own_inode, continues_name, is_marked, has_first_part, is_replaced;
/* The shard's state beside that. has_own_inode stays set after an unlink, until collection. */
bit is_name_lost, has_own_inode, has_removal, is_fenced;
/* has_expired: since the acceptance. has_period_ended: one that covered such an expiry. is_period_older: the present one began before the acceptance. */
bit is_in_period, is_period_older, has_expired, has_period_ended, has_name_tombstone, has_inode_tombstone, was_fenced_before_period;
/* The writer's mount. */
bit is_mark_pending, has_lost_name, is_superseded, has_slot_name = 1, has_restarted;
/* What has happened, for the assertions. */
bit has_applied, is_name_removed, must_be_reported;

#ifdef BREAK_MOUNT_REFUSES_LOST_NAME
#define IS_REFUSED_LOCALLY false
#else
#define IS_REFUSED_LOCALLY has_lost_name
#endif
#ifdef BREAK_REPLACING_FILE_STAYS_UNMARKED
#define TAKES_MARK true
#else
#define TAKES_MARK continues_name
#endif
#ifdef BREAK_PLACEHOLDER_FOLLOWS_PATH
#define IS_PATH_FOLLOWED (directory == ORIGINAL)
#else
#define IS_PATH_FOLLOWED true
#endif
#ifdef BREAK_HIDDEN_CREATE_HAS_PLACEHOLDER
#define HAS_PLACEHOLDER false
#else
#define HAS_PLACEHOLDER (has_lost_name && !is_superseded && !is_present && IS_PATH_FOLLOWED)
#endif
#ifdef BREAK_PROOF_NEEDS_UNFENCED_SESSION
#define WAS_UNFENCED true
#else
#define WAS_UNFENCED (!was_fenced_before_period)
#endif
#ifdef BREAK_PROOF_NEEDS_FIRST_PERIOD
#define IS_FIRST_PERIOD true
#else
#define IS_FIRST_PERIOD (!has_period_ended)
#endif
#ifdef BREAK_REFUSAL_PROVES_NO_REMOVAL
#define SUPERSEDES true
#else
#define SUPERSEDES has_name_tombstone
#endif
#define IS_UNREMOVED (!has_name_tombstone && (!has_removal || is_in_period && (is_period_older || WAS_UNFENCED && IS_FIRST_PERIOD)))
#define MAY_CONFLICT (has_applied || has_expired || is_fenced)

inline open_name(is_truncating) {
  if
  :: !is_present -> is_present = true; continues_name = !is_truncating; is_marked = is_name_lost && continues_name; is_name_lost = false
  :: else
  fi;
  if :: is_truncating -> is_marked = false; has_first_part = false; is_replaced = true :: else fi
}

inline lose_writes() { create = LOST; is_mark_pending = true; has_lost_name = has_slot_name }

inline end_lost_create() { has_lost_name = false; has_slot_name = false }

inline apply_mark(is_over_quota) {
  is_mark_pending = false; must_be_reported = directory == ORIGINAL;
  if
  :: has_own_inode -> is_marked = is_marked || is_own_inode && !is_replaced; end_lost_create()
  :: !has_own_inode && has_lost_name && has_inode_tombstone -> is_superseded = true
  :: !has_own_inode && has_lost_name && !has_inode_tombstone && directory == ORIGINAL ->
     if
     :: is_present -> is_superseded = true;
#ifndef BREAK_MARK_FINDS_CONTINUING_FILE
        is_marked = is_marked || TAKES_MARK && !(continues_name && is_replaced)
#endif
     :: !is_present && IS_UNREMOVED && !is_over_quota ->
        assert(!is_name_removed);
        is_present = true; is_own_inode = true; has_own_inode = true; is_marked = true; end_lost_create()
     :: else -> is_superseded = SUPERSEDES;
#ifndef BREAK_ABSENT_NAME_IS_RECORDED
        is_name_lost = true
#endif
     fi
  :: else
  fi;
  assert(!(is_replaced && is_marked))
}

inline note_holder() { is_superseded = is_superseded || has_lost_name && is_present }

proctype cluster() {
end:
  do
  :: d_step { !has_applied && !is_fenced && !has_own_inode && create == UNCOMMITTED && directory == ORIGINAL && !is_present && !is_name_removed ->
       has_applied = true; is_present = true; is_own_inode = true; has_own_inode = true }
  :: d_step { create == UNCOMMITTED && has_applied && !is_fenced && !is_replaced -> create = SAVED; has_first_part = is_own_inode; has_slot_name = false }
  :: d_step { create == UNCOMMITTED && (has_expired || is_fenced) -> lose_writes() }
  :: d_step { is_mark_pending -> apply_mark(false) }
  :: d_step { is_mark_pending -> apply_mark(true) }
  :: d_step { !is_fenced -> is_fenced = true }
  :: d_step { is_fenced && has_own_inode && !is_own_inode -> has_own_inode = false; has_inode_tombstone = is_in_period }
  :: d_step { was_fenced_before_period = (is_in_period -> was_fenced_before_period : is_fenced); is_in_period = true; has_expired = true }
  :: d_step { is_in_period -> is_in_period = false; is_period_older = false; has_period_ended = has_expired; has_name_tombstone = false; has_inode_tombstone = false }
  :: d_step {
       !has_restarted -> has_restarted = true; is_fenced = true;
#ifdef BREAK_SLOT_KEEPS_NAME
       has_slot_name = false;
#endif
       has_lost_name = has_slot_name;
       if :: create == UNCOMMITTED -> lose_writes() :: else fi }
  od
}

proctype other_mount() {
end:
  do
  :: d_step { MAY_CONFLICT && directory != REMOVED -> open_name(false) }
  :: d_step { MAY_CONFLICT && directory != REMOVED -> open_name(true) }
  :: d_step { is_present ->
       is_present = false; is_own_inode = false; is_marked = false; has_first_part = false; is_replaced = false;
       is_name_removed = true; has_removal = true; has_name_tombstone = is_in_period }
  :: d_step { has_removal = true }
  :: d_step { MAY_CONFLICT && directory != REMOVED && !is_present -> directory = REMOVED; is_name_lost = false; must_be_reported = false }
  :: d_step { directory == REMOVED -> directory = RECREATED }
  od
}

inline add_second_part(is_truncating) {
  if :: directory == REMOVED -> directory = RECREATED :: else fi;
  /* The program truncates only a name that it finds absent. */
  assert(!is_truncating || is_name_removed);
  open_name(is_truncating); note_holder();
  if :: is_truncating -> end_lost_create() :: else fi
}

proctype writer() {
  create != UNCOMMITTED;
  if
  :: d_step { !HAS_PLACEHOLDER -> add_second_part(false) }
  :: d_step { !HAS_PLACEHOLDER && !is_present -> add_second_part(true) }
  :: d_step { MAY_CONFLICT && directory != REMOVED -> open_name(false) }
  :: skip
  fi;
  /* After another mount's unlink or truncation, a local disk lacks the first part too. */
end:
  if
  :: d_step { is_present && !is_marked && !IS_REFUSED_LOCALLY -> assert(has_first_part || is_name_removed || is_own_inode && is_replaced) }
  :: d_step { !is_present && !HAS_PLACEHOLDER -> assert(is_name_removed) }
  :: d_step { is_present && !is_marked && must_be_reported -> assert(has_first_part || is_replaced || is_name_removed) }
  fi
}

init {
  atomic {
    if :: is_in_period = true; is_period_older = true :: skip fi;
    run cluster(); run other_mount(); run writer()
  }
}
