/*
 * Two live processes with one voter's index: a machine was replaced or cloned,
 * and keeps running. It follows src/consensus/{voter.cc,voting_record.h}.
 *
 * A proposer or a reader counts three voters unless one of them knows a later
 * generation of another. Any two such quorums must have a process in common.
 * register.pml shows what follows from that for the register's value.
 *
 * Processes 0 to 4 have their own numbers as indexes, and vote at first. Process
 * 5 has the index 4, and process 6 the index 3. A request and its reply are one
 * step, and the reply may be counted at any later time.
 *
 * Each CASE_ macro selects a combination of faults. Each BROKEN_ macro removes
 * one rule, and Spin must then find a violation.
 */

#ifdef CASE_TWO_DUPLICATES
#define PROCESS_COUNT 7
#define MAX_REJOIN_COUNT 3
#else
#define PROCESS_COUNT 6
#define MAX_REJOIN_COUNT 5
#endif

#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) >> (index)) & 1)
#define COUNT(set) \
  (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define MAX(left, right) ((left) > (right) -> (left) : (right))

#define INDEX_OF(process) ((process) - ((process) == 5) - 3 * ((process) == 6))
#define OTHER_INDEX(process) (7 - INDEX_OF(process))
/* Only the indexes 3 and 4 have more than one generation. */
#define AT(process, index) (2 * (process) + (index) - 3)
#define OWN(process) AT(process, INDEX_OF(process))
#define OTHER(process) AT(process, OTHER_INDEX(process))

/* A generation is 2 * counter + incarnation. */
#define INCARNATION_OF(generation) ((generation) % 2)

byte crash_vector[14];
/* The two vectors of the voting record. */
byte highest[14];
byte others[14];
byte running = 31;
byte voting = 31;
byte has_voted = 31;
byte rejoin_count;

/* Sets of indexes, and what each reply says about OTHER_INDEX. */
typedef Replies {
  byte senders;
  byte voting_senders;
  /* They have voted, and know no successor of the rejoining process. */
  byte witnesses;
  byte highest[5];
  byte others[5]
};
Replies rejoin_replies[4];
#define REPLIES(process) rejoin_replies[(process) - 3]

hidden byte first, second, third, quorum_count, position, can_resume;
hidden byte quorums[35];

#define HAS_SUCCESSOR(own, known_highest, known_others)     \
  ((INCARNATION_OF(known_highest) == INCARNATION_OF(own) -> \
        (known_others) : (known_highest)) > (own))

inline clear_replies(process) {
  REPLIES(process).senders = 0;
  REPLIES(process).voting_senders = 0;
  REPLIES(process).witnesses = 0;
  for (position : 0 .. 4) {
    REPLIES(process).highest[position] = 0;
    REPLIES(process).others[position] = 0
  }
  skip
}

/* `known` is the generation that the process has heard of. */
inline start_rejoin(process, known) {
  crash_vector[OWN(process)] = ((known) / 2 + 1) * 2 + (process) / 5;
  rejoin_count++;
  running = running | BIT(process);
  voting = voting & ~BIT(process);
  clear_replies(process)
}

#define START_PROCESS(process)                                   \
  d_step {                                                       \
    !HAS(running, process) && rejoin_count < MAX_REJOIN_COUNT -> \
    start_rejoin(process, 0)                                     \
  }

/* Any node may tell a process of the generation of its duplicate. */
#define LEARN_OF_DUPLICATE(process)                                \
  d_step {                                                         \
    HAS(running, process) && rejoin_count < MAX_REJOIN_COUNT &&    \
        crash_vector[OWN(9 - process)] > crash_vector[OWN(process)] -> \
    start_rejoin(process, crash_vector[OWN(9 - process)])          \
  }

/* A later generation of a peer voids the reply of its earlier one. */
inline raise_generation(observer, index, generation) {
  if
  :: observer >= 3 && generation > crash_vector[AT(observer, index)] ->
     position = observer;
     void_reply(REPLIES(position), index)
  :: else
  fi;
  crash_vector[AT(observer, index)] =
      MAX(crash_vector[AT(observer, index)], generation)
}

inline void_reply(stored, index) {
  stored.senders = stored.senders & ~BIT(index);
  stored.voting_senders = stored.voting_senders & stored.senders;
  stored.witnesses = stored.witnesses & stored.senders
}

inline record_generation(entry, generation) {
  if
  :: generation > highest[entry] ->
     others[entry] =
         (INCARNATION_OF(generation) != INCARNATION_OF(highest[entry]) ->
              highest[entry] : others[entry]);
     highest[entry] = generation
  :: else
  fi
}

#ifdef BROKEN_RESUME_WITH_ANY_TWO_PEERS
#define IS_WITNESS(peer, process) HAS(voting, peer)
#else
#define IS_WITNESS(peer, process)                                             \
  (HAS(has_voted, peer) &&                                                    \
   !HAS_SUCCESSOR(highest[OWN(process)], highest[AT(peer, INDEX_OF(process))], \
                  others[AT(peer, INDEX_OF(process))]))
#endif

inline add_reply(process, peer, replies) {
  raise_generation(process, OTHER_INDEX(process),
                   crash_vector[AT(peer, OTHER_INDEX(process))]);
  position = INDEX_OF(peer);
  replies.senders = replies.senders | BIT(position);
  replies.voting_senders =
      replies.voting_senders | (HAS(voting, peer) << position);
  if
  :: HAS(has_voted, process) && IS_WITNESS(peer, process) ->
     replies.witnesses = replies.witnesses | BIT(position);
     replies.highest[position] = highest[AT(peer, OTHER_INDEX(process))];
     replies.others[position] = others[AT(peer, OTHER_INDEX(process))]
  :: else
  fi
}

#define KNOWS_LATER(observer, process) \
  ((process) >= 3 &&                   \
   crash_vector[AT(observer, INDEX_OF(process))] > crash_vector[OWN(process)])

#define READ_PEER(process, peer)                                        \
  d_step {                                                              \
    INDEX_OF(process) != INDEX_OF(peer) && HAS(running, peer) &&        \
        HAS(running & ~voting, process) && !KNOWS_LATER(peer, process) -> \
    raise_generation(peer, INDEX_OF(process),                           \
                     crash_vector[OWN(process)]);                       \
    record_generation(AT(peer, INDEX_OF(process)),                      \
                      crash_vector[OWN(process)]);                      \
    if                                                                  \
    :: KNOWS_LATER(process, peer)                                       \
    :: else -> add_reply(process, peer, REPLIES(process))               \
    fi                                                                  \
  }

/* The witness with OTHER_INDEX must have no successor either. */
#define IS_CONFIRMED_BY(process, replies, index)                         \
  (HAS(replies.witnesses, index) &&                                      \
   !HAS_SUCCESSOR(replies.highest[OTHER_INDEX(process)],                 \
                  replies.highest[index], replies.others[index]))

#define CAN_RESUME(process, replies)                                      \
  (COUNT(replies.witnesses & 7) >= 2 ||                                   \
   HAS(replies.witnesses, OTHER_INDEX(process)) &&                        \
       !HAS_SUCCESSOR(replies.highest[OTHER_INDEX(process)],              \
                      highest[OTHER(process)], others[OTHER(process)]) && \
       (IS_CONFIRMED_BY(process, replies, 0) ||                           \
        IS_CONFIRMED_BY(process, replies, 1) ||                           \
        IS_CONFIRMED_BY(process, replies, 2)))

inline finish_rejoin(process, replies) {
  can_resume = CAN_RESUME(process, replies);
  if
  :: can_resume || COUNT(replies.voting_senders) >= 3 ||
         COUNT(replies.senders) == 4 ->
     highest[OWN(process)] = crash_vector[OWN(process)];
     if
     :: can_resume
     :: else ->
        highest[OTHER(process)] = crash_vector[OTHER(process)];
        others[OTHER(process)] = crash_vector[OTHER(process)]
     fi;
     voting = voting | BIT(process);
     has_voted = has_voted | BIT(process);
     clear_replies(process);
     check_quorums()
  :: else
  fi
}

#define FINISH_REJOIN(process)                 \
  d_step {                                     \
    COUNT(REPLIES(process).senders) >= 2 ->    \
    finish_rejoin(process, REPLIES(process))   \
  }

#ifdef BROKEN_COUNT_SUPERSEDED_VOTERS
#define ARE_CURRENT(left, right) true
#else
#define ARE_CURRENT(left, right) \
  (!KNOWS_LATER(left, right) && !KNOWS_LATER(right, left))
#endif

#define COUNT_TOGETHER(left, right)           \
  (HAS(voting, left) && HAS(voting, right) && \
   INDEX_OF(left) != INDEX_OF(right) && ARE_CURRENT(left, right))

/* Only the end of a rejoin adds a quorum. */
inline check_quorums() {
  quorum_count = 0;
  for (first : 0 .. PROCESS_COUNT - 1) {
    for (second : first + 1 .. PROCESS_COUNT - 1) {
      for (third : second + 1 .. PROCESS_COUNT - 1) {
        if
        :: COUNT_TOGETHER(first, second) && COUNT_TOGETHER(first, third) &&
               COUNT_TOGETHER(second, third) ->
           quorums[quorum_count] = BIT(first) | BIT(second) | BIT(third);
           for (position : 0 .. quorum_count) {
             assert((quorums[position] & quorums[quorum_count]) != 0)
           }
           quorum_count++
        :: else
        fi
      }
    }
  }
  skip
}

#define REJOIN_ACTIONS(process)                                             \
  :: LEARN_OF_DUPLICATE(process) :: FINISH_REJOIN(process)                  \
  :: READ_PEER(process, 0) :: READ_PEER(process, 1) :: READ_PEER(process, 2) \
  :: READ_PEER(process, 3) :: READ_PEER(process, 4) :: READ_PEER(process, 5) \
  :: READ_PEER(process, 6)

active proctype voters() {
  do
  :: START_PROCESS(5)
  REJOIN_ACTIONS(4)
  REJOIN_ACTIONS(5)
#ifdef CASE_TWO_DUPLICATES
  :: START_PROCESS(6)
  REJOIN_ACTIONS(3)
  REJOIN_ACTIONS(6)
#endif
  od
}
