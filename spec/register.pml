/*
 * The control register: five voters, restarts from old or empty disks, machines
 * that are declared lost, and power loss of all. It follows
 * src/consensus/{voter,proposer}.cc and src/commit/commit_reader.cc.
 *
 * Epoch 1 is established with commit point 0 and tries to commit 1. Epoch 2 is
 * prepared and accepted, which fixes the final commit point of epoch 1. A third
 * epoch may be prepared at any time.
 *
 * There is no clock, and no step is ever forced, so a machine or a link may be
 * absent for any time. A request and its reply are one step, and the reply may
 * be counted at any later time. Protocol steps read only the state of the node
 * and its replies. Only fault steps and assertions read `faulty`.
 *
 * A voter loses its disk at most once, so one bit stands for its generation.
 *
 * Each CASE_ macro selects a combination of faults. Each BROKEN_ macro removes
 * one rule, and Spin must then find a violation.
 */

#if defined(BROKEN_REJOIN_FROM_THREE_DISKS) ||  \
    defined(BROKEN_REJOIN_WITHOUT_ONE_DISK) || \
    defined(BROKEN_COUNT_REJOINING_PEERS_AS_VOTING)
#define CASE_POWER_LOSS
#elif defined(BROKEN_KEEP_DECLARATIONS) || \
    defined(BROKEN_REPAIR_WITHOUT_NEW_EPOCH)
#define CASE_FAULT_AFTER_REPAIR
#elif defined(BROKEN_COUNT_EMPTY_DISKS)
#define CASE_THREE_EMPTY_DISKS
#elif defined(BROKEN_READ_FROM_TWO_VOTERS) ||       \
    defined(BROKEN_READ_FROM_REJOINING_VOTER) ||    \
    defined(BROKEN_READ_IGNORES_PROMISE) ||         \
    defined(BROKEN_READ_SHARES_EARLIER_BALLOTS) ||  \
    defined(BROKEN_READ_SHARES_EARLIER_COMMIT_POINT)
#define CASE_READ
#endif

/*
 * Voters are symmetric, so the lowest indexes are the faulty ones. A restart
 * with an intact disk appears only as part of a power loss.
 */
#if defined(CASE_POWER_LOSS)
/* Two machines may lose their disks, also while the other one rejoins. */
#define MAY_LOSE_POWER true
#define MAY_LOSE_DISK(voter) ((voter) < 2 && has_lost_power && voting == 0)
#define MAY_BE_DECLARED_LOST(voter) false
#elif defined(CASE_POWER_LOSS_AND_DECLARED_LOST)
/* One machine is declared lost. Another is too, or loses its disk. */
#define MAY_LOSE_POWER true
#define MAY_LOSE_DISK(voter) \
  ((voter) == 0 && has_lost_power && voting == 0 && faulty == 0)
#define MAY_BE_DECLARED_LOST(voter) \
  (has_lost_power && ((voter) == 1 || (voter) == 0 && restarted == 0))
#elif defined(CASE_DECLARED_LOST)
/* A machine that is declared lost keeps running, and may lose its disk. */
#define MAY_LOSE_DISK(voter) ((voter) == 0 || HAS(faulty, voter))
#define MAY_BE_DECLARED_LOST(voter) ((voter) == 1 && voting != ALL_VOTERS)
#elif defined(CASE_FAULT_AFTER_REPAIR)
/* Voters fail before epoch 2, and others after it has repaired them. */
#define MAY_REPAIR true
#define IS_BEFORE_ELECTION                                        \
  (reported_commit_point == 1 && election_phase == PREPARING && \
   election_replies.senders == 0)
#define HAS_REPAIRED (((restarted | ever_declared) & ~faulty) != 0)
#define MAY_LOSE_DISK(voter) ((voter) < 2 && IS_BEFORE_ELECTION || HAS_REPAIRED)
#define MAY_BE_DECLARED_LOST(voter) ((voter) == 1 && IS_BEFORE_ELECTION)
#elif defined(CASE_THREE_EMPTY_DISKS)
/* Beyond the fault model: the register may stop, but must not forget. */
#define MAX_FAULT_COUNT 3
#define OLD_VALUE 0
#define IS_REJOIN_UNSTARTED                                      \
  ((voting | rejoin_replies[0].senders | rejoin_replies[1].senders) == 0)
