/*
 * Three concurrent directory moves, each a transaction across shards.
 *
 * Property: every directory stays reachable from the root.
 *
 * A mover reads the ancestors of its destination one by one, so they may be
 * outdated. It then prepares, in any order, an exclusive lock on the moved
 * directory and a shared lock on each ancestor, conditional on the parent that
 * it read. A conflict aborts the move. Each lock is released on its own.
 */
#define COUNT 3
#define ROOT COUNT
#define BIT(directory) (1 << (directory))

byte parents[COUNT] = ROOT;
byte shared_counts[COUNT];
bool is_exclusive[COUNT];

#ifdef BREAK_ANCESTOR_LOCK_CHECKS_THE_PARENT
#define IS_UNCHANGED(directory) true
#else
#define IS_UNCHANGED(directory) (parents[directory] == read_parents[directory])
#endif

#ifdef BREAK_ANCESTOR_LOCK_CONFLICTS_WITH_A_MOVE
#define IS_MOVING(directory) false
#else
#define IS_MOVING(directory) is_exclusive[directory]
#endif

#ifdef BREAK_MOVE_CONFLICTS_WITH_AN_ANCESTOR_LOCK
#define IS_ANCESTOR_LOCKED(directory) false
#else
#define IS_ANCESTOR_LOCKED(directory) (shared_counts[directory] > 0)
#endif

#define LOCK_ANCESTOR(d) d_step { (ancestors & ~locked & BIT(d)) && !IS_MOVING(d) && IS_UNCHANGED(d) -> \
                                  shared_counts[d]++; locked = locked | BIT(d) }
#define UNLOCK_ANCESTOR(d) d_step { locked & BIT(d) -> shared_counts[d]--; locked = locked & ~BIT(d) }
#define GET_PARENT(d) ((d) == ROOT -> ROOT : parents[(d) % COUNT])

/* Process n moves directory n. */
active [COUNT] proctype mover() {
  byte destination, cursor, ancestors, locked, read_parents[COUNT];
  bool is_committed;
  atomic { select(destination : 0 .. ROOT); cursor = destination }
  do
  :: d_step { cursor != ROOT && cursor != _pid && !(ancestors & BIT(cursor)) ->
       ancestors = ancestors | BIT(cursor); read_parents[cursor] = parents[cursor]; cursor = parents[cursor] }
  :: cursor == ROOT -> break
  :: else -> goto done
  od;

  do
  :: LOCK_ANCESTOR(0)
  :: LOCK_ANCESTOR(1)
  :: LOCK_ANCESTOR(2)
  :: d_step { !is_exclusive[_pid] && !IS_ANCESTOR_LOCKED(_pid) -> is_exclusive[_pid] = true }
  :: atomic { is_exclusive[_pid] && locked == ancestors -> is_committed = true; break }
  :: break
  od;

  do
  :: UNLOCK_ANCESTOR(0)
  :: UNLOCK_ANCESTOR(1)
  :: UNLOCK_ANCESTOR(2)
  :: d_step { is_exclusive[_pid] ->
       is_exclusive[_pid] = false;
       if :: is_committed -> parents[_pid] = destination :: else fi;
       assert(GET_PARENT(GET_PARENT(parents[_pid])) == ROOT) }
  :: locked == 0 && !is_exclusive[_pid] -> break
  od;
done:
  skip
}
