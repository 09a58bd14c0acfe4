/*
 * The timing of a region lease and of a client's sublease.
 *
 * Property: once the expiry of a region has committed, neither its replica nor
 * its client believes that it has a lease. The other models assume this.
 *
 * Time advances in ticks and every message can be delayed without bound. The
 * holders' clocks are slow, so that their leases last DRIFT ticks too long.
 */
#define TERM 3
#define DRIFT 1
#define END_OF_TIME 10
#define RENEWAL_COUNT 2

#ifdef BREAK_MARGIN
#define MARGIN 0
#else
#define MARGIN 1
#endif

byte now;

/* The shard's state machine. */
byte last_renewal;
bool is_expired;

/* The replica. Lease ends are nominal: real time plus DRIFT is when the holder stops. */
mtype = { IDLE, SENT, ACCEPTED, REJECTED };
mtype renewal_state = IDLE;
byte sent_count, sent_at;
byte replica_lease_end = TERM;

/* A peer that times the renewals. */
byte seen_renewal, seen_at;
bool is_expiry_proposed;
byte proposed_renewal;

/* The client. */
mtype heartbeat_state = IDLE;
byte heartbeat_sent_at, granted_duration, client_lease_end;

active proctype cluster() {
end:
  do
  :: d_step { now < END_OF_TIME -> now++ }

  :: d_step { renewal_state == IDLE && sent_count < RENEWAL_COUNT ->
       sent_count++; sent_at = now; renewal_state = SENT;
#ifdef BREAK_RENEWAL_COUNTS_WHEN_APPLIED
       replica_lease_end = now + TERM
#endif
     }
  :: d_step { renewal_state == SENT ->
       if
       :: is_expired -> renewal_state = REJECTED
       :: else -> last_renewal++; renewal_state = ACCEPTED
       fi }
  :: d_step { renewal_state == ACCEPTED ->
#ifdef BREAK_LEASE_RUNS_FROM_SENDING
       sent_at = now;
#endif
       replica_lease_end = sent_at + TERM; renewal_state = IDLE; sent_at = 0 }
#ifdef BREAK_EXPIRED_GENERATION_CANNOT_RENEW
  :: d_step { renewal_state == REJECTED -> renewal_state = ACCEPTED }
#endif

  :: d_step { seen_renewal < last_renewal -> seen_renewal++; seen_at = now }
  :: d_step { !is_expiry_proposed && now >= seen_at + TERM + MARGIN ->
       is_expiry_proposed = true; proposed_renewal = seen_renewal }
  :: d_step { is_expiry_proposed ->
#ifdef BREAK_EXPIRY_IS_CONDITIONAL
       proposed_renewal = last_renewal;
#endif
       is_expired = is_expired || proposed_renewal == last_renewal;
       is_expiry_proposed = false; proposed_renewal = 0 }

  :: d_step { heartbeat_state == IDLE -> heartbeat_state = SENT; heartbeat_sent_at = now }
  :: d_step { heartbeat_state == SENT && now < replica_lease_end ->
#ifdef BREAK_SUBLEASE_ENDS_WITH_REGION_LEASE
       granted_duration = TERM;
#else
       granted_duration = replica_lease_end - now;
#endif
       heartbeat_state = ACCEPTED }
  :: d_step { heartbeat_state == ACCEPTED ->
#ifdef BREAK_SUBLEASE_RUNS_FROM_SENDING
       heartbeat_sent_at = now;
#endif
       client_lease_end = heartbeat_sent_at + granted_duration;
       heartbeat_state = IDLE; heartbeat_sent_at = 0; granted_duration = 0 }

  :: d_step { is_expired -> assert(now >= replica_lease_end + DRIFT && now >= client_lease_end + DRIFT) }
  od
}