#define MAY_LOSE_POWER true
#define MAY_LOSE_DISK(voter) (has_lost_power && IS_REJOIN_UNSTARTED)
#define MAY_BE_DECLARED_LOST(voter) false
#elif defined(CASE_READ)
/* A read runs step by step, while one voter restarts from an old disk. */
#define MAY_LOSE_DISK(voter) ((voter) == 0)
#define MAY_BE_DECLARED_LOST(voter) false
#else
/* Two voters restart from old disks while the others run. */
#define MAY_LOSE_DISK(voter) ((voter) < 2)
#define MAY_BE_DECLARED_LOST(voter) false
#endif

#ifndef MAX_FAULT_COUNT
#define MAX_FAULT_COUNT 2
#endif
#ifndef MAY_LOSE_POWER
#define MAY_LOSE_POWER false
#endif
#ifndef MAY_REPAIR
#define MAY_REPAIR false
#endif

#define VOTER_COUNT 5
#define ALL_VOTERS 31
#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) >> (index)) & 1)
#define COUNT(set) \
  (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define MAX(left, right) ((left) > (right) -> (left) : (right))

/*
 * A value is (epoch, commit point), encoded so that it compares as a pair. An
 * empty disk has the value 0.
 */
#define VALUE(epoch, time) (2 * (epoch) + (time))
#define TIME_OF(value) ((value) % 2)

/*
 * A rejoin takes maxima, so the oldest disk is the worst one. An empty disk is
 * no worse, because it does not count as a disk.
 */
#ifndef OLD_VALUE
#define OLD_VALUE VALUE(1, 0)
#endif

#ifdef BROKEN_COMPARE_COMMIT_POINTS_ONLY
#define NEWER(left, right) (TIME_OF(left) > TIME_OF(right) -> (left) : (right))
#else
#define NEWER(left, right) MAX(left, right)
#endif

#ifdef BROKEN_QUORUM_OF_TWO
#define QUORUM 2
#else
#define QUORUM 3
#endif

/* A voter syncs before it replies, so these are also its disk's contents. */
byte promise[VOTER_COUNT] = 1;
byte accepted[VOTER_COUNT] = VALUE(1, 0);
/* The crash vector: the voters whose restart this voter knows of. */
byte known_restarts[VOTER_COUNT];
byte voting = ALL_VOTERS;
/* The machines that an operator has declared lost to this voter. */
byte declared[VOTER_COUNT];

/* The replies that a coordinator or a rejoining voter has collected. */
typedef Replies {
  byte senders;
  byte voting_senders;
  byte empty_senders;
  byte known_restarts;
  byte promise;
  byte value
};
Replies commit_replies;
Replies election_replies;
Replies rejoin_replies[VOTER_COUNT];

mtype = {PREPARING, ACCEPTING, ACCEPTED, ENDED};
mtype election_phase = PREPARING;
bool is_first_coordinator_running = true;
byte proposal;

/* What has been told to the outside. */
byte reported_commit_point;
bool is_final_commit_point_fixed;

/* A read on a node that takes epoch 1 to be the current one. */
bool has_read_arrived;
/* The lowest commit point that the read may return. */
byte read_minimum;
byte confirming_voters;
bool has_read_commit_point;
byte read_commit_point;

/* The fault model's state. */
byte faulty;
byte restarted;
byte ever_declared;
/* The faulty voters whose current incarnation is a member of epoch 2. */
byte readmitted;
bool has_lost_power;

hidden byte loop_index, peers, newest_value;

inline clear_replies(replies) {
  replies.senders = 0;
  replies.voting_senders = 0;
  replies.empty_senders = 0;
  replies.known_restarts = 0;
  replies.promise = 0;
  replies.value = 0
}

/* A reply that reveals a restart voids the earlier reply of that voter. */
inline add_reply(replies, voter) {
#ifndef BROKEN_NO_CRASH_VECTORS
  replies.senders =
      replies.senders & ~(known_restarts[voter] & ~replies.known_restarts);
  replies.voting_senders = replies.voting_senders & replies.senders;
  replies.empty_senders = replies.empty_senders & replies.senders;
  replies.known_restarts = replies.known_restarts | known_restarts[voter];
#endif
  replies.senders = replies.senders | BIT(voter)
}

/* An epoch starts from `start_value`: it must keep every earlier decision. */
inline check_recovered_value(start_value) {
  assert(TIME_OF(start_value) >= reported_commit_point);
  assert(!is_final_commit_point_fixed ||
         TIME_OF(start_value) == TIME_OF(proposal))
}

/* Paxos. */

#define MAY_GRANT(replies, voter) \
  (HAS(voting, voter) && !HAS(replies.senders, voter))

#define ACCEPT_COMMIT_POINT(voter)                                      \
  d_step {                                                              \
    is_first_coordinator_running && MAY_GRANT(commit_replies, voter) && \
        promise[voter] <= 1 ->                                          \
    accepted[voter] = MAX(accepted[voter], VALUE(1, 1));                \
    add_reply(commit_replies, voter);                                   \
    report_commit_point()                                               \
  }

inline report_commit_point() {
  if
  :: COUNT(commit_replies.senders) >= QUORUM ->
     reported_commit_point = 1;
     is_first_coordinator_running = false;
     clear_replies(commit_replies);
     assert(!is_final_commit_point_fixed || TIME_OF(proposal) == 1)
  :: else
  fi
}

#define PREPARE_EPOCH(voter)                                             \
  d_step {                                                               \
    election_phase == PREPARING && MAY_GRANT(election_replies, voter) && \
        promise[voter] < 2 ->                                            \
    promise[voter] = 2;                                                  \
    election_replies.value =                                             \
        NEWER(accepted[voter], election_replies.value);                  \
    add_reply(election_replies, voter);                                  \
    propose_epoch()                                                      \
  }

inline propose_epoch() {
  if
  :: COUNT(election_replies.senders) >= QUORUM ->
     check_recovered_value(election_replies.value);
     proposal = VALUE(2, TIME_OF(election_replies.value));
     clear_replies(election_replies);
#ifdef BROKEN_ACT_BEFORE_ACCEPT
     is_final_commit_point_fixed = true;
#endif
     readmitted = (MAY_REPAIR -> faulty : 0);
     election_phase = ACCEPTING
  :: else
  fi
}

#define ACCEPT_EPOCH(voter)                                              \
  d_step {                                                               \
    election_phase == ACCEPTING && MAY_GRANT(election_replies, voter) -> \
    promise[voter] = 2;                                                  \
    accepted[voter] = proposal;                                          \
    add_reply(election_replies, voter);                                  \
    start_epoch()                                                        \
  }

inline start_epoch() {
  if
  :: COUNT(election_replies.senders) >= QUORUM ->
     assert(TIME_OF(proposal) >= reported_commit_point);
     is_final_commit_point_fixed = true;
     clear_replies(election_replies);
     election_phase = ACCEPTED
  :: else
  fi
}

/* A third epoch is prepared by each quorum of the voters that vote now. */
#define VALUE_IN(set, voter) (HAS(set, voter) -> accepted[voter] : 0)

inline check_quorum(quorum) {
  if
  :: ((quorum) & ~voting) == 0 ->
     newest_value = NEWER(VALUE_IN(quorum, 0), VALUE_IN(quorum, 1));
     newest_value = NEWER(VALUE_IN(quorum, 2), newest_value);
     newest_value = NEWER(VALUE_IN(quorum, 3), newest_value);
     newest_value = NEWER(VALUE_IN(quorum, 4), newest_value);
     check_recovered_value(newest_value)
  :: else
  fi
}

#define HAS_DECISION (reported_commit_point == 1 || is_final_commit_point_fixed)

#define PREPARE_THIRD_EPOCH                                            \
  d_step {                                                             \
    HAS_DECISION ->                                                    \
    check_quorum(7); check_quorum(11); check_quorum(13);               \
    check_quorum(14); check_quorum(19); check_quorum(21);              \
    check_quorum(22); check_quorum(25); check_quorum(26);              \
    check_quorum(28)                                                   \
  }

/*
 * Reads. The coordinator's commit point and the voters' promises are requested
 * concurrently, so they are sampled in any order. A read that waits for a wave,
 * or that the coordinator confirms, is the order with the commit point last.
 * Replies need no crash vector, because a voter promises nothing by them.
 */

/* Once epoch 2 has started, it may have reported a commit point after 1. */
#define NEWEST_COMMIT_POINT \
  (is_final_commit_point_fixed -> 2 : reported_commit_point)

#ifdef BROKEN_READ_FROM_TWO_VOTERS
#define READ_QUORUM 2
#else
#define READ_QUORUM 3
#endif

#ifdef BROKEN_READ_FROM_REJOINING_VOTER
#define CONFIRMS_READ(voter) (promise[voter] <= 1)
#elif defined(BROKEN_READ_IGNORES_PROMISE)
#define CONFIRMS_READ(voter) HAS(voting, voter)
#else
#define CONFIRMS_READ(voter) (HAS(voting, voter) && promise[voter] <= 1)
#endif

#define START_READ                       \
  d_step {                               \
    !has_read_arrived ->                 \
    start_read()                         \
  }

/* The replies until now belong to the round of an earlier read. */
inline start_read() {
#ifndef BROKEN_READ_SHARES_EARLIER_BALLOTS
  confirming_voters = 0;
#endif
#ifndef BROKEN_READ_SHARES_EARLIER_COMMIT_POINT
  has_read_commit_point = false;
  read_commit_point = 0;
#endif
  has_read_arrived = true;
  read_minimum = NEWEST_COMMIT_POINT
}

#define READ_BALLOT(voter)                                    \
  d_step {                                                    \
    COUNT(confirming_voters) < READ_QUORUM &&                 \
        CONFIRMS_READ(voter) ->                               \
    confirming_voters = confirming_voters | BIT(voter)        \
  }

#define READ_COMMIT_POINT                      \
  d_step {                                     \
    !has_read_commit_point ->                  \
    has_read_commit_point = true;              \
    read_commit_point = reported_commit_point  \
  }

#define ANSWER_READ                                     \
  d_step {                                              \
    has_read_arrived && has_read_commit_point &&        \
        COUNT(confirming_voters) >= READ_QUORUM ->      \
    assert(read_commit_point >= read_minimum)           \
  }

/* With the other combinations of faults, a whole read is one step. */
#define READ_IN_ONE_STEP                                             \
  d_step {                                                           \
    is_final_commit_point_fixed ->                                   \
    assert(CONFIRMS_READ(0) + CONFIRMS_READ(1) + CONFIRMS_READ(2) +  \
           CONFIRMS_READ(3) + CONFIRMS_READ(4) < READ_QUORUM)        \
  }

/* Rejoin: a restarted voter reads its peers before it votes. */

#ifdef BROKEN_REJOIN_FROM_TWO_VOTING_PEERS
#define HAS_VOTING_QUORUM(replies) (COUNT(replies.voting_senders) >= 2)
#elif defined(BROKEN_COUNT_REJOINING_PEERS_AS_VOTING)
#define HAS_VOTING_QUORUM(replies) (COUNT(replies.senders) >= 3)
#else
#define HAS_VOTING_QUORUM(replies) (COUNT(replies.voting_senders) >= 3)
#endif

#define UNREAD(voter, replies) \
  (ALL_VOTERS & ~(replies.senders | BIT(voter) | declared[voter]))

/* The first is what a grace period amounts to when delays are unbounded. */
#ifdef BROKEN_REJOIN_FROM_THREE_DISKS
#define HAS_READ_ALL(voter, replies) true
#elif defined(BROKEN_REJOIN_WITHOUT_ONE_DISK)
#define HAS_READ_ALL(voter, replies) (COUNT(UNREAD(voter, replies)) <= 1)
#else
#define HAS_READ_ALL(voter, replies) (UNREAD(voter, replies) == 0)
#endif

#ifdef BROKEN_COUNT_EMPTY_DISKS
#define HAS_THREE_DISKS(voter, replies) true
#else
#define HAS_THREE_DISKS(voter, replies)               \
  (COUNT(replies.senders & ~replies.empty_senders) + \
       (accepted[voter] != 0) >= 3)
#endif

#define CAN_FINISH_REJOIN(voter, replies) \
  (HAS_VOTING_QUORUM(replies) ||          \
   (HAS_READ_ALL(voter, replies) && HAS_THREE_DISKS(voter, replies)))

inline read_peer(voter, peer, replies) {
  known_restarts[peer] = known_restarts[peer] | (restarted & BIT(voter));
#ifndef BROKEN_FORGET_PROMISE
  replies.promise = MAX(replies.promise, promise[peer]);
#endif
  replies.value = NEWER(accepted[peer], replies.value);
  add_reply(replies, peer);
  replies.voting_senders = replies.voting_senders | (voting & BIT(peer));
  replies.empty_senders =
      replies.empty_senders | (accepted[peer] == 0 -> BIT(peer) : 0)
}

inline finish_rejoin(voter, replies) {
  if
  :: CAN_FINISH_REJOIN(voter, replies) ->
     promise[voter] = MAX(promise[voter], replies.promise);
     accepted[voter] = NEWER(replies.value, accepted[voter]);
     known_restarts[voter] = known_restarts[voter] | replies.known_restarts;
     voting = voting | BIT(voter);
#ifndef BROKEN_KEEP_DECLARATIONS
     declared[voter] = 0;
#endif
     clear_replies(replies)
  :: else
  fi
}

/* Any other steps may come between the replies. */
#define READ_PEER(voter, peer)                                    \
  d_step {                                                        \
    voter != peer && !HAS(voting, voter) &&                       \
        HAS(restarted, voter) &&                                  \
        !HAS(rejoin_replies[voter].senders, peer) ->              \
    read_peer(voter, peer, rejoin_replies[voter]);                \
    finish_rejoin(voter, rejoin_replies[voter])                   \
  }

/*
 * To bound the search, a voter whose disk survived the power loss reads its
 * peers, except `absent`, in one step. The same rules decide.
 */
#define READ_PEERS(voter, absent)                          \
  d_step {                                                 \
    !HAS(voting, voter) && !HAS(restarted, voter) ->       \
    read_peers(voter, ALL_VOTERS & ~((absent) | BIT(voter))) \
  }

inline read_peers(voter, set) {
  for (loop_index : 0 .. VOTER_COUNT - 1) {
    if
    :: HAS(set, loop_index) ->
       read_peer(voter, loop_index, rejoin_replies[voter])
    :: else
    fi
  }
  finish_rejoin(voter, rejoin_replies[voter]);
  clear_replies(rejoin_replies[voter])
}

/* Faults, and the operator. */

#define FITS_FAULT_MODEL(voter) (COUNT(faulty | BIT(voter)) <= MAX_FAULT_COUNT)

#define LOSE_DISK(voter)                              \
  d_step {                                            \
    !HAS(restarted, voter) && MAY_LOSE_DISK(voter) && \
        FITS_FAULT_MODEL(voter) ->                    \
    lose_disk(voter)                                  \
  }

inline lose_disk(voter) {
  faulty = faulty | BIT(voter);
  readmitted = readmitted & ~BIT(voter);
  restarted = restarted | BIT(voter);
  promise[voter] = (has_lost_power -> 2 : 1);
  accepted[voter] = OLD_VALUE;
  known_restarts[voter] = BIT(voter);
#ifndef BROKEN_KEEP_DECLARATIONS
  declared[voter] = 0;
#endif
#ifdef BROKEN_TRUST_OWN_DISK
  voting = voting | BIT(voter)
#else
  voting = voting & ~BIT(voter)
#endif
}

/*
 * Every coordinator dies with its replies, so promises no longer matter. The
 * third epoch checks what the machines recover, in any order of return.
 */
#define LOSE_POWER                                        \
  d_step {                                                \
    MAY_LOSE_POWER && !has_lost_power && HAS_DECISION ->  \
    has_lost_power = true;                                \
    voting = 0;                                           \
    is_first_coordinator_running = false;                 \
    election_phase = ENDED;                               \
    promise[0] = 2; promise[1] = 2; promise[2] = 2;       \
    promise[3] = 2; promise[4] = 2;                       \
    clear_replies(commit_replies);                        \
    clear_replies(election_replies)                       \
  }

/* The declaration reaches the voters that are rejoining. */
#define DECLARE_LOST(voter)                                       \
  d_step {                                                        \
    MAY_BE_DECLARED_LOST(voter) && !HAS(ever_declared, voter) &&  \
        FITS_FAULT_MODEL(voter) ->                                \
    declare_lost(voter)                                           \
  }

inline declare_lost(voter) {
  faulty = faulty | BIT(voter);
  readmitted = readmitted & ~BIT(voter);
  ever_declared = ever_declared | BIT(voter);
#ifdef BROKEN_KEEP_DECLARATIONS
  peers = ALL_VOTERS;
#else
  peers = ~voting;
#endif
  for (loop_index : 0 .. VOTER_COUNT - 1) {
    declared[loop_index] =
        declared[loop_index] | (HAS(peers, loop_index) -> BIT(voter) : 0)
  }
  skip
}

/*
 * The status shows a machine as repaired once it votes and is a member of an
 * epoch that was written to the register after its fault.
 */
#ifdef BROKEN_REPAIR_WITHOUT_NEW_EPOCH
#define IS_READMITTED(voter) HAS(faulty, voter)
#else
#define IS_READMITTED(voter) \
  (election_phase == ACCEPTED && HAS(readmitted, voter))
#endif

#define REPAIR(voter)                                             \
  d_step {                                                        \
    MAY_REPAIR && HAS(voting, voter) && IS_READMITTED(voter) ->   \
    faulty = faulty & ~BIT(voter);                                \
    readmitted = readmitted & ~BIT(voter)                         \
  }

#define FOR_EACH_VOTER(ACTION) \
  :: ACTION(0) :: ACTION(1) :: ACTION(2) :: ACTION(3) :: ACTION(4)

#define FAULTY_VOTER_ACTIONS(voter)                                          \
  :: LOSE_DISK(voter) :: DECLARE_LOST(voter) :: REPAIR(voter)                \
  :: READ_PEER(voter, 0) :: READ_PEER(voter, 1) :: READ_PEER(voter, 2)       \
  :: READ_PEER(voter, 3) :: READ_PEER(voter, 4)

#define READ_ALL_PEERS(voter) READ_PEERS(voter, 0)
#define READ_PEERS_EXCEPT_FIRST(voter) READ_PEERS(voter, 1)
#define READ_PEERS_EXCEPT_SECOND(voter) READ_PEERS(voter, 2)
#define READ_PEERS_EXCEPT_BOTH(voter) READ_PEERS(voter, 3)
#define READ_PEERS_EXCEPT_LAST(voter) READ_PEERS(voter, 16)

active proctype control_register() {
  do
  FAULTY_VOTER_ACTIONS(0)
  FAULTY_VOTER_ACTIONS(1)
  FAULTY_VOTER_ACTIONS(2)
  :: LOSE_POWER
  FOR_EACH_VOTER(READ_ALL_PEERS)
  FOR_EACH_VOTER(READ_PEERS_EXCEPT_FIRST)
  FOR_EACH_VOTER(READ_PEERS_EXCEPT_SECOND)
  FOR_EACH_VOTER(READ_PEERS_EXCEPT_BOTH)
  FOR_EACH_VOTER(READ_PEERS_EXCEPT_LAST)
  FOR_EACH_VOTER(ACCEPT_COMMIT_POINT)
  FOR_EACH_VOTER(PREPARE_EPOCH)
  FOR_EACH_VOTER(ACCEPT_EPOCH)
  :: PREPARE_THIRD_EPOCH
#ifdef CASE_READ
  :: START_READ :: READ_COMMIT_POINT :: ANSWER_READ
  FOR_EACH_VOTER(READ_BALLOT)
#else
  :: READ_IN_ONE_STEP
#endif
  od
}
