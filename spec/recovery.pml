/*
 * The replicated log of one LP across three epochs: fencing, the union of
 * readings, void batches, aborted recoveries, and restarts from old and
 * empty disks. It follows src/replication/{lp_recovery,replica_server}.cc.
 *
 * The control register is atomic here; register.pml checks it. History has one
 * instant, so the commit point is 0 or 1. Clients send one reading identity
 * with two possible values. The primary of a superseded epoch keeps running.
 * A request and its reply are one step, and the reply may be used at any later
 * time.
 *
 * Each BROKEN_ macro removes one rule. Spin must then find a violation.
 */

#define NODE_COUNT 4
#define LAST_EPOCH 3
#define MAX_RESTART_COUNT 2
#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) >> (index)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3))

/* Batches of different epochs differ, because other LPs' events differ. */
#define BATCH(epoch, reading) (4 * (epoch) + (reading))
#define READING_OF(batch) ((batch) % 4)

typedef Log {
  /* The epoch that installed this log; 0 for an empty disk. */
  byte epoch;
  /* 0 if absent, else the value 1 or 2. */
  byte reading;
  /* The commit batch through time 1; 0 if absent. */
  byte batch
};

typedef Node {
  Log log;
  /* Messages of lower epochs are dropped. */
  byte fence;
  /* Whether the node has restarted since its log was installed. */
  bool has_restarted
};
Node nodes[NODE_COUNT];

mtype = {UNUSED, COLLECTING, INSTALLING, SERVING};
typedef Primary {
  mtype phase = UNUSED;
  byte replicas;
  /* The nodes that have answered the request in progress. */
  byte replies;
  bool has_valid_report;
  bool has_trusted_report;
  bool is_writing;
  byte reading;
  byte batch
};
Primary primaries[LAST_EPOCH + 1];

/* The control register. */
byte current_epoch = 1;
byte active_epoch = 1;
byte active_replicas = 7;
/* Non-zero if the commit point is 1. The register holds only that fact. */
byte committed_batch;

/* The fault model's state. */
byte damaged_nodes;
byte restart_count;

byte acknowledged_reading;

inline assign_log(target, new_epoch, new_reading, new_batch) {
  target.epoch = new_epoch;
  target.reading = new_reading;
  target.batch = new_batch
}

/* Serving: the primary admits a reading, or closes time 1 and writes a batch. */

#define MAY_WRITE(e) \
  (primaries[e].phase == SERVING && !primaries[e].is_writing && \
   primaries[e].batch == 0)

#define ADMIT_READING(e, value)                  \
  d_step {                                       \
    MAY_WRITE(e) && primaries[e].reading == 0 -> \
    primaries[e].reading = value;                \
    primaries[e].is_writing = true               \
  }

#define WRITE_BATCH(e)                                   \
  d_step {                                               \
    MAY_WRITE(e) ->                                      \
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
  target.batch = (target.batch == 0 -> primary.batch : target.batch);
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
        primaries[e].batch != 0 && !primaries[e].is_writing &&              \
        committed_batch == 0 ->                                             \
    committed_batch = primaries[e].batch;                                   \
    assert(acknowledged_reading == 0 ||                                     \
           READING_OF(committed_batch) == acknowledged_reading)             \
  }

/* Recovery. A new epoch may supersede an unfinished one at any time. */

#define START_SECOND_EPOCH(excluded_node)             \
  d_step {                                            \
    current_epoch == 1 ->                             \
    current_epoch = 2;                                \
    primaries[2].phase = COLLECTING;                  \
    primaries[2].replicas = 15 & ~BIT(excluded_node)  \
  }

/*
 * The last epoch only collects reports, to check what the others left. A second
 * epoch that is still collecting could as well have finished before this step.
 */
#define START_LAST_EPOCH                                     \
  d_step {                                                   \
    current_epoch == 2 && primaries[2].phase != COLLECTING -> \
    current_epoch = LAST_EPOCH;                              \
    primaries[LAST_EPOCH].phase = COLLECTING                 \
  }

#ifdef BROKEN_ACCEPT_LOGS_OF_OLD_EPOCHS
#define IS_RECENT(log) (log.epoch != 0)
#else
#define IS_RECENT(log) (log.epoch >= active_epoch)
#endif

#ifdef BROKEN_ACCEPT_LOGS_WITHOUT_BATCHES
#define IS_VALID(log) IS_RECENT(log)
#else
#define IS_VALID(log) \
  (IS_RECENT(log) && (committed_batch == 0 || log.batch != 0))
#endif

