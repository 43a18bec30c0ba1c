/*
 * The control register: five voters, restarts from old or empty disks, and cold
 * start. It follows src/cluster/{voter,proposer}.cc.
 *
 * Epoch 1 is established with commit point 0 and tries to commit 1. Epoch 2 is
 * prepared and accepted, which fixes the final commit point of epoch 1. A third
 * epoch may start at any time from the disks that survive a power cut.
 *
 * A request and its reply are one step. The reply may be counted at any later
 * time, which models delay in either direction. A voter that restarts with a
 * current disk is modeled as one that keeps voting: its recovery only delays
 * it. Under the fault model, each way in which Voter::can_finish_rejoin
 * succeeds includes replies from three such voters.
 *
 * Each BROKEN_ macro removes one rule. Spin must then find a violation.
 */

#define VOTER_COUNT 5
#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) >> (index)) & 1)
#define COUNT(set) \
  (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define MAX(left, right) ((left) > (right) -> (left) : (right))

/* A value is (epoch, commit point), encoded so that it compares as a pair. */
#define VALUE(epoch, time) (2 * (epoch) + (time))
#define TIME_OF(value) ((value) % 2)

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

#ifdef BROKEN_RECOVER_FROM_TWO_PEERS
#define RECOVERY_QUORUM 2
#else
#define RECOVERY_QUORUM 3
#endif

/* Without the grace period, the three disks read may include both lost ones. */
#ifdef BROKEN_COLD_START_WITHOUT_GRACE_PERIOD
#define MINIMUM_INTACT_DISK_COUNT 1
#else
#define MINIMUM_INTACT_DISK_COUNT 3
#endif

/* Voters are symmetric, so only these restart while the others run. */
#define RESTARTING_VOTER_COUNT 2

/* A voter syncs before it replies, so these are also its disk's contents. */
byte promise[VOTER_COUNT] = 1;
byte accepted[VOTER_COUNT] = VALUE(1, 0);
/* The crash vector: the voters whose restart this voter knows of. */
byte known_restarts[VOTER_COUNT];
byte voting = 31;
byte restarted;

/* The replies that a coordinator or a recovering voter has collected. */
typedef Replies {
  byte senders;
  byte known_restarts;
  byte promise;
  byte value
};
Replies commit_replies;
Replies election_replies;
Replies recovery_replies[RESTARTING_VOTER_COUNT];

mtype = {PREPARING, ACCEPTING, ACCEPTED};
mtype election_phase = PREPARING;
byte proposal;

/* What has been told to the outside. */
byte reported_commit_point;
bool is_final_commit_point_fixed;

inline clear_replies(replies) {
  replies.senders = 0;
  replies.known_restarts = 0;
  replies.promise = 0;
  replies.value = 0
}

/* A reply that reveals a restart voids the earlier reply of that voter. */
inline add_reply(replies, voter) {
#ifndef BROKEN_NO_CRASH_VECTORS
  replies.senders =
      replies.senders & ~(known_restarts[voter] & ~replies.known_restarts);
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

#define MAY_REPLY(replies, voter) \
  (HAS(voting, voter) && !HAS(replies.senders, voter))

#define ACCEPT_COMMIT_POINT(voter)                                      \
  d_step {                                                              \
    reported_commit_point == 0 && MAY_REPLY(commit_replies, voter) &&   \
        promise[voter] <= 1 ->                                          \
    accepted[voter] = VALUE(1, 1);                                      \
    add_reply(commit_replies, voter);                                   \
    report_commit_point()                                               \
  }

inline report_commit_point() {
  if
  :: COUNT(commit_replies.senders) >= QUORUM ->
     reported_commit_point = 1;
     clear_replies(commit_replies);
     assert(!is_final_commit_point_fixed || TIME_OF(proposal) == 1)
  :: else
  fi
}

#define PREPARE_EPOCH(voter)                                             \
  d_step {                                                               \
    election_phase == PREPARING && MAY_REPLY(election_replies, voter) -> \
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
     election_phase = ACCEPTING
  :: else
  fi
}

#define ACCEPT_EPOCH(voter)                                              \
  d_step {                                                               \
    election_phase == ACCEPTING && MAY_REPLY(election_replies, voter) -> \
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

/* An empty disk is the worst case of an old one: recovery takes maxima. */
#define RESTART_VOTER(voter)                                              \
  d_step {                                                                \
    !HAS(restarted, voter) && COUNT(voting) > 3 ->                        \
    restart_voter(voter)                                                  \
  }

inline restart_voter(voter) {
  restarted = restarted | BIT(voter);
  promise[voter] = 0;
  accepted[voter] = 0;
  known_restarts[voter] = BIT(voter);
#ifndef BROKEN_TRUST_OWN_DISK
  voting = voting & ~BIT(voter)
#endif
}

#define RECOVER_FROM(voter, peer)                                    \
  d_step {                                                           \
    !HAS(voting, voter) && MAY_REPLY(recovery_replies[voter], peer) -> \
    recover_from(voter, peer, recovery_replies[voter])               \
  }

inline recover_from(voter, peer, replies) {
  known_restarts[peer] = known_restarts[peer] | BIT(voter);
#ifndef BROKEN_FORGET_PROMISE
  replies.promise = MAX(replies.promise, promise[peer]);
#endif
  replies.value = NEWER(accepted[peer], replies.value);
  add_reply(replies, peer);
  if
  :: COUNT(replies.senders) >= RECOVERY_QUORUM ->
     promise[voter] = replies.promise;
     accepted[voter] = replies.value;
     known_restarts[voter] = known_restarts[voter] | replies.known_restarts;
     voting = voting | BIT(voter);
     clear_replies(replies)
  :: else
  fi
}

#define RECOVER_VOTER_0(peer) RECOVER_FROM(0, peer)
#define RECOVER_VOTER_1(peer) RECOVER_FROM(1, peer)

/*
 * Checks a cold start from every set of intact disks that the fault model
 * allows. The disk of a voter that has not recovered is not intact.
 */
inline check_cold_start() {
  for (disks : 1 .. 31) {
    if
    :: (disks & ~voting) == 0 && COUNT(disks) == MINIMUM_INTACT_DISK_COUNT ->
       newest_value = 0;
       for (index : 0 .. VOTER_COUNT - 1) {
         newest_value = (HAS(disks, index)
                         -> NEWER(accepted[index], newest_value)
                         : newest_value)
       }
       check_recovered_value(newest_value)
    :: else
    fi
  }
  disks = 0;
  index = 0;
  newest_value = 0
}

#define FOR_EACH_VOTER(ACTION) \
  :: ACTION(0) :: ACTION(1) :: ACTION(2) :: ACTION(3) :: ACTION(4)

active proctype control_register() {
  byte disks, index, newest_value;
  do
  FOR_EACH_VOTER(ACCEPT_COMMIT_POINT)
  FOR_EACH_VOTER(PREPARE_EPOCH)
  FOR_EACH_VOTER(ACCEPT_EPOCH)
  :: RESTART_VOTER(0)
  :: RESTART_VOTER(1)
  FOR_EACH_VOTER(RECOVER_VOTER_0)
  FOR_EACH_VOTER(RECOVER_VOTER_1)
  :: d_step { check_cold_start() }
  od
}
