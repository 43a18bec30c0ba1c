/*
 * Commit by grants, within one epoch. It follows src/commit/grant_{issuer,table},
 * src/twin/event_links.cc and PrimaryRuntime::update_grant.
 *
 * History and batches are as in commit.pml. A reading at instant 1 or 2 may send
 * an event to the other primary, which may answer once. Any message may take any
 * time, and a revocation may overtake a grant. One wave may void all grants.
 *
 * Each BROKEN_ macro removes one rule, and Spin must then find a violation.
 */

#define MAX_BATCH_COUNT 2
#define NEVER 3
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define CHANGE(time) ((time) == 1 -> 1 : 4)
#define THROUGH(history, time) \
  ((time) == 0 -> 0 : ((time) == 1 -> (history) % 4 : (history)))

/* The states of a revocation, and of an event with its acknowledgement. */
#define NONE 0
#define SENT 1
#define RECEIVED 2
#define ANSWERED 3

typedef Primary {
  byte history;
  byte unexported_time = 1;
  byte undurable_time = NEVER;
  byte batches[MAX_BATCH_COUNT + 1];
  byte batch_count;
  byte durable_count;
  byte closed_time;
  byte granted_time;
  byte granted_count;
  bit wave;
  /* The grant in flight. A newer one replaces it, as if it had been lost. */
  byte sent_time;
  bit sent_wave;
  bool is_overtaken;
  byte revocation;
  byte revocation_time;
  byte reply_time;
  /* The coordinator's table. */
  byte held_time;
  byte held_count;
  byte committed_count;
  /* Of the event from this primary. */
  byte event
};
Primary primaries[2];

byte reading_time;
bool has_second_reading;
bit wave;
byte wave_final_time;
byte commit_time;
byte index;

inline change_history(primary, time) {
  primary.history = primary.history + CHANGE(time);
  primary.unexported_time = MIN(primary.unexported_time, time)
}

#ifdef BROKEN_ADMIT_GRANTED_TIME
#define IS_OPEN(primary, time) (time > commit_time)
#else
#define IS_OPEN(primary, time) \
  (time > MAX(primary.closed_time, primary.granted_time))
#endif

#define ADMIT_READING(time)                               \
  d_step {                                                \
    reading_time == 0 && IS_OPEN(primaries[0], time) ->   \
    reading_time = time;                                  \
    change_history(primaries[0], time);                   \
    primaries[0].event = SENT                             \
  }

#ifdef BROKEN_GRANT_BEFORE_ACKNOWLEDGEMENT
#define UNACKNOWLEDGED_TIME(primary) NEVER
#else
#define UNACKNOWLEDGED_TIME(primary) \
  (primary.event == NONE -> NEVER : reading_time)
#endif

#ifdef BROKEN_GRANT_BEFORE_DURABLE
#define UNWRITTEN_TIME(primary) primary.unexported_time
#else
#define UNWRITTEN_TIME(primary) \
  MIN(primary.unexported_time, primary.undurable_time)
#endif

#define RAISE_GRANT(primary, time)                                           \
  d_step {                                                                   \
    primary.revocation == NONE && time > primary.granted_time &&             \
        time < MIN(UNWRITTEN_TIME(primary), UNACKNOWLEDGED_TIME(primary)) -> \
    primary.granted_time = time;                                             \
    primary.granted_count = primary.durable_count;                           \
    primary.sent_time = time;                                                \
    primary.sent_wave = primary.wave;                                        \
    primary.is_overtaken = false                                             \
  }

#ifdef BROKEN_KEEP_VOIDED_GRANT
#define IS_CURRENT(grant_wave) true
#else
#define IS_CURRENT(grant_wave) (grant_wave == wave)
#endif

inline record_grant(primary) {
  if
  :: IS_CURRENT(primary.sent_wave) && !primary.is_overtaken ->
     primary.held_time = primary.sent_time;
     primary.held_count = primary.granted_count
  :: else
  fi;
  primary.sent_time = 0;
  primary.sent_wave = 0;
  primary.is_overtaken = false
}

#define REVOKE_GRANT(primary, time)                               \
  d_step {                                                        \
    primary.revocation == NONE && time <= primary.granted_time -> \
    primary.revocation = SENT;                                    \
    primary.revocation_time = time - 1                            \
  }

