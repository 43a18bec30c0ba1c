/*
 * The replicated log of one LP across three epochs: fencing, the union of
 * readings, void and tentative batches, aborted recoveries, paged installations,
 * prefetched tails, old, empty and damaged disks, machines that are declared
 * lost, and power loss of all. It follows src/replication/{lp_recovery,
 * replica_server,tail_prefetcher,tentative_history}.cc.
 *
 * The control register is atomic here; register.pml checks it. History has one
 * instant, so the commit point is 0 or 1. Clients send one reading identity
 * with two possible values. The primary of a superseded epoch keeps running.
 *
 * There is no clock, and no step is ever forced, so a machine or a link may be
 * absent for any time. A request and its reply are one step, and the reply may
 * be used at any later time. Protocol steps read only the register, the state
 * of the node and its replies. Only fault steps read `faulty`.
 *
 * Each CASE_ macro selects a combination of faults. Each BROKEN_ macro removes
 * one rule, and Spin must then find a violation.
 */

#if defined(BROKEN_KEEP_LOST_MARK)
#define CASE_LOST_MACHINE_RETURNS
#elif defined(BROKEN_RECOVER_FROM_ANY_VALID_REPLICA) || \
    defined(BROKEN_RECOVER_WITHOUT_ONE_REPLICA)
#define CASE_POWER_LOSS
#elif defined(BROKEN_IGNORE_BATCH_COUNT)
#define CASE_TENTATIVE_HISTORY
#elif defined(BROKEN_KEEP_READINGS_OF_LOST_SOURCE)
#define CASE_PREFETCH
#elif defined(BROKEN_RECOVER_FROM_LOG_GAP)
#define CASE_LOG_GAPS
#endif

#if defined(CASE_POWER_LOSS) || defined(CASE_TENTATIVE_HISTORY)
/* Two disks may be old or empty after a power loss. */
#define MAX_POWER_LOSS_COUNT 1
#define MAY_LOSE_DISK (power_loss_count == 1 && disk_loss_count < 2)
#define MAX_DECLARATION_COUNT 0
#elif defined(CASE_DECLARED_LOST)
/* One disk is old or empty, and one machine is declared lost. */
#define MAX_POWER_LOSS_COUNT 1
#define MAY_LOSE_DISK (disk_loss_count < 1)
#define MAX_DECLARATION_COUNT 1
#elif defined(CASE_TWO_DECLARED_LOST)
#define MAX_POWER_LOSS_COUNT 1
#define MAY_LOSE_DISK false
#define MAX_DECLARATION_COUNT 2
#elif defined(CASE_LOST_MACHINE_RETURNS)
/* Two disks fail after a lost machine has returned and been repaired. */
#define MAX_POWER_LOSS_COUNT 0
#define MAY_LOSE_DISK \
  (active_epoch == 2 && declaration_count == 1 && disk_loss_count < 2)
#define MAX_DECLARATION_COUNT 1
#define MAY_DECLARE (current_epoch == 1)
#define MAY_SET_DATA_ASIDE (current_epoch == 1)
#elif defined(CASE_PREFETCH)
#define MAX_POWER_LOSS_COUNT 0
#define MAY_LOSE_DISK (disk_loss_count < 1)
#define MAX_DECLARATION_COUNT 0
#elif defined(CASE_LOG_GAPS)
/* Beyond the fault model: all three logs may lose a record. */
#define MAX_POWER_LOSS_COUNT 0
#define MAY_LOSE_DISK false
#define MAX_DECLARATION_COUNT 0
#else
/* Two disks may be old or empty while the other machines run. */
#define MAX_POWER_LOSS_COUNT 0
#define MAY_LOSE_DISK (disk_loss_count < 2)
#define MAX_DECLARATION_COUNT 0
#endif

#ifndef MAY_SET_DATA_ASIDE
#define MAY_SET_DATA_ASIDE false
#endif

#define MAX_FAULT_COUNT 2
#define ALL_NODES 15
#define LAST_EPOCH 3
#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) >> (index)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3))

