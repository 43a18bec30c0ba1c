/*
 * The release of the copies of one segment of one LP. It follows
 * src/replication/{history_maintainer,tail_copier}.cc and
 * src/control/epoch_ends.cc.
 *
 * Epoch 1 has written the segment's history to the tails on the nodes 0, 1 and
 * 2. Either it has committed the segment's end, or the next recovery voids that
 * history and epoch 2 commits another. New replicas get only what follows a
 * committed segment, and copy the segment later.
 *
 * Time is not modeled, so a node may stay away, and a copy or a sync may take,
 * any time. Any node may restart, and two disks may be erased. term.pml
 * shows that each epoch finds a valid tail, which is assumed here.
 *
 * Each BROKEN_ macro removes one rule, and Spin must then find a violation.
 */

#define NODE_COUNT 6
#define MAX_EPOCH 3
#define BIT(node) (1 << (node))
#define HAS(set, node) (((set) & BIT(node)) != 0)
#define REMOVE(set, node) set = set & ~BIT(node)
#define PLACEMENT(first) \
  (BIT(first) | BIT(((first) + 1) % NODE_COUNT) | BIT(((first) + 2) % NODE_COUNT))

/* These are sets of nodes. */
byte replicas = 7;
/* The durable tail has the segment's history, or a history that was voided. */
byte valid_tails = 7;
byte void_tails;
/* The sealed segment is in memory, is durable, or is listed but damaged. */
byte unsynced_copies;
byte durable_copies;
byte damaged_copies;

byte epoch = 1;
bool is_committed;
byte fault_count;
/* Every replica of this epoch has reported that it lacks nothing. */
bool is_history_complete;

/* Writes are durable in order, so the segment precedes the tail's deletion. */
inline delete_tail(node) {
#ifdef BROKEN_SEAL_PAST_EPOCH_END
  assert(!HAS(void_tails, node) || !is_committed);
#endif
#ifndef BROKEN_DELETE_TAIL_WITHOUT_SEALING
#ifdef BROKEN_DELETE_TAIL_BEFORE_SYNC
  unsynced_copies = unsynced_copies | (valid_tails & BIT(node));
#else
  durable_copies = durable_copies | (valid_tails & BIT(node));
#endif
#endif
  REMOVE(valid_tails, node);
  REMOVE(void_tails, node)
}

inline start_epoch(first) {
  if
  :: !is_committed ->
    void_tails = (void_tails | valid_tails) & ~PLACEMENT(first);
    valid_tails = PLACEMENT(first)
  :: else ->
    /* An installation replaces the outdated tail of a node that returns. */
    for (other : 0 .. NODE_COUNT - 1) {
      if
      :: HAS(PLACEMENT(first) & ~replicas, other) -> delete_tail(other)
      :: else
      fi
    }
  fi;
  other = 0;
  replicas = PLACEMENT(first);
  is_history_complete = false;
  epoch++
}

#if defined(BROKEN_COUNT_UNSYNCED_COPY)
#define COUNTED_COPIES (valid_tails | durable_copies | unsynced_copies)
#elif defined(BROKEN_COUNT_UNVERIFIED_COPY)
#define COUNTED_COPIES (valid_tails | durable_copies | damaged_copies)
#else
#define COUNTED_COPIES (valid_tails | durable_copies)
#endif

#ifdef BROKEN_RELEASE_BEFORE_COPY
#define MAY_RELEASE true
#else
#define MAY_RELEASE is_history_complete
#endif

active [NODE_COUNT] proctype run_node() {
  byte other;
  do
  :: atomic {
      if
      :: !is_committed -> is_committed = true
      :: epoch < MAX_EPOCH -> start_epoch(_pid)
      /* A replica truncates its log, or a former one drops its tail. */
      :: is_committed && HAS(valid_tails | void_tails, _pid) -> delete_tail(_pid)
      :: HAS(replicas, _pid) && (unsynced_copies | durable_copies) != 0 &&
             !HAS(valid_tails | durable_copies, _pid) ->
        unsynced_copies = unsynced_copies | BIT(_pid)
      :: HAS(unsynced_copies, _pid) ->
        REMOVE(unsynced_copies, _pid);
        if
        :: durable_copies = durable_copies | BIT(_pid)
        /* It restarts instead. */
        :: skip
        fi
      :: (replicas & ~COUNTED_COPIES) == 0 ->
        /* The operator may now cause two more faults. */
        is_history_complete = true;
        fault_count = 0
      :: MAY_RELEASE && !HAS(replicas, _pid) -> REMOVE(durable_copies, _pid)
      :: fault_count < 2 ->
        fault_count++;
#ifdef BROKEN_COUNT_UNVERIFIED_COPY
        damaged_copies = damaged_copies | (durable_copies & BIT(_pid));
#endif
        REMOVE(valid_tails, _pid);
        REMOVE(void_tails, _pid);
        REMOVE(unsynced_copies, _pid);
        REMOVE(durable_copies, _pid)
      fi;
      assert((valid_tails | durable_copies) != 0)
    }
  od
}