/* Any node may report, but only the active replicas count toward enough. */
#define COLLECT_REPORT(n)                                 \
  d_step {                                                \
    primaries[current_epoch].phase == COLLECTING &&       \
        AWAITS_REPLY(current_epoch, 15, n) &&             \
        (HAS(active_replicas, n) ||                       \
         IS_VALID(nodes[n].log)) ->                       \
    collect_report(primaries[current_epoch], nodes[n], n) \
  }

inline collect_report(primary, node, n) {
  node.fence = current_epoch;
  primary.replies = primary.replies | BIT(n);
  if
  :: IS_VALID(node.log) ->
#ifdef BROKEN_NO_UNION_OF_READINGS
     primary.reading =
         (primary.has_valid_report -> primary.reading : node.log.reading);
#else
     primary.reading =
         (node.log.reading != 0 -> node.log.reading : primary.reading);
#endif
     /* A batch after the commit point is void. */
     primary.batch = (committed_batch != 0 -> node.log.batch : 0);
     primary.has_valid_report =
         primary.has_valid_report || HAS(active_replicas, n);
     primary.has_trusted_report =
         primary.has_trusted_report ||
         (HAS(active_replicas, n) && !node.has_restarted)
  :: else
  fi
}

/*
 * A replica that has not restarted holds everything that was acknowledged.
 * Without one, the primary waits for all three or for the grace period, after
 * which the fault model counts each absentee as a fault.
 */
#ifdef BROKEN_NO_GRACE_PERIOD
#define HAS_ENOUGH_REPORTS(primary) primary.has_valid_report
#else
#define HAS_ENOUGH_REPORTS(primary)                        \
  (primary.has_trusted_report ||                          \
   (primary.has_valid_report &&                          \
    COUNT(active_replicas & (damaged_nodes | ~primary.replies)) <= 2))
#endif

#define FINISH_COLLECTION(primary)                                   \
  d_step {                                                           \
    primary.phase == COLLECTING && HAS_ENOUGH_REPORTS(primary) ->    \
    finish_collection(primary)                                       \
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

/* The installation of an aborted epoch may arrive late. */
#define INSTALL_LOG(e, n)                                                   \
  d_step {                                                                  \
    primaries[e].phase == INSTALLING &&                                     \
        AWAITS_REPLY(e, primaries[e].replicas, n) && nodes[n].fence <= e && \
        (e == current_epoch || !nodes[n].has_restarted) ->                  \
    install_log(primaries[e], nodes[n], e, n)                               \
  }

inline install_log(primary, node, e, n) {
  node.log.epoch = e;
  node.log.reading = primary.reading;
#ifdef BROKEN_KEEP_VOID_BATCHES
  node.log.batch = (primary.batch != 0 -> primary.batch : node.log.batch);
#else
  node.log.batch = primary.batch;
#endif
  node.fence = e;
  node.has_restarted = false;
  primary.replies = primary.replies | BIT(n)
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
  /* A node is repaired if the incarnation that was installed still runs. */
  damaged_nodes = damaged_nodes &
                  (nodes[0].has_restarted * 1 + nodes[1].has_restarted * 2 +
                   nodes[2].has_restarted * 4 + nodes[3].has_restarted * 8)
}

/*
 * Faults. A restart with a current disk is left out: that node refuses appends
 * and its report is not trusted, so it only disables steps.
 */

#define RESTART_WITH_LOG(n, new_epoch, new_reading, new_batch)                \
  d_step {                                                                    \
    restart_count < MAX_RESTART_COUNT && HAS(active_replicas, n) ->           \
    restart_count++;                                                          \
    damaged_nodes = damaged_nodes | BIT(n);                                   \
    assign_log(nodes[n].log, new_epoch, new_reading, new_batch);              \
    nodes[n].fence = nodes[n].log.epoch;                                      \
    nodes[n].has_restarted = true                                             \
  }

#define NODE_ACTIONS(n)                                                     \
  :: APPEND_RECORD(1, n)                                                    \
  :: APPEND_RECORD(2, n)                                                    \
  :: COLLECT_REPORT(n)                                                      \
  :: INSTALL_LOG(2, n)                                                      \
  :: RESTART_WITH_LOG(n, 0, 0, 0)                                           \
  :: RESTART_WITH_LOG(n, nodes[n].log.epoch, 0, 0)                          \
  :: RESTART_WITH_LOG(n, 1, primaries[1].reading, primaries[1].batch)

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
  :: FINISH_COLLECTION(primaries[current_epoch])
  :: ACTIVATE_EPOCH(primaries[2])
  od
}