/* Batches of different epochs differ, because other LPs' events differ. */
#define BATCH(epoch, reading) (4 * (epoch) + (reading))
#define READING_OF(batch) ((batch) % 4)

typedef Log {
  /* The epoch that installed this log; 0 if it is empty or incomplete. */
  byte epoch;
  /* 0 if absent, else the value 1 or 2. */
  byte reading;
  /* The history through time 1, as of the last batch; 0 if absent. */
  byte batch;
  /* The batches since the installation. */
  byte batch_count;
  /* It ends at a lost record. */
  bool has_gap
};

typedef Node {
  Log log;
  /* Messages of lower epochs are dropped. */
  byte fence;
  /* Whether the node has restarted since its log was installed. */
  bool has_restarted
};
Node nodes[4];

mtype = {UNUSED, COLLECTING, INSTALLING, SERVING, DEAD};
typedef Primary {
  mtype phase = UNUSED;
  byte replicas;
  /* The nodes that have answered the request in progress. */
  byte replies;
  /* The next replicas that get a new tail, because they reported none. */
  byte needs_tail;
  /* The next replicas that get no reading, because they reported it. */
  byte has_reading;
  /* The next replicas that have restarted since their report. */
  byte stale_reports;
  bool has_valid_report;
  bool has_trusted_report;
  bool is_writing;
  byte reading;
  byte batch;
  byte batch_count
};
Primary primaries[LAST_EPOCH + 1];

/* The control register. */
byte current_epoch = 1;
byte active_epoch = 1;
byte active_replicas = 7;
/* Non-zero if the commit point is 1. The register holds only that fact. */
byte committed_batch;
/* The batches of the active epoch that the commit depends on. */
byte committed_batch_count;
byte lost_nodes;

/* The lost machines that have answered a probe with a new disk_id. */
byte has_new_disk;

/* The nodes that have taken the first of the two pages of epoch 2's tail. */
byte has_first_page;

/* Node 3 may prefetch the readings of node 2 during epoch 1. */
#define PREFETCH_SOURCE 2
#define PREFETCH_TARGET 3
/* It has, and neither node has restarted since. */
bool is_prefetch_current;
/* The source has reported a valid log to epoch 2 meanwhile. */
bool has_source_report;

/* The fault model's state. */
byte faulty;
byte disk_loss_count;
byte power_loss_count;
byte declaration_count;

byte acknowledged_reading;

inline assign_log(target, new_epoch, new_reading, new_batch, new_count) {
  target.epoch = new_epoch;
  target.reading = new_reading;
  target.batch = new_batch;
  target.batch_count = new_count;
  target.has_gap = false
}

/*
 * Serving: the primary admits a reading, or writes a history batch. A batch is
 * tentative until it is committed: a reading may follow it, and then a batch
 * that revokes it. The other cases omit that, which would multiply their states.
 */

#ifdef CASE_TENTATIVE_HISTORY
#define IS_OPEN(e) \
  (primaries[e].batch == 0 || primaries[e].batch != committed_batch)
#else
#define IS_OPEN(e) (primaries[e].batch == 0)
#endif

#define MAY_WRITE(e) \
  (primaries[e].phase == SERVING && !primaries[e].is_writing && IS_OPEN(e))

#define IS_BATCH_CURRENT(e) (primaries[e].batch == BATCH(e, primaries[e].reading))

#define ADMIT_READING(e, value)                  \
  d_step {                                       \
    MAY_WRITE(e) && primaries[e].reading == 0 -> \
    primaries[e].reading = value;                \
    primaries[e].is_writing = true               \
  }

#define WRITE_BATCH(e)                                   \
  d_step {                                               \
    MAY_WRITE(e) && !IS_BATCH_CURRENT(e) ->              \
    primaries[e].batch_count++;                          \
    primaries[e].batch = BATCH(e, primaries[e].reading); \
    primaries[e].is_writing = true                       \
  }

