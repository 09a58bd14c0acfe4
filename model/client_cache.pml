/*
 * A replica, one client and its kernel, caching one key over an ordered stream.
 *
 * Property: neither cache returns a version older than one that the replica has confirmed.
 *
 * Subleases are numbered. The replica sees one run out no earlier than the
 * client does (see lease_timing.pml). The stream can break at any time.
 */
#define WRITE_COUNT 2
#define SUBLEASE_COUNT 3
#define NONE 255

mtype = { GRANT, INVALIDATE, RENEW };
chan stream = [3] of { mtype, byte };

byte elapsed_sublease;

/* The replica. A recall ends when it is acknowledged or recall_sublease has run out. */
byte version, confirmed_version, issued_sublease = 1, recall_sublease;
bool is_granted, is_recalling, is_connected = true, has_reconnected;

/* The client. notification is the version of an invalidation that the kernel has yet to process. */
byte client_version = NONE, client_sublease = 1, notification = NONE;
/* The kernel, and a reply on its way to it. Each has the timeout of a sublease. */
byte kernel_version = NONE, kernel_sublease, reply_version = NONE, reply_sublease;

hidden byte argument;

inline acknowledge(invalidated_version) {
  if :: is_connected && invalidated_version == version -> is_recalling = false :: else fi
}

inline drop_kernel_cache() {
  kernel_version = NONE; kernel_sublease = 0;
#ifndef BREAK_REPLY_DURING_RECALL_IS_UNCACHED
  reply_version = NONE; reply_sublease = 0
#endif
}

inline process_message(kind) {
  if
  :: kind == GRANT -> client_version = argument
  :: kind == RENEW -> client_sublease = argument
  :: kind == INVALIDATE ->
     client_version = NONE; notification = argument;
#ifdef BREAK_ACKNOWLEDGEMENT_WAITS_FOR_KERNEL
     acknowledge(argument)
#endif
  fi
}

active proctype mount() {
end:
  do
  :: d_step { elapsed_sublease < issued_sublease -> elapsed_sublease++ }

  :: d_step { is_connected && len(stream) < 3 && !is_recalling && !is_granted -> is_granted = true; stream!GRANT(version) }
  :: d_step { is_connected && len(stream) < 3 && issued_sublease < SUBLEASE_COUNT -> issued_sublease++; stream!RENEW(issued_sublease) }
  :: d_step { version < WRITE_COUNT && len(stream) < 3 && !is_recalling ->
       version++; is_recalling = is_granted; recall_sublease = issued_sublease;
       if :: is_granted && is_connected -> stream!INVALIDATE(version) :: else fi;
       is_granted = false }
  :: d_step { is_recalling && recall_sublease <= elapsed_sublease -> is_recalling = false }
  :: d_step { !is_recalling -> confirmed_version = version }
#ifdef BREAK_OTHER_READERS_WAIT_FOR_THE_WRITERS_CLIENT
  :: d_step { is_recalling -> confirmed_version = version }
#endif

  :: d_step { stream?[GRANT, argument] -> stream?GRANT(argument); process_message(GRANT) }
  :: d_step { stream?[RENEW, argument] -> stream?RENEW(argument); process_message(RENEW) }
  :: d_step { stream?[INVALIDATE, argument] -> stream?INVALIDATE(argument); process_message(INVALIDATE) }
#ifdef BREAK_STREAM_ORDER
  :: d_step { stream??[INVALIDATE, argument] -> stream??INVALIDATE(argument); process_message(INVALIDATE) }
#endif
  :: d_step { notification != NONE -> drop_kernel_cache(); acknowledge(notification); notification = NONE }

  :: d_step { is_connected && !has_reconnected ->
       is_connected = false;
       do :: len(stream) > 0 -> stream?_, _ :: else -> break od;
#ifdef BREAK_BROKEN_STREAM_KEEPS_ITS_SUBLEASES
       is_granted = false; is_recalling = false
#else
       skip
#endif
     }
  :: d_step { !is_connected ->
       is_connected = true; has_reconnected = true;
#ifndef BREAK_NEW_STREAM_VOIDS_GRANTS
       client_version = NONE
#endif
     }

  :: d_step { client_version != NONE && client_sublease > elapsed_sublease ->
       assert(client_version >= confirmed_version);
       reply_version = client_version;
#ifdef BREAK_KERNEL_TIMEOUT_ENDS_WITH_SUBLEASE
       reply_sublease = client_sublease + 1
#else
       reply_sublease = client_sublease
#endif
     }
  :: d_step { reply_version != NONE ->
       kernel_version = reply_version; kernel_sublease = reply_sublease; reply_version = NONE; reply_sublease = 0 }
  :: d_step { kernel_version != NONE && kernel_sublease > elapsed_sublease -> assert(kernel_version >= confirmed_version) }
  od
}
