/*
 * Overlapping commit waves with tentative history, within one epoch. It follows
 * src/twin/{epoch,live_timeline}.cc, src/kernel/batch_exchange.cc and
 * src/replication/tentative_history.cc.
 *
 * Two primaries have history at the instants 1 and 2. A reading changes its
 * primary's history at its instant and may send an event to the other primary,
 * which may answer once. History is a number that each change raises. It
 * includes the readings, whether or not they change a state.
 *
 * Time is not modeled, so any message or sync may take any time. A replica has
 * a prefix of its primary's batches: a running one has at least the durable
 * ones, and an old disk has any. term.pml continues from the result, that
 * every valid replica has the final history through the commit point.
 *
 * Each BROKEN_ macro removes one rule, and Spin must then find a violation.
 */

#define WAVE_COUNT 3
#define MAX_BATCH_COUNT 2
/* Wave 1 closes instant 1, and the later ones instant 2. */
#define CLOSE_TIME(wave) ((wave) < 2 -> (wave) : 2)
#define NEVER 3
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define CHANGE(time) ((time) == 1 -> 1 : 4)
#define THROUGH(history, time) \
  ((time) == 0 -> 0 : ((time) == 1 -> (history) % 4 : (history)))

typedef Primary {
  byte history;
  /* The earliest instant at which the last batch differs from `history`. */
  byte unexported_time = 1;
  /* Batches are numbered from 1, and each covers both instants. */
  byte batches[MAX_BATCH_COUNT + 1];
  byte first_times[MAX_BATCH_COUNT + 1];
  byte batch_count;
  byte durable_count;
  byte wave;
  byte sent_wave;
  byte minimum_send_time = NEVER;
  /* For each wave: the batch that its report waits for, then the durable ones. */
  byte report_counts[WAVE_COUNT + 1];
  byte committed_count
};
Primary primaries[2];

/* One event for each reading; the answer reuses it. */
typedef Event {
  /* 0 before the reading, 1 and 2 in flight, 3 afterwards. */
  byte hop;
  bit receiver;
  /* The first wave that counts it. */
  byte wave
};
Event events[3];

byte minimums[WAVE_COUNT + 1] = NEVER;
short balances[WAVE_COUNT + 1];
byte decided_wave;
byte commit_time;
byte index;

inline count_event(first_wave, node, difference) {
  for (index : 1 .. WAVE_COUNT) {
    if
    :: index >= first_wave && index > primaries[node].wave ->
       balances[index] = balances[index] + difference
    :: else
    fi
  }
  index = 0
}

inline change_history(node, time) {
  primaries[node].history = primaries[node].history + CHANGE(time);
#ifndef BROKEN_KEEP_REVISED_HISTORY
  primaries[node].unexported_time = MIN(primaries[node].unexported_time, time)
#endif
}

inline send_event(node, time) {
  events[time].hop++;
#ifdef BROKEN_COUNT_WITHOUT_WAVE_NUMBERS
  events[time].wave = 1;
#else
  /* A wave counts it if it closes `time`; every wave from 2 on does. */
  events[time].wave = primaries[node].wave + 2;
#ifndef BROKEN_IGNORE_RECENT_SENDS
  primaries[node].minimum_send_time =
      MIN(primaries[node].minimum_send_time, time);
#endif
#endif
  count_event(events[time].wave, node, 1);
  events[time].receiver = 1 - node
}

#ifdef BROKEN_ADMIT_CLOSED_TIME
#define IS_OPEN(node, time) (time > commit_time)
#else
#define IS_OPEN(node, time) (time > CLOSE_TIME(primaries[node].wave))
#endif

inline record_reading(node, time) {
#ifdef BROKEN_NO_BATCH_AFTER_READING
  primaries[node].history = primaries[node].history + CHANGE(time)
#else
  change_history(node, time)
#endif
}

#define ADMIT_READING(node, time)                      \
  d_step {                                             \
    events[time].hop == 0 && IS_OPEN(node, time) ->    \
    record_reading(node, time);                        \
    send_event(node, time)                             \
  }

#define ADMIT_READING_WITHOUT_EVENT(node, time)     \
  d_step {                                          \
    events[time].hop == 0 && IS_OPEN(node, time) -> \
    record_reading(node, time);                     \
    events[time].hop = 3                            \
  }