/* A retry of a reading that the primary holds durably is acknowledged. */
#define ACKNOWLEDGE_READING(e)                                          \
  d_step {                                                              \
    primaries[e].phase == SERVING && IS_READING_DURABLE(e) &&           \
        primaries[e].reading != 0 &&                                    \
        primaries[e].reading != acknowledged_reading ->                 \
    assert(acknowledged_reading == 0);                                  \
    acknowledged_reading = primaries[e].reading;                        \
    assert(committed_batch == 0 ||                                      \
           READING_OF(committed_batch) == acknowledged_reading)         \
  }

#ifdef BROKEN_ACKNOWLEDGE_TWO_COPIES
#define IS_READING_DURABLE(e) \
  (!primaries[e].is_writing || COUNT(primaries[e].replies) == 2)
#else
#define IS_READING_DURABLE(e) (!primaries[e].is_writing)
#endif

#ifdef BROKEN_NO_FENCING
#define ACCEPTS_APPEND(e, n) (!nodes[n].has_restarted)
#elif defined(BROKEN_APPEND_AFTER_RESTART)
#define ACCEPTS_APPEND(e, n) (nodes[n].fence == e)
#else
#define ACCEPTS_APPEND(e, n) (nodes[n].fence == e && !nodes[n].has_restarted)
#endif

#define AWAITS_REPLY(e, set, n) (HAS(set, n) && !HAS(primaries[e].replies, n))

#define APPEND_RECORD(e, n)                                                   \
  d_step {                                                                    \
    primaries[e].is_writing && AWAITS_REPLY(e, primaries[e].replicas, n) &&   \
        ACCEPTS_APPEND(e, n) ->                                               \
    append_record(primaries[e], nodes[n].log, n)                              \
  }

inline append_record(primary, target, n) {
  target.reading = primary.reading;
  /* A batch revokes only those of its own epoch. */
  target.batch = (target.batch == 0 || target.batch_count != 0
                  -> primary.batch : target.batch);
  target.batch_count = primary.batch_count;
  primary.replies = primary.replies | BIT(n);
  if
  :: primary.replies == primary.replicas ->
     primary.replies = 0;
     primary.is_writing = false
  :: else
  fi
}

#define COMMIT_BATCH(e)                                                     \
  d_step {                                                                  \
    current_epoch == e && primaries[e].phase == SERVING &&                  \
        IS_BATCH_CURRENT(e) && !primaries[e].is_writing &&                  \
        committed_batch == 0 ->                                             \
    committed_batch = primaries[e].batch;                                   \
    committed_batch_count = primaries[e].batch_count;                       \
    assert(acknowledged_reading == 0 ||                                     \
           READING_OF(committed_batch) == acknowledged_reading)             \
  }

/* Recovery. A new epoch may supersede an unfinished one at any time. */

/* A lost machine gets an LP if too few others remain, so any may here. */
#define START_SECOND_EPOCH(excluded_node)                   \
  d_step {                                                  \
    current_epoch == 1 ->                                   \
    current_epoch = 2;                                      \
    primaries[2].phase = COLLECTING;                        \
    primaries[2].replicas = ALL_NODES & ~BIT(excluded_node) \
  }

/*
 * The last epoch only collects reports, to check what the others left. A second
 * epoch that is still collecting could as well have finished before this step.
 */
#define START_LAST_EPOCH                                      \
  d_step {                                                    \
    current_epoch == 2 && primaries[2].phase != COLLECTING -> \
    current_epoch = LAST_EPOCH;                               \
    primaries[LAST_EPOCH].phase = COLLECTING                  \
  }

#ifdef BROKEN_ACCEPT_LOGS_OF_OLD_EPOCHS
#define IS_RECENT(log) (log.epoch != 0)
#else
#define IS_RECENT(log) (log.epoch >= active_epoch)
#endif

#ifdef BROKEN_TRUST_RESTARTED_REPLICA
#define IS_TRUSTED(node) true
#else
#define IS_TRUSTED(node) (!node.has_restarted)
#endif

