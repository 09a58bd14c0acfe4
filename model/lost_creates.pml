/*
 * Lost creates: a program saves the first part of a file under an accepted create, ignores the result of close, may append a second
 * part through either mount, and renames the name through either. Meanwhile another mount touches, saves or unlinks that name.
 *
 * The create applies with its data, applies without it, or never applies. acceptance.pml shows that it makes its own inode or none.
 * The daemon of the writer's mount can restart at any time, and keeps only its slot.
 *
 *   - The writer's mount publishes no file without the first part, unless a later save has truncated the create's own inode.
 *   - Once the writer's mount has used the name again, or its mark has applied, no mount publishes a file that continues the lost one.
 *   - A file that another mount has saved whole is never marked.
 */
mtype = { UNCOMMITTED, SAVED, LOST };
mtype create = UNCOMMITTED;

/* The file under the name. is_replaced means that a truncation has followed the writer's open. */
bit is_present, is_own_inode, continues_name, is_marked, has_first_part, is_replaced;
/* The shard's state beside that. has_own_inode stays set after an unlink, and is_name_removed forbids a late create. */
bit is_name_lost, has_own_inode, is_name_removed;
/* The writer's mount. */
bit is_mark_pending, has_lost_name, has_slot_name = 1, has_restarted, must_be_reported;

#ifdef BREAK_NAME_WAITS_FOR_MARK
#define MAY_USE_NAME true
#else
#define MAY_USE_NAME (!is_mark_pending)
#endif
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

inline open_name(is_truncating) {
  if
  :: !is_present -> is_present = true; continues_name = !is_truncating; is_marked = is_name_lost && continues_name; is_name_lost = false
  :: else
  fi;
  if :: is_truncating -> is_marked = false; has_first_part = false; is_replaced = true :: else fi
}

inline lose_writes() { create = LOST; is_mark_pending = true; has_lost_name = has_slot_name }

inline apply_mark() {
  is_mark_pending = false; must_be_reported = true;
  if
  :: has_own_inode -> is_marked = is_marked || is_own_inode && !is_replaced; has_lost_name = false; has_slot_name = false
#ifndef BREAK_MARK_FINDS_CONTINUING_FILE
  :: !has_own_inode && has_lost_name && is_present && TAKES_MARK && !(continues_name && is_replaced) -> is_marked = true
#endif
#ifndef BREAK_ABSENT_NAME_IS_RECORDED
  :: !has_own_inode && has_lost_name && !is_present -> is_name_lost = true
#endif
  :: else
  fi;
  assert(!(is_replaced && is_marked))
}

active proctype cluster() {
end:
  do
  :: d_step { create == UNCOMMITTED && !has_own_inode && !is_present && !is_name_removed -> is_present = true; is_own_inode = true; has_own_inode = true }
  :: d_step { create == UNCOMMITTED && has_own_inode && !is_replaced -> create = SAVED; has_first_part = is_own_inode; has_slot_name = false }
  :: d_step { create == UNCOMMITTED -> lose_writes() }
  :: d_step { is_mark_pending -> apply_mark() }
  :: d_step {
       !has_restarted -> has_restarted = true;
#ifdef BREAK_SLOT_KEEPS_NAME
       has_slot_name = false;
#endif
       has_lost_name = has_slot_name;
       if :: create == UNCOMMITTED -> lose_writes() :: else fi }
  od
}

active proctype other_mount() {
  byte call_count;
end:
  do
  :: d_step { call_count < 3 -> call_count++; open_name(false) }
  :: d_step { call_count < 3 -> call_count++; open_name(true) }
  :: d_step { call_count < 3 && is_present -> call_count++;
       is_present = false; is_own_inode = false; is_marked = false; has_first_part = false; is_replaced = false; is_name_removed = true }
  od
}

active proctype writer() {
  create != UNCOMMITTED;
  if
  :: d_step { MAY_USE_NAME -> open_name(false); must_be_reported = true }
  :: d_step { open_name(false) }
  :: skip
  fi;
  /* After another mount's unlink or truncation, a local disk lacks the first part too. */
  if
  :: d_step { MAY_USE_NAME ->
       if
       :: is_present && !is_marked && !IS_REFUSED_LOCALLY -> assert(has_first_part || has_own_inode && (is_replaced || is_name_removed))
       :: else
       fi }
  :: d_step { if :: is_present && !is_marked && must_be_reported -> assert(has_first_part || is_replaced || is_name_removed) :: else fi }
  fi
}
