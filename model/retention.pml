/*
 * Retention and return of a subtree lease, for one key of that subtree.
 *
 * Properties:
 *   1. No read, in this region or in a third one, returns a version older than one that has been answered.
 *   2. A write does not end a retained lease, and an expiry does.
 *   3. The confirmation of a return needs no client.
 *
 * "This region" retains, and has a replica that may lag and a client. The owner confirms at once, and answers with a
 * version as soon as it is released. A third region caches the key, and confirms when it likes. The log is the committed
 * log. A resent retention or return may commit at any time. confirmation.pml covers lease terms, restarts and snapshots.
 */
#ifndef LOG_SIZE
#define LOG_SIZE 6
#endif

typedef Entry {
  bit is_write;
  bit is_first_return;    /* the copy of a return that ends the replica's proposal */
  bit is_expiry;
  bit needs_confirmation; /* it changes the key or is a loss, and this region held the key */
  bit holds_afterwards;
  bit retains_afterwards
};
Entry log[LOG_SIZE + 1];

/* The state machine at the end of the log. */
byte last_index, last_expiry;
bool is_inside = true; /* the key is in the subtree */
bool is_retained, has_subtree_lease, has_wider_lease, has_key_lease;
#define HOLDS_KEY (has_key_lease || is_inside && (has_subtree_lease || has_wider_lease))

/* This region's replica. Its region lease has run out if an expiry follows applied. */
byte applied, applied_version, confirmed;
bool replica_holds, replica_retains, has_subleased, is_recalling;
bool is_returning, is_return_in_flight, keeps_key;
#define HAS_LEASE (applied >= last_expiry)

/* Its client, and the third region's. */
bool is_cached;
byte cached_version, third_version;

/* The newest version that any region has answered with. Versions are log indexes. */
byte answered_version;

#define CAN_APPEND (last_index < LOG_SIZE)
#define NEW log[last_index]
inline append_change() { last_index++; NEW.needs_confirmation = HOLDS_KEY }
inline finish_entry() { NEW.holds_afterwards = HOLDS_KEY; NEW.retains_afterwards = is_retained }

inline append_return(is_key_kept) {
  last_index++;
#ifndef BREAK_RETURN_IS_A_LOSS
  NEW.needs_confirmation = is_inside && has_subtree_lease;
#endif
  is_retained = false; has_subtree_lease = false;
  has_key_lease = has_key_lease || is_key_kept && !HOLDS_KEY;
  finish_entry()
}

inline recall_sublease() { is_recalling = is_recalling || has_subleased; has_subleased = false }

/* Sets released_version to the last write that no confirmation holds back. */
hidden byte entry_index, is_blocked, released_version;
inline find_released_version() {
  is_blocked = false; released_version = 0;
  for (entry_index : 1 .. last_index) {
    is_blocked = is_blocked || log[entry_index].needs_confirmation && entry_index > confirmed && entry_index > last_expiry ||
                 log[entry_index].is_write && entry_index > third_version;
    if :: log[entry_index].is_write && !is_blocked -> released_version = entry_index :: else fi
  }
  skip
}