/* An old disk may have a batch that a later one revoked. */
#ifdef BROKEN_IGNORE_BATCH_COUNT
#define IS_FINAL(node) true
#else
#define IS_FINAL(node)                              \
  (IS_TRUSTED(node) || node.log.batch_count == 0 || \
   node.log.batch_count >= committed_batch_count)
#endif

#ifdef BROKEN_ACCEPT_LOGS_WITHOUT_BATCHES
#define IS_VALID(node) IS_RECENT(node.log)
#else
#define IS_VALID(node)    \
  (IS_RECENT(node.log) && \
   (committed_batch == 0 || (node.log.batch != 0 && IS_FINAL(node))))
#endif

#ifdef BROKEN_RECOVER_FROM_LOG_GAP
#define IS_COMPLETE(log) true
#else
#define IS_COMPLETE(log) (!log.has_gap)
#endif

/* The log has epoch 0, so it is not valid. */
#define PREFETCH_TAIL                                                        \
  d_step {                                                                   \
    nodes[PREFETCH_TARGET].fence <= 1 && nodes[PREFETCH_SOURCE].fence == 1 && \
        !nodes[PREFETCH_SOURCE].has_restarted ->                             \
    nodes[PREFETCH_TARGET].log.reading = nodes[PREFETCH_SOURCE].log.reading; \
    is_prefetch_current = true                                               \
  }

/*
 * The previous and the next replicas report. Any node may be a next replica of
 * the last epoch, and there an invalid one makes no difference.
 */
#define COLLECT_REPORT(n)                                            \
  d_step {                                                           \
    primaries[current_epoch].phase == COLLECTING &&                  \
        AWAITS_REPLY(current_epoch, ALL_NODES, n) &&                 \
        (HAS(active_replicas | primaries[current_epoch].replicas, n) || \
         IS_VALID(nodes[n])) ->                                      \
    collect_report(primaries[current_epoch], nodes[n], n)            \
  }

inline collect_report(primary, node, n) {
  node.fence = current_epoch;
  primary.replies = primary.replies | BIT(n);
  if
  :: IS_VALID(node) ->
     has_source_report = has_source_report ||
         (n == PREFETCH_SOURCE && current_epoch == 2 && is_prefetch_current);
#ifdef BROKEN_NO_UNION_OF_READINGS
     primary.reading =
         (primary.has_valid_report -> primary.reading : node.log.reading);
#else
     primary.reading =
         (node.log.reading != 0 -> node.log.reading : primary.reading);
#endif
     primary.has_reading =
         primary.has_reading |
         (node.log.reading != 0 -> primary.replicas & BIT(n) : 0);
     /* A batch after the commit point is void. */
     primary.batch = (committed_batch != 0 -> node.log.batch : 0);
     primary.has_valid_report =
         primary.has_valid_report ||
         (HAS(active_replicas, n) && IS_COMPLETE(node.log));
     primary.has_trusted_report =
         primary.has_trusted_report || IS_TRUSTED(node)
  :: else ->
     primary.needs_tail = primary.needs_tail | (primary.replicas & BIT(n))
  fi
}

#define UNREAD(primary) (active_replicas & ~(primary.replies | lost_nodes))

/* The first is what a grace period amounts to when delays are unbounded. */
#ifdef BROKEN_RECOVER_FROM_ANY_VALID_REPLICA
#define HAS_READ_ALL(primary) true
#elif defined(BROKEN_RECOVER_WITHOUT_ONE_REPLICA)
#define HAS_READ_ALL(primary) (COUNT(UNREAD(primary)) <= 1)
#else
#define HAS_READ_ALL(primary) (UNREAD(primary) == 0)
#endif

/*
 * A valid replica that has not restarted holds everything that was
 * acknowledged. Without one, any disk may be old, so all must be read.
 */
#define HAS_ENOUGH_REPORTS(primary) \
  (primary.has_trusted_report ||   \
   (primary.has_valid_report && HAS_READ_ALL(primary)))