inline answer_revocation(primary) {
  if
  :: primary.wave == wave ->
     primary.held_time = primary.revocation_time;
     primary.held_count = primary.granted_count
  :: else
  fi;
#ifndef BROKEN_IGNORE_SEQUENCE
  primary.is_overtaken = primary.sent_time > 0;
#endif
#ifndef BROKEN_REVOKE_WITHOUT_CLOSING
  primary.reply_time = commit_time;
#endif
  primary.revocation = ANSWERED
}

inline lower_grant(primary, time, final_time) {
  primary.granted_time = time;
  primary.closed_time = MAX(primary.closed_time, final_time);
  primary.revocation = NONE;
  primary.revocation_time = 0;
  primary.reply_time = 0
}

#ifdef BROKEN_ACKNOWLEDGE_GRANTED_TIME
#define MAY_ACKNOWLEDGE(primary) true
#else
#define MAY_ACKNOWLEDGE(primary) (reading_time > primary.granted_time)
#endif

#define PRIMARY_ACTIONS(primary, peer)                                       \
  :: RAISE_GRANT(primary, 1)                                                 \
  :: RAISE_GRANT(primary, 2)                                                 \
  :: REVOKE_GRANT(primary, 1)                                                \
  :: REVOKE_GRANT(primary, 2)                                                \
  :: d_step { primary.sent_time > 0 -> record_grant(primary) }               \
  :: d_step { primary.revocation == SENT -> answer_revocation(primary) }     \
  :: d_step {                                                                \
       primary.revocation == ANSWERED ->                                     \
       lower_grant(primary, primary.revocation_time, primary.reply_time)     \
     }                                                                       \
  :: d_step {                                                                \
       primary.wave < wave ->                                                \
       primary.wave = wave;                                                  \
       lower_grant(primary, 0, wave_final_time)                              \
     }                                                                       \
  :: d_step {                                                                \
       peer.event == RECEIVED && MAY_ACKNOWLEDGE(primary) -> peer.event = NONE \
     }                                                                       \
  :: d_step {                                                                \
       primary.unexported_time != NEVER &&                                   \
           primary.batch_count < MAX_BATCH_COUNT ->                          \
       primary.batch_count++;                                                \
       primary.batches[primary.batch_count] = primary.history;               \
       primary.undurable_time =                                              \
           MIN(primary.undurable_time, primary.unexported_time);             \
       primary.unexported_time = NEVER                                       \
     }                                                                       \
  :: d_step {                                                                \
       primary.undurable_time != NEVER ->                                    \
       primary.durable_count = primary.batch_count;                          \
       primary.undurable_time = NEVER                                        \
     }

/* Each disk that recovery would accept has the final history. */
inline check_replicas(primary) {
  assert(0 < primary.committed_count &&
         primary.committed_count <= primary.durable_count);
  for (index : primary.committed_count .. primary.batch_count) {
    assert(THROUGH(primary.batches[index], commit_time) ==
           THROUGH(primary.history, commit_time))
  }
  index = 0
}

#define HELD_TIME MIN(primaries[0].held_time, primaries[1].held_time)

active proctype commit_grants() {
  do
  PRIMARY_ACTIONS(primaries[0], primaries[1])
  PRIMARY_ACTIONS(primaries[1], primaries[0])
  :: ADMIT_READING(1)
  :: ADMIT_READING(2)
  :: d_step {
       !has_second_reading && IS_OPEN(primaries[1], 2) ->
       has_second_reading = true;
       change_history(primaries[1], 2)
     }
  :: d_step {
       primaries[0].event == SENT ->
       primaries[0].event = RECEIVED;
       change_history(primaries[1], reading_time);
       primaries[1].event = SENT
     }
  :: d_step {
       primaries[1].event == SENT ->
       primaries[1].event = RECEIVED;
       change_history(primaries[0], reading_time)
     }
  :: d_step { wave == 0 ->
       wave = 1;
       wave_final_time = commit_time;
       primaries[0].held_time = 0;
       primaries[1].held_time = 0
     }
  :: d_step {
       HELD_TIME > commit_time ->
       commit_time = HELD_TIME;
       primaries[0].committed_count = primaries[0].held_count;
       primaries[1].committed_count = primaries[1].held_count
     }
  :: d_step {
       commit_time > 0 ->
       check_replicas(primaries[0]);
       check_replicas(primaries[1])
     }
  od
}