#define RECEIVE_EVENT(node, time)                                  \
  d_step {                                                         \
    events[time].hop % 3 != 0 && events[time].receiver == node ->  \
    receive_event(node, time)                                      \
  }

inline receive_event(node, time) {
  count_event(events[time].wave, node, -1);
  change_history(node, time);
  if
  :: events[time].hop == 1 -> send_event(node, time)
  :: else -> events[time].hop = 3; events[time].wave = 0
  fi
}

#define WRITE_BATCH(primary)                                           \
  d_step {                                                             \
    primary.unexported_time != NEVER &&                                \
        primary.batch_count < MAX_BATCH_COUNT ->                       \
    primary.batch_count++;                                             \
    primary.batches[primary.batch_count] = primary.history;            \
    primary.first_times[primary.batch_count] = primary.unexported_time; \
    primary.unexported_time = NEVER                                    \
  }

#define TAKE_REPORT(primary) \
  d_step { primary.wave < WAVE_COUNT -> take_report(primary) }

inline take_report(primary) {
  primary.wave++;
  primary.minimum_send_time =
      MIN(MIN(primary.minimum_send_time, primary.unexported_time),
          CLOSE_TIME(primary.wave) + 1);
  minimums[primary.wave] =
      MIN(minimums[primary.wave], primary.minimum_send_time);
#ifndef BROKEN_REPORT_BEFORE_DURABLE
  for (index : 1 .. primary.batch_count) {
    if
    :: primary.first_times[index] < primary.minimum_send_time ->
       primary.report_counts[primary.wave] = index
    :: else
    fi
  }
#endif
  index = 0;
  primary.minimum_send_time = NEVER
}

/* Batches become durable as late as possible, which keeps most disks valid. */
#define SEND_REPORT(primary) \
  d_step { primary.sent_wave < primary.wave -> send_report(primary) }

inline send_report(primary) {
  primary.sent_wave++;
  primary.durable_count =
      MAX(primary.durable_count, primary.report_counts[primary.sent_wave]);
  primary.report_counts[primary.sent_wave] = primary.durable_count
}

#ifdef BROKEN_IGNORE_BALANCE
#define HAS_GVT true
#else
#define HAS_GVT (balances[decided_wave] == 0)
#endif

inline decide_wave() {
  decided_wave++;
  if
  :: HAS_GVT && minimums[decided_wave] - 1 > commit_time ->
     commit_time = minimums[decided_wave] - 1;
     primaries[0].committed_count = primaries[0].report_counts[decided_wave];
     primaries[1].committed_count = primaries[1].report_counts[decided_wave]
  :: else
  fi;
  minimums[decided_wave] = 0;
  balances[decided_wave] = 0;
  primaries[0].report_counts[decided_wave] = 0;
  primaries[1].report_counts[decided_wave] = 0
}

#ifdef BROKEN_IGNORE_BATCH_COUNT
#define IS_VALID(primary, count) (count > 0)
#else
#define IS_VALID(primary, count) (count > 0 && count >= primary.committed_count)
#endif

inline check_replicas(primary) {
  assert(IS_VALID(primary, primary.durable_count));
  for (index : 1 .. primary.batch_count) {
    assert(!IS_VALID(primary, index) ||
           THROUGH(primary.batches[index], commit_time) ==
               THROUGH(primary.history, commit_time))
  }
  index = 0
}

#define PRIMARY_ACTIONS(node)     \
  :: ADMIT_READING(node, 2)       \
  :: RECEIVE_EVENT(node, 1)       \
  :: RECEIVE_EVENT(node, 2)       \
  :: WRITE_BATCH(primaries[node]) \
  :: TAKE_REPORT(primaries[node]) \
  :: SEND_REPORT(primaries[node])

active proctype commit_waves() {
  do
  PRIMARY_ACTIONS(0)
  PRIMARY_ACTIONS(1)
  /* The primaries are symmetric. */
  :: ADMIT_READING(0, 1)
  :: ADMIT_READING_WITHOUT_EVENT(0, 1)
  :: d_step {
       decided_wave < MIN(primaries[0].sent_wave, primaries[1].sent_wave) ->
       decide_wave()
     }
  :: d_step {
       commit_time > 0 ->
       check_replicas(primaries[0]);
       check_replicas(primaries[1])
     }
  od
}