#define FINISH_COLLECTION(primary)                                \
  d_step {                                                        \
    primary.phase == COLLECTING && HAS_ENOUGH_REPORTS(primary) && \
        (primary.replicas & ~primary.replies) == 0 ->             \
    finish_collection(primary)                                    \
  }

inline finish_collection(primary) {
  assert(primary.batch == committed_batch);
  primary.reading =
      (primary.batch != 0 -> READING_OF(primary.batch) : primary.reading);
  assert(acknowledged_reading == 0 || primary.reading == acknowledged_reading);
  primary.replies = 0;
  primary.has_valid_report = false;
  primary.has_trusted_report = false;
  primary.phase = INSTALLING
}

/*
 * Pages name the incarnation that reported, and those of an aborted epoch may
 * arrive late. A valid replica keeps its own batches and gets only the last
 * page, with the readings.
 */
#ifdef BROKEN_INSTALL_AFTER_RESTART
#define ACCEPTS_PAGE(n) (nodes[n].fence <= 2)
#else
#define ACCEPTS_PAGE(n) \
  (nodes[n].fence <= 2 && !HAS(primaries[2].stale_reports, n))
#endif

#ifdef BROKEN_APPLY_REPEATED_PAGE
#define IS_NEW_PAGE(n) true
#else
#define IS_NEW_PAGE(n) (!HAS(has_first_page, n))
#endif

#ifdef BROKEN_VALID_BEFORE_LAST_PAGE
#define INCOMPLETE_EPOCH 2
#else
#define INCOMPLETE_EPOCH 0
#endif

/* A prefetched reading may be unacknowledged, and lost with its source. */
#ifdef BROKEN_KEEP_READINGS_OF_LOST_SOURCE
#define KEEPS_READINGS(n) (n == PREFETCH_TARGET)
#else
#define KEEPS_READINGS(n) (n == PREFETCH_TARGET && has_source_report)
#endif

#define INSTALL_FIRST_PAGE(n)                                            \
  d_step {                                                               \
    (primaries[2].phase == INSTALLING || primaries[2].phase == SERVING) && \
        HAS(primaries[2].needs_tail, n) && IS_NEW_PAGE(n) &&             \
        ACCEPTS_PAGE(n) ->                                               \
    assign_log(nodes[n].log, INCOMPLETE_EPOCH,                           \
               KEEPS_READINGS(n) * nodes[n].log.reading,                 \
               primaries[2].batch, 0);                                   \
    nodes[n].has_restarted = false;                                      \
    has_first_page = has_first_page | BIT(n)                             \
  }

#define INSTALL_LAST_PAGE(n)                                           \
  d_step {                                                             \
    primaries[2].phase == INSTALLING &&                                \
        AWAITS_REPLY(2, primaries[2].replicas, n) && ACCEPTS_PAGE(n) && \
        !HAS(primaries[2].needs_tail & ~has_first_page, n) ->          \
    install_last_page(primaries[2], nodes[n], n)                       \
  }

inline install_last_page(primary, node, n) {
  node.log.epoch = 2;
  node.log.batch_count = 0;
  node.log.has_gap = false;
  /* Pages only add readings, and all replicas must end with the same ones. */
  node.log.reading = (HAS(primary.has_reading, n) || primary.reading == 0
                      -> node.log.reading : primary.reading);
  assert(node.log.reading == primary.reading);
  primary.has_reading = primary.has_reading & ~BIT(n);
#ifndef BROKEN_KEEP_VOID_BATCHES
  node.log.batch = (primary.batch != 0 -> node.log.batch : 0);
#endif
  node.fence = 2;
  node.has_restarted = false;
  primary.replies = primary.replies | BIT(n);
#ifndef BROKEN_APPLY_REPEATED_PAGE
  primary.needs_tail = primary.needs_tail & ~BIT(n);
  has_first_page = has_first_page & ~BIT(n)
#endif
}

