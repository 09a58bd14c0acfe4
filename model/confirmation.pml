/*
 * Holders, confirmation and release of one key, through leases, handoff,
 * expiry, failback, restart and snapshots.
 *
 * Property: no read returns a version older than one that has been answered.
 *
 * The property concerns one reader at a time, so only one region, "this
 * region", is modelled in full, with a replica that may lag and a client. The
 * other regions do the worst that the rules allow: they confirm at once, and
 * answer with a version as soon as it is released. The log is the committed
 * log. Any proposal may commit at any time, which covers resent ones.
 */
#ifndef LOG_SIZE
#define LOG_SIZE 7
#endif

typedef Entry {
  bit is_write;
  bit is_renewal;
  bit is_join;
  bit is_expiry;
  bit needs_confirmation; /* it changes the key, and this region held the key */
  bit holds_afterwards
};
Entry log[LOG_SIZE + 1];

/* The state machine at the end of the log. Index 1 is this region's first join. */
byte last_index = 1, last_renewal = 1, last_expiry;
bool is_active = true, is_home, is_leased;
bool is_taken_over; /* another region is the acting owner of this region's subtrees */
bool is_acting;     /* this region is the acting owner of the other regions' subtrees */
#define HOLDS_KEY (is_active && (is_leased || is_home && !is_taken_over || !is_home && is_acting))

/* The term of every renewal up to this index has run out (see lease_timing.pml). */
byte elapsed_renewal;

/* This region's replica. */
byte applied = 1, applied_renewal = 1, applied_version, confirmed = 1;
bool has_joined = true, replica_holds, has_subleased, is_recalling;
#define HAS_LEASE (has_joined && applied_renewal > elapsed_renewal)

/* Its client. */
bool is_cached;
byte cached_version, client_renewal;
#define CLIENT_MAY_READ (is_cached && client_renewal > elapsed_renewal)

/* The newest version that any region has answered with. Versions are log indexes. */
byte answered_version;

#define CAN_APPEND (last_index < LOG_SIZE)
#define NEW log[last_index]
inline append_change() { last_index++; NEW.needs_confirmation = HOLDS_KEY }
inline finish_entry() { NEW.holds_afterwards = HOLDS_KEY }

inline recall_subleases() { is_recalling = is_recalling || has_subleased; has_subleased = false }

inline apply_entry() {
  applied++;
  if :: log[applied].is_write -> applied_version = applied :: else fi;
  if :: log[applied].is_renewal -> applied_renewal = applied :: else fi;
  has_joined = log[applied].is_join || has_joined && !log[applied].is_expiry;
  replica_holds = log[applied].holds_afterwards;
  log[applied].is_renewal = 0; log[applied].is_join = 0; log[applied].is_expiry = 0; log[applied].holds_afterwards = 0
}

/* Answers with every write that is released. */
hidden byte entry_index;
hidden byte is_blocked;
inline answer_released_writes() {
  is_blocked = false;
  for (entry_index : 2 .. last_index) {
#ifdef BREAK_LATER_CHANGE_WAITS
    is_blocked = false;
#endif
    if
    :: entry_index <= confirmed || entry_index <= last_expiry -> log[entry_index].needs_confirmation = log[entry_index].needs_confirmation && entry_index > applied
#ifndef BREAK_WAIT_FOR_HOLDERS
    :: else -> is_blocked = is_blocked || log[entry_index].needs_confirmation
#else
    :: else
#endif
    fi;
    if :: log[entry_index].is_write && !is_blocked && entry_index > answered_version -> answered_version = entry_index :: else fi;
    if :: entry_index <= applied && entry_index <= answered_version -> log[entry_index].is_write = 0 :: else fi
  }
  skip
}

