/*
 * The inode of a new file in a directory that "this region" retains and another region has created the file in.
 *
 * Properties:
 *   1. No read in this region returns a version older than one that has been answered.
 *   2. The first change of an unsaved file needs no confirmation of this region, unless that has leased the inode itself.
 *
 * The log is the committed log, and starts with the create. Versions are log indexes. This region has a replica that may lag, and a client.
 * The writer answers a change as soon as it is released. retention.pml covers the end of the retention.
 */
#define LOG_SIZE 6

typedef Entry {
  bit is_write;
  bit needs_confirmation;
  bit holds_afterwards
};
Entry log[LOG_SIZE + 1];

/* The state machine at the end of the log. */
byte last_index;
bool is_unsaved = true, has_key_lease, has_changed;
#ifdef BREAK_RETENTION_OMITS_AN_UNSAVED_FILE
#define HOLDS_KEY true
#else
#define HOLDS_KEY (has_key_lease || !is_unsaved)
#endif

/* This region's replica and its client. */
byte applied, applied_version, confirmed, cached_version;
bool replica_holds, is_cached, is_recalling;
#ifdef BREAK_READ_OF_AN_UNSAVED_FILE_IS_ORDERED
#define READS_LOCALLY true
#else
#define READS_LOCALLY replica_holds
#endif

byte answered_version;
bool has_timed_out;

#define CAN_APPEND (last_index < LOG_SIZE)
#define NEW log[last_index]

hidden byte entry_index, is_blocked;
inline answer_released_writes() {
  is_blocked = false;
  for (entry_index : 1 .. last_index) {
    is_blocked = is_blocked || log[entry_index].needs_confirmation && entry_index > confirmed;
    if :: log[entry_index].is_write && !is_blocked && entry_index > answered_version -> answered_version = entry_index :: else fi
  }
  skip
}

inline take_step() {
  if
  /* Another region changes the file. */
  :: CAN_APPEND -> last_index++; NEW.is_write = 1;
#ifdef BREAK_CHANGE_WAITS_FOR_A_LEASE_ON_THE_INODE
     NEW.needs_confirmation = !is_unsaved;
#else
     NEW.needs_confirmation = HOLDS_KEY;
#endif
#ifdef BREAK_CHANGE_AFTER_THE_TIMEOUT_WAITS
     NEW.needs_confirmation = NEW.needs_confirmation && (has_changed || has_key_lease);
#endif
     assert(has_changed || has_timed_out || has_key_lease || !NEW.needs_confirmation);
     has_changed = true; is_unsaved = false; has_key_lease = false; NEW.holds_afterwards = HOLDS_KEY
  /* A renewal finds the file too old. */
  :: CAN_APPEND && is_unsaved -> last_index++; is_unsaved = false; has_timed_out = true; NEW.holds_afterwards = HOLDS_KEY
  /* A read goes through the log, and may lease the inode. */
  :: CAN_APPEND && !replica_holds -> last_index++;
     if :: has_key_lease = has_key_lease || !HOLDS_KEY :: skip fi;
     NEW.holds_afterwards = HOLDS_KEY

  :: applied < last_index -> applied++; replica_holds = log[applied].holds_afterwards;
     if :: log[applied].is_write -> applied_version = applied; is_recalling = is_cached :: else fi

  /* The client reads. The response waits for the release, and carries a sublease if the region holds the inode. */
  :: READS_LOCALLY && !is_recalling && applied_version <= answered_version ->
     is_cached = true; cached_version = applied_version
  :: is_recalling -> is_recalling = false; is_cached = false; cached_version = 0
  fi
}

active proctype cluster() {
end:
  do
  :: atomic {
       take_step();
       d_step {
         if :: !is_recalling -> confirmed = applied :: else fi;
         answer_released_writes();
         assert(!READS_LOCALLY || applied_version >= answered_version);
         assert(!is_cached || cached_version >= answered_version)
       }
     }
  od
}