#ifdef BROKEN_ACTIVATE_AFTER_TWO_INSTALLATIONS
#define IS_INSTALLED(primary) (COUNT(primary.replies) == 2)
#else
#define IS_INSTALLED(primary) (primary.replies == primary.replicas)
#endif

#define ACTIVATE_EPOCH(primary)                               \
  d_step {                                                    \
    current_epoch == 2 && primary.phase == INSTALLING &&      \
        IS_INSTALLED(primary) ->                              \
    activate_epoch(primary)                                   \
  }

inline activate_epoch(primary) {
  primary.phase = SERVING;
  primary.replies = 0;
  active_epoch = current_epoch;
  active_replicas = primary.replicas;
  committed_batch_count = 0;
  is_prefetch_current = false;
  has_source_report = false;
  /*
   * A machine is repaired if the incarnation that was installed still runs, and
   * a lost one only if it has set its data aside.
   */
  faulty = faulty & ~(primary.replicas & ~primary.stale_reports &
                      ~(lost_nodes & ~has_new_disk));
#ifndef BROKEN_KEEP_LOST_MARK
  lost_nodes = lost_nodes & ~has_new_disk;
#endif
  has_new_disk = 0;
  primary.stale_reports = 0
}

/*
 * Faults, and the operator. A restart with a current disk appears only as part
 * of a power loss: it only disables steps.
 */

#define FITS_FAULT_MODEL(n) (COUNT(faulty | BIT(n)) <= MAX_FAULT_COUNT)

inline restart_node(n) {
  nodes[n].fence = nodes[n].log.epoch;
  nodes[n].has_restarted = true;
  is_prefetch_current = is_prefetch_current && n < PREFETCH_SOURCE;
  primaries[2].stale_reports =
      primaries[2].stale_reports |
      (primaries[2].phase == COLLECTING
       -> primaries[2].replicas & primaries[2].replies & BIT(n)
       : (primaries[2].phase == INSTALLING -> primaries[2].replicas & BIT(n)
                                           : 0))
}

#define RESTART_WITH_LOG(n, new_epoch, new_reading, new_batch, count) \
  d_step {                                                           \
    MAY_LOSE_DISK && FITS_FAULT_MODEL(n) && HAS(active_replicas, n) -> \
    disk_loss_count++;                                               \
    faulty = faulty | BIT(n);                                        \
    assign_log(nodes[n].log, new_epoch, new_reading, new_batch, count); \
    restart_node(n)                                                  \
  }

/* The log ends before its reading and batches. */
#define RESTART_WITH_LOG_GAP(n)                            \
  d_step {                                                 \
    disk_loss_count < 3 && HAS(active_replicas, n) &&      \
        !nodes[n].log.has_gap ->                           \
    disk_loss_count++;                                     \
    assign_log(nodes[n].log, nodes[n].log.epoch, 0, 0, 0); \
    nodes[n].log.has_gap = true;                           \
    restart_node(n)                                        \
  }

#define SET_DATA_ASIDE(n)                                                  \
  d_step {                                                                 \
    MAY_SET_DATA_ASIDE && HAS(lost_nodes & ~has_new_disk, n) ->            \
    has_new_disk = has_new_disk | BIT(n);                                  \
    assign_log(nodes[n].log, 0, 0, 0, 0);                                  \
    restart_node(n)                                                        \
  }

inline end_primary(primary) {
  primary.phase = (primary.phase == UNUSED -> UNUSED : DEAD);
  primary.replies = 0;
  primary.needs_tail = 0;
  primary.has_reading = 0;
  primary.stale_reports = 0;
  primary.has_valid_report = false;
  primary.has_trusted_report = false;
  primary.is_writing = false
}

/* Every primary dies. Machines return in any order. */
#define LOSE_POWER                                                           \
  d_step {                                                                   \
    power_loss_count < MAX_POWER_LOSS_COUNT && current_epoch < LAST_EPOCH -> \
    power_loss_count++;                                                      \
    restart_node(0); restart_node(1); restart_node(2); restart_node(3);      \
    end_primary(primaries[1]);                                               \
    end_primary(primaries[2]);                                               \
    has_first_page = 0                                                       \
  }