inline take_step() {
  if
  /* Entries. */
  :: CAN_APPEND -> append_change(); NEW.is_write = 1; is_leased = false; finish_entry()
  :: CAN_APPEND && is_active && !is_leased -> last_index++; is_leased = true; finish_entry()
  :: CAN_APPEND && is_leased -> append_change(); is_leased = false; finish_entry();
#ifdef BREAK_RELINQUISH_IS_A_CHANGE
     NEW.needs_confirmation = 0
#endif
  /* A handoff, or a rename that moves the key below another record or out of a leased subtree. */
  :: CAN_APPEND -> append_change(); is_home = !is_home; finish_entry();
#ifdef BREAK_HANDOFF_IS_A_CHANGE
     NEW.needs_confirmation = 0
#endif
  /* Another region expires, and later fails back. */
  :: CAN_APPEND && is_active && !is_acting -> last_index++; is_acting = true; finish_entry()
  :: CAN_APPEND && is_acting -> append_change(); is_acting = false; finish_entry();
#ifdef BREAK_FAILBACK_IS_A_CHANGE
     NEW.needs_confirmation = 0
#endif
  /* This region renews, expires, joins and fails back. */
  :: CAN_APPEND && is_active -> last_index++; NEW.is_renewal = 1; last_renewal = last_index; finish_entry()
#ifdef BREAK_EXPIRY_WAITS_FOR_THE_TERM
  :: CAN_APPEND && is_active ->
#else
  :: CAN_APPEND && is_active && elapsed_renewal == last_renewal ->
#endif
     last_index++; NEW.is_expiry = 1; last_expiry = last_index;
     is_active = false; is_leased = false; is_acting = false; is_taken_over = true; finish_entry()
  :: CAN_APPEND && !is_active ->
     last_index++; NEW.is_join = 1; NEW.is_renewal = 1; last_renewal = last_index; is_active = true; finish_entry()
  :: CAN_APPEND && is_active && is_taken_over -> last_index++; is_taken_over = false; finish_entry()

  :: elapsed_renewal < last_renewal -> elapsed_renewal = last_renewal
  :: elapsed_renewal < applied_renewal -> elapsed_renewal = applied_renewal

  /* The replica applies an entry, installs a snapshot, or restarts. */
  :: applied < last_index ->
     if
     :: log[applied + 1].needs_confirmation -> recall_subleases()
#ifndef BREAK_EXPIRY_VOIDS_SUBLEASES
     :: log[applied + 1].is_expiry -> is_cached = false; cached_version = 0; has_subleased = false; is_recalling = false
#endif
     :: else
     fi;
     apply_entry()
  :: applied + 1 < last_index ->
     do :: applied < last_index -> apply_entry() :: else -> break od;
#ifndef BREAK_SNAPSHOT_RECALLS_SUBLEASES
     recall_subleases()
#endif
  :: has_joined && (last_expiry == 0 || applied_renewal > last_expiry) ->
     has_subleased = false; is_recalling = false;
#ifndef BREAK_RESTART_ENDS_THE_GENERATION
     has_joined = false
#endif

  /* The client caches the key, renews its sublease, and drops the key. */
  :: HAS_LEASE && replica_holds && !is_recalling ->
     is_cached = true; has_subleased = true; cached_version = applied_version; client_renewal = applied_renewal
  :: HAS_LEASE && has_subleased -> client_renewal = applied_renewal
  :: is_recalling -> is_recalling = false; is_cached = false; cached_version = 0
  fi
}

active proctype cluster() {
end:
  do
  :: atomic {
       take_step();
       d_step {
#ifdef BREAK_CONFIRMATION_WAITS_FOR_CLIENTS
         if :: has_joined -> confirmed = applied :: else fi;
#else
         if :: has_joined && !is_recalling -> confirmed = applied :: else fi;
#endif
         answer_released_writes();
#ifdef BREAK_READS_NEED_THE_REGION_LEASE
         assert(!(has_joined && replica_holds) || applied_version >= answered_version);
#endif
         assert(!(HAS_LEASE && replica_holds) || applied_version >= answered_version);
         assert(!CLIENT_MAY_READ || cached_version >= answered_version)
       }
     }
  od
}
