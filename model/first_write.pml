/*
 * First write: a program saves a file in two parts under an accepted create. It stops at a failed write, but ignores the result of close.
 * It adds the second part by an open that would create the name, and renames the file. After a refused rename it copies the file at once.
 *
 * The session may end at any time. A proposal commits or is dropped until the cluster fences that session, which precedes the next one.
 * The acceptance model covers the conflicts of the create.
 *
 *   - A successful write has a durable create, and a successful close one that every region has confirmed.
 *   - Neither the rename nor the copy publishes a file without its first part.
 *   - Once the program has ended and the refusal has timed out, its mount reads what every other mount reads.
 */
mtype = { PENDING, COMMITTED, DROPPED };

mtype create = PENDING, first_part;
bit has_session = 1, is_fenced, is_confirmed, has_second_acceptance, has_response, has_loss, is_marked, is_refusing, is_copying, has_ended;

#define EXISTS (create == COMMITTED)
#ifdef BREAK_WRITE_WAITS_FOR_CREATE
#define MAY_RETURN_FROM_WRITE true
#else
#define MAY_RETURN_FROM_WRITE (has_second_acceptance || has_response)
#endif
#ifdef BREAK_SECOND_ACCEPTANCE_FOLLOWS_COMMIT
#define MAY_ACCEPT_AGAIN true
#else
#define MAY_ACCEPT_AGAIN EXISTS
#endif
#ifdef BREAK_CLOSE_WAITS_FOR_RESPONSE
#define MAY_RETURN_FROM_CLOSE (has_second_acceptance && first_part == COMMITTED)
#else
#define MAY_RETURN_FROM_CLOSE (has_response && first_part == COMMITTED)
#endif
#ifdef BREAK_RENAME_WAITS_FOR_MARK
#define MAY_RENAME true
#else
#define MAY_RENAME (!has_loss || is_marked || !EXISTS)
#endif
#ifdef BREAK_REFUSED_RENAME_RESTARTS_REFUSAL
#define RESTART_REFUSAL skip
#else
#define RESTART_REFUSAL is_refusing = true
#endif
#ifdef BREAK_REFUSAL_ENDS
#define MAY_END_REFUSAL false
#else
#define MAY_END_REFUSAL (is_fenced && !is_copying)
#endif

active proctype program() {
  first_part = PENDING;
  if
  :: d_step { has_session && MAY_RETURN_FROM_WRITE -> assert(EXISTS) }
  :: d_step { !has_session -> has_loss = true; is_refusing = true }; goto done
  fi;
  if
  :: d_step { has_session && MAY_RETURN_FROM_CLOSE -> assert(is_confirmed) }
  :: d_step { !has_session -> has_loss = true; is_refusing = true }
  fi;
  (has_session || is_fenced) && MAY_RENAME;
  if
  :: d_step { !is_marked -> assert(first_part == COMMITTED) }
  :: d_step { is_marked -> RESTART_REFUSAL; is_copying = true };
     d_step { assert(is_refusing || first_part == COMMITTED); is_copying = false }
  fi;
done:
  has_ended = true
}

active proctype cluster() {
  do
  :: d_step { create == PENDING && !is_fenced -> create = COMMITTED }
  :: d_step { first_part == PENDING && EXISTS && !is_fenced -> first_part = COMMITTED }
  :: d_step { EXISTS && !is_confirmed -> is_confirmed = true }
  :: d_step { has_session && !has_second_acceptance && MAY_ACCEPT_AGAIN -> has_second_acceptance = true }
  :: d_step { has_session && !has_response && is_confirmed -> has_response = true }
  :: d_step { has_session && !has_ended -> has_session = false }
  :: d_step { !has_session && !is_fenced -> is_fenced = true; create = (EXISTS -> COMMITTED : DROPPED) }
  :: d_step { is_fenced && has_loss && EXISTS && !is_marked -> is_marked = true }
  :: d_step { is_refusing && MAY_END_REFUSAL -> is_refusing = false }
  :: timeout -> assert(has_ended && !(EXISTS && is_refusing)); break
  od
}