/*
 * The machine may still run. The coordinator writes the mark to the register
 * before it starts an epoch.
 */
#define DECLARE_LOST(n)                                                  \
  d_step {                                                               \
    declaration_count < MAX_DECLARATION_COUNT && FITS_FAULT_MODEL(n) &&  \
        HAS(active_replicas & ~lost_nodes, n) && MAY_DECLARE ->          \
    declaration_count++;                                                 \
    faulty = faulty | BIT(n);                                            \
    lost_nodes = lost_nodes | BIT(n)                                     \
  }

#ifndef MAY_DECLARE
#define MAY_DECLARE      \
  (current_epoch == 1 || \
   (current_epoch == LAST_EPOCH && primaries[LAST_EPOCH].replies == 0))
#endif

#if defined(CASE_TENTATIVE_HISTORY)
/* The old disk has only the first of two batches. */
#define OPTIONAL_NODE_ACTIONS(n)                                             \
  :: atomic {                                                                \
       nodes[n].log.batch_count == 2 && MAY_LOSE_DISK &&                     \
           FITS_FAULT_MODEL(n) && HAS(active_replicas, n) ->                 \
       RESTART_WITH_LOG(n, nodes[n].log.epoch, 0,                            \
                        BATCH(nodes[n].log.epoch, 0), 1)                     \
     }
#elif defined(CASE_LOG_GAPS)
#define OPTIONAL_NODE_ACTIONS(n) :: RESTART_WITH_LOG_GAP(n)
#else
#define OPTIONAL_NODE_ACTIONS(n)
#endif

#define NODE_ACTIONS(n)                                               \
  :: APPEND_RECORD(1, n)                                              \
  :: APPEND_RECORD(2, n)                                              \
  :: COLLECT_REPORT(n)                                                \
  :: INSTALL_FIRST_PAGE(n)                                            \
  :: INSTALL_LAST_PAGE(n)                                             \
  :: DECLARE_LOST(n)                                                  \
  :: SET_DATA_ASIDE(n)                                                \
  :: RESTART_WITH_LOG(n, 0, 0, 0, 0)                                  \
  :: RESTART_WITH_LOG(n, nodes[n].log.epoch, 0, 0, 0)                 \
  :: RESTART_WITH_LOG(n, 1, primaries[1].reading, primaries[1].batch, \
                      primaries[1].batch_count)                       \
  OPTIONAL_NODE_ACTIONS(n)

/* The two values are symmetric, so epoch 1 sees only the first. */
#define PRIMARY_ACTIONS(e) \
  :: ADMIT_READING(e, e)   \
  :: ACKNOWLEDGE_READING(e) \
  :: WRITE_BATCH(e)        \
  :: COMMIT_BATCH(e)

active proctype lp_log() {
  byte index;
  d_step {
    for (index : 0 .. 2) {
      nodes[index].log.epoch = 1;
      nodes[index].fence = 1
    }
    primaries[1].phase = SERVING;
    primaries[1].replicas = active_replicas
  }
  do
  PRIMARY_ACTIONS(1)
  PRIMARY_ACTIONS(2)
  NODE_ACTIONS(0)
  NODE_ACTIONS(1)
  NODE_ACTIONS(2)
  NODE_ACTIONS(3)
  /* Nodes 0 to 2 are symmetric: replace one of them, or none. */
  :: START_SECOND_EPOCH(0)
  :: START_SECOND_EPOCH(3)
  :: START_LAST_EPOCH
#ifdef CASE_PREFETCH
  :: PREFETCH_TAIL
  :: START_SECOND_EPOCH(PREFETCH_SOURCE)
#endif
  :: LOSE_POWER
  :: FINISH_COLLECTION(primaries[current_epoch])
  :: ACTIVATE_EPOCH(primaries[2])
  od
}