inline take_step() {
  if
  /* Another region writes the key. */
  :: CAN_APPEND -> append_change(); NEW.is_write = 1;
#ifdef BREAK_WRITE_WAITS_FOR_THE_RETAINER
     NEW.needs_confirmation = NEW.needs_confirmation && !is_retained;
#endif
     has_key_lease = false; has_wider_lease = has_wider_lease && !is_inside;
#ifdef BREAK_WRITE_SPARES_THE_RETENTION
     has_subtree_lease = has_subtree_lease && !is_inside;
#endif
     finish_entry()
  /* A rename moves the key out of the subtree, or back. */
  :: CAN_APPEND -> append_change(); is_inside = !is_inside; finish_entry();
#ifdef BREAK_MOVE_IS_A_CHANGE
     NEW.needs_confirmation = 0
#endif
  :: CAN_APPEND && !has_wider_lease -> last_index++; has_wider_lease = true; finish_entry()
  :: CAN_APPEND && !is_retained -> last_index++; is_retained = true;
#ifdef BREAK_RETENTION_HAS_ITS_OWN_ROW
     has_subtree_lease = !has_wider_lease;
#else
     has_subtree_lease = true;
#endif
     finish_entry()
  :: CAN_APPEND && is_return_in_flight -> is_return_in_flight = false; append_return(keeps_key); NEW.is_first_return = 1
  /* A late copy of an earlier return. */
  :: CAN_APPEND && is_retained -> if :: append_return(true) :: append_return(false) fi
  /* This region expires, after the leases of its clients have run out, and joins again. */
  :: CAN_APPEND -> last_index++; NEW.is_expiry = 1; last_expiry = last_index; is_cached = false; cached_version = 0;
#ifndef BREAK_EXPIRY_ENDS_THE_RETENTION
     is_retained = false; has_subtree_lease = false;
#endif
     assert(!is_retained); finish_entry()

  /* The replica applies an entry. */
  :: applied < last_index -> applied++;
     replica_holds = log[applied].holds_afterwards; replica_retains = log[applied].retains_afterwards;
     if
     :: log[applied].is_write -> applied_version = applied; recall_sublease()
     :: log[applied].is_expiry -> has_subleased = false; is_recalling = false
     :: log[applied].is_first_return -> assert(replica_holds || !has_subleased && !is_recalling); is_returning = false; keeps_key = false
#ifndef BREAK_LOSS_RECALLS_UNCOVERED_KEYS
     :: !log[applied].is_write && !log[applied].is_expiry && !log[applied].is_first_return && !replica_holds -> recall_sublease()
#endif
     :: else
     fi;
     log[applied].is_first_return = 0; log[applied].is_expiry = 0; log[applied].holds_afterwards = 0; log[applied].retains_afterwards = 0

  /* It starts a return, which keeps the key if a client may cache it. Past the limit of kept keys it recalls the key first. */
  :: replica_retains && !is_returning -> is_returning = true; is_return_in_flight = true;
#if defined(BREAK_RETURN_KEEPS_SUBLEASED_KEYS)
     keeps_key = is_recalling
#elif defined(BREAK_RETURN_KEEPS_RECALLED_KEYS)
     keeps_key = has_subleased
#else
     keeps_key = has_subleased || is_recalling
#endif
  :: has_subleased -> recall_sublease()

  /* The client reads the key. The response waits for the release, and carries a sublease unless a return is under way. */
#ifdef BREAK_LOCAL_READ_WAITS_FOR_RELEASE
  :: HAS_LEASE && replica_holds && !is_recalling ->
#else
  :: HAS_LEASE && replica_holds && !is_recalling && applied_version <= answered_version ->
#endif
     if :: applied_version > answered_version -> answered_version = applied_version :: else fi;
     if
#ifndef BREAK_RETURN_STOPS_SUBLEASES
     :: is_returning
#endif
     :: !is_returning -> is_cached = true; has_subleased = true; cached_version = applied_version
#ifdef BREAK_RETURN_STOPS_SUBLEASES
     :: is_returning -> is_cached = true; has_subleased = true; cached_version = applied_version
#endif
     fi
  :: is_recalling -> is_recalling = false; is_cached = false; cached_version = 0

  /* The third region confirms every entry so far. */
  :: third_version < last_index && NEW.is_write -> third_version = last_index
  fi
}

active proctype cluster() {
end:
  do
  :: atomic {
       take_step();
       d_step {
         if :: !is_recalling -> confirmed = applied :: else fi;
         find_released_version();
         if :: released_version > answered_version -> answered_version = released_version :: else fi;
         assert(!(HAS_LEASE && replica_holds) || applied_version >= answered_version);
         assert(!is_cached || cached_version >= answered_version);
         assert(third_version >= answered_version);
         assert(!(is_retained && is_inside) || HOLDS_KEY)
       }
     }
  od
}
