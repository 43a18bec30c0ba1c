/*
 * NOT BUILT YET: takeovers at the last grant while the other groups keep running,
 * rules 4, 7-9 and 14 of journal/tail-tolerance-rules.md.
 *
 * A reading of group 0 sends an event any distance around the ring of groups, at
 * one instant. A takeover loses the engine, the retained messages and any record that
 * is not durable. A deposed primary runs until its successor is activated, and
 * then only has messages in flight. The log and the register are atomic; term.pml
 * and firm_grant.pml check them. A run may not end before LAST_TIME is committed.
 *
 * Each BROKEN_ macro removes one rule, and Spin must then find a violation.
 */

/* The case in which a removed rule matters. */
#ifdef BROKEN_VOID_DEPOSED_PRIMARY
#define CASE_COORDINATOR_CHANGE
#elif defined(BROKEN_ACKNOWLEDGE_UNLOGGED_PEER) || defined(BROKEN_SEND_TO_UNLOGGED_PEER)
#define CASE_THREE_GROUPS
#elif defined(BROKEN_KEEP_ENGINE_AFTER_MISSED_TERM)
#define CASE_CHEAP_EPOCH
#endif

#ifdef CASE_THREE_GROUPS
#define GROUP_COUNT 3
#define LINK_COUNT 6
#else
#define GROUP_COUNT 2
#define LINK_COUNT 2
#endif

#ifndef LAST_TIME
#if defined(CASE_THREE_GROUPS) || defined(CASE_COORDINATOR_CHANGE) || defined(CASE_CHEAP_EPOCH)
#define LAST_TIME 1
#else
#define LAST_TIME 2
#endif
#endif
/* The terms that input at or before a start time causes do not count. */
#ifndef MAX_FAILURE_COUNT
#ifdef CASE_THREE_GROUPS
#define MAX_FAILURE_COUNT 1
#else
#define MAX_FAILURE_COUNT 2
#endif
#endif

#define LINK_CAPACITY 14
#define NEVER (LAST_TIME + 2)
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* The elements of a history. */
#define READING 1
#define RECEIVED_EVENT 2

/* The states of a revocation. */
#define NONE 0
#define SENT 1
#define ANSWERED 2

typedef Group {
  byte term;
  bit engine_epoch;
  byte start_time;
  byte history;
  byte durable_history;
  bool has_sent_event;
  bool has_retained_event;
  bool is_event_unacknowledged;
  byte granted_time;
  byte revocation;
  /* A message has changed granted history, and the revocation is pending. */
  bool withholds_acknowledgements;
  /* The new coordinator's voiding is in flight, and names this primary as current. */
  bool awaits_voiding;
  /* The coordinator's table. */
  byte issued_term;
  byte issued_start_time;
  byte held_time
};
Group groups[GROUP_COUNT];

/* One group's end of its connection to a peer. */
typedef Link {
  /* The only field that survives a takeover. */
  bool is_peer_logged;
  byte peer_term;
  byte unacknowledged_count;
  bool is_reset_unacknowledged;
  /* Messages that are received and not yet acknowledged. */
  byte received_count
};
/* Link n leads from group n to the next one, and carries its event. */
Link links[LINK_COUNT];

#define OWNER(link) ((link) % GROUP_COUNT)
#define PEER(link) (((link) + (link) / GROUP_COUNT + 1) % GROUP_COUNT)
#define REVERSE(link) (PEER(link) + GROUP_COUNT * (GROUP_COUNT - 2 - (link) / GROUP_COUNT))
#define CARRIES_EVENT(link) ((link) < GROUP_COUNT)
#define BACKWARD_LINK(group) ((group) + LINK_COUNT - GROUP_COUNT)

mtype = {EVENT, ANTI_MESSAGE, RESET, ACKNOWLEDGEMENT};
/* Indexed by the sender's link: the kind, the sender's term, and a time or a count. */
chan messages[LINK_COUNT] = [LINK_CAPACITY] of {mtype, byte, byte};

byte instant;
/* The groups below it pass the event on. */
byte sender_count;
/* A cheap epoch starts a term of every group, at the commit point and without resets. */
bit epoch;
byte failure_count;
bool has_changed_coordinator;
byte commit_time;
bool is_reading_committed;
hidden byte kind, sender_term, value, loop_index;

#define SELF groups[group]
#define IS_CURRENT (SELF.term == SELF.issued_term)
#define HAS_CAUSE \
  (group < sender_count && (SELF.history & (group == 0 -> READING : RECEIVED_EVENT)) != 0)

/* Links. */

/* A message to an engine that has ended, or is of another epoch, is lost. */
inline send_message(link, message_kind, message_value) {
  links[link].unacknowledged_count =
      links[link].unacknowledged_count + (message_kind != ACKNOWLEDGEMENT);
  if
  :: links[link].peer_term == groups[PEER(link)].term &&
         SELF.engine_epoch == groups[PEER(link)].engine_epoch ->
     messages[link]!message_kind, SELF.term, message_value
  :: else
  fi
}

inline send_output() {
  send_message(group, (SELF.has_sent_event -> EVENT : ANTI_MESSAGE), instant);
  SELF.has_retained_event = true;
  SELF.is_event_unacknowledged = true
}

inline open_link(link) {
  links[link].peer_term = groups[PEER(link)].term;
  links[link].unacknowledged_count = 0;
  links[link].received_count = 0;
  if
  :: links[link].is_reset_unacknowledged -> send_message(link, RESET, SELF.start_time + 1)
  :: else
  fi
}

/* The group learns of its peer's new engine, from the term table or a message. */
inline switch_to_new_engine(link) {
  for (sender_term : 0 .. groups[PEER(link)].term - 1) {
    do
    :: messages[REVERSE(link)]?[_, eval(sender_term), _] -> messages[REVERSE(link)]?_, _, _
    :: else -> break
    od
  }
  open_link(link);
  if
  :: CARRIES_EVENT(link) && SELF.is_event_unacknowledged ->
#ifdef BROKEN_RESEND_ONLY_AFTER_START
     if
     :: instant <= groups[PEER(link)].start_time -> SELF.is_event_unacknowledged = false
     :: else -> send_output()
     fi
#else
     send_output()
#endif
  :: else
  fi
}

#define HAS_RECEIVED_EVENT ((SELF.history & RECEIVED_EVENT) != 0)

inline set_received_event(is_present) {
  if
  :: HAS_RECEIVED_EVENT != is_present && SELF.granted_time >= instant ->
     SELF.revocation = MAX(SELF.revocation, SENT);
#ifndef BROKEN_ACKNOWLEDGE_BEFORE_REVOCATION
     SELF.withholds_acknowledgements = true
#endif
  :: else
  fi;
  SELF.history = SELF.history & READING | is_present * RECEIVED_EVENT
}

/* `value` is the peer's start time plus 1. */
inline handle_reset(link) {
#ifndef BROKEN_KEEP_EVENTS_OF_OLD_TERM
  if
  :: CARRIES_EVENT(REVERSE(link)) && instant >= value -> set_received_event(false)
  :: else
  fi;
#endif
#ifndef BROKEN_RESEND_ONLY_UNACKNOWLEDGED
  if
  :: CARRIES_EVENT(link) && SELF.has_retained_event && instant >= value &&
         !SELF.is_event_unacknowledged ->
     send_output()
  :: else
  fi
#endif
}

inline handle_message(link) {
  messages[REVERSE(link)]?_, _, _;
  if
  :: kind == ACKNOWLEDGEMENT ->
     links[link].is_reset_unacknowledged = false;
     links[link].unacknowledged_count = links[link].unacknowledged_count - value;
     SELF.is_event_unacknowledged = SELF.is_event_unacknowledged &&
                                    !(CARRIES_EVENT(link) && links[link].unacknowledged_count == 0)
  :: else ->
     links[link].received_count++;
     if
     :: value > SELF.start_time && kind == RESET -> handle_reset(link)
     :: value > SELF.start_time && kind == EVENT -> set_received_event(true)
     :: value > SELF.start_time && kind == ANTI_MESSAGE -> set_received_event(false)
     :: else
     fi
  fi
}

/* Terms. */

inline issue_term(max_start_time) {
  SELF.issued_term = SELF.term + 1;
  SELF.held_time = MAX(commit_time, MIN(SELF.held_time, max_start_time));
  SELF.issued_start_time = SELF.held_time
}

inline lower_grant(time) {
  SELF.granted_time = MAX(time, commit_time);
  SELF.revocation = NONE;
  SELF.withholds_acknowledgements = false
}

inline activate_term() {
  SELF.term = SELF.issued_term;
  SELF.start_time = SELF.issued_start_time;
  SELF.awaits_voiding = false;
  lower_grant(SELF.start_time);
  SELF.history = (instant <= SELF.start_time -> SELF.durable_history
                                              : SELF.durable_history & READING);
  SELF.durable_history = SELF.history;
  SELF.has_sent_event = instant <= SELF.start_time && HAS_CAUSE;
  SELF.has_retained_event = false;
  loop_index = group;
  do
  :: loop_index < LINK_COUNT && len(messages[REVERSE(loop_index)]) > 0 -> messages[REVERSE(loop_index)]?_, _, _
  :: loop_index < LINK_COUNT && len(messages[REVERSE(loop_index)]) == 0 ->
     links[loop_index].is_reset_unacknowledged =
         links[loop_index].is_peer_logged && SELF.engine_epoch == epoch;
     open_link(loop_index);
     loop_index = loop_index + GROUP_COUNT
  :: loop_index >= LINK_COUNT -> break
  od;
  SELF.engine_epoch = epoch;
  SELF.is_event_unacknowledged = false
}

/* Other input at or before the start time is acknowledged and dropped. */
#if defined(BROKEN_NO_EARLIER_START)
#define NEEDS_EARLIER_START false
#elif defined(BROKEN_RESTART_FOR_COMMITTED_INPUT)
#define NEEDS_EARLIER_START (value <= SELF.start_time)
#else
#define NEEDS_EARLIER_START (value <= SELF.start_time && value > commit_time)
#endif

inline receive_message(link) {
  messages[REVERSE(link)]?<kind, sender_term, value>;
  if
  :: sender_term > links[link].peer_term -> switch_to_new_engine(link)
  :: sender_term == links[link].peer_term && kind != ACKNOWLEDGEMENT && NEEDS_EARLIER_START ->
     if
     :: IS_CURRENT -> issue_term(value - 1); assert(SELF.issued_start_time < value)
     :: else
     fi
  :: else -> handle_message(link)
  fi
}

inline acknowledge_messages(link) {
  if
  :: links[link].received_count > 0 && !SELF.withholds_acknowledgements ->
#ifndef BROKEN_ACKNOWLEDGE_UNLOGGED_PEER
     links[link].is_peer_logged = true;
#endif
     send_message(link, ACKNOWLEDGEMENT, links[link].received_count);
     links[link].received_count = 0
  :: else
  fi
}

/* Ends each step that may cause output. The delay of a message stands for that of its sender. */
inline flush_output() {
  acknowledge_messages(group);
  acknowledge_messages(BACKWARD_LINK(group));
  if
  :: SELF.has_sent_event != HAS_CAUSE ->
#ifndef BROKEN_SEND_TO_UNLOGGED_PEER
     links[group].is_peer_logged = true;
#endif
     SELF.has_sent_event = HAS_CAUSE;
     send_output()
  :: else
  fi
}

proctype run_link(byte own_link; byte group) {
  do
  :: d_step { len(messages[REVERSE(own_link)]) > 0 -> receive_message(own_link); flush_output() }
#ifndef BROKEN_RESEND_ONLY_AFTER_RESET
  :: d_step {
       links[own_link].peer_term < groups[PEER(own_link)].term -> switch_to_new_engine(own_link)
     }
#endif
  od
}

/* Grants. */

#ifdef BROKEN_GRANT_BEFORE_RESET
#define AWAITS_RESET false
#else
#define AWAITS_RESET \
  (links[group].is_reset_unacknowledged || links[BACKWARD_LINK(group)].is_reset_unacknowledged)
#endif

#ifdef BROKEN_ANSWER_REVOCATION_OF_OLD_TERM
#define IS_REVOCATION_ACCEPTED true
#else
/* The deposed coordinator still answers by its own table. */
#define IS_REVOCATION_ACCEPTED (IS_CURRENT || SELF.awaits_voiding)
#endif

#ifdef BROKEN_VOID_DEPOSED_PRIMARY
#define ACCEPTS_VOIDING(group) true
#else
#define ACCEPTS_VOIDING(group) (groups[group].term == groups[group].issued_term)
#endif

#define IS_UNFINISHED (SELF.history != SELF.durable_history || SELF.is_event_unacknowledged)
#define MAY_GET_READING (group == 0 && (SELF.history & READING) == 0 && instant > commit_time)
#define IS_RECEIVER ((group + GROUP_COUNT - 1) % GROUP_COUNT < sender_count)
#define FINAL_HISTORY \
  (is_reading_committed -> (group == 0) * READING | IS_RECEIVER * RECEIVED_EVENT : 0)
#define IS_FINAL (SELF.history == FINAL_HISTORY && SELF.durable_history == FINAL_HISTORY)

proctype run_group(byte group) {
  do
  :: d_step {
       MAY_GET_READING && instant > SELF.granted_time ->
       SELF.history = SELF.history | READING;
       flush_output()
     }
  :: d_step {
       MAY_GET_READING && SELF.start_time < instant && instant <= SELF.granted_time &&
           SELF.revocation == NONE ->
       SELF.revocation = SENT
     }
  :: d_step {
       MAY_GET_READING && instant <= SELF.start_time && IS_CURRENT -> issue_term(instant - 1)
     }
  :: d_step { SELF.history != SELF.durable_history -> SELF.durable_history = SELF.history }
  /* A grant that never arrives only restricts its primary, so each arrives at once. */
  :: d_step {
       SELF.held_time < (IS_UNFINISHED -> instant - 1 : LAST_TIME) && !AWAITS_RESET &&
           SELF.revocation == NONE && IS_CURRENT && !SELF.awaits_voiding ->
       SELF.held_time++;
       SELF.granted_time = MAX(SELF.granted_time, SELF.held_time)
     }
  :: d_step {
       SELF.revocation == SENT && IS_REVOCATION_ACCEPTED ->
       SELF.revocation = ANSWERED;
       SELF.held_time = MAX(commit_time, MIN(SELF.held_time, instant - 1))
     }
  :: d_step { SELF.revocation == ANSWERED -> lower_grant(instant - 1); flush_output() }
  :: d_step {
       SELF.awaits_voiding ->
       SELF.awaits_voiding = false;
       lower_grant(SELF.start_time);
       flush_output()
     }
  :: d_step { failure_count < MAX_FAILURE_COUNT && IS_CURRENT -> failure_count++; issue_term(NEVER) }
  /* A new coordinator may reissue an unactivated term at the commit point. */
  :: d_step { !IS_CURRENT && SELF.held_time < SELF.issued_start_time -> issue_term(NEVER) }
  :: d_step { !IS_CURRENT -> activate_term(); flush_output() }
#ifdef BROKEN_KEEP_ENGINE_AFTER_MISSED_TERM
  /* The primary misses its term of the cheap epoch, and the next changes only members. */
  :: d_step { SELF.engine_epoch < epoch -> SELF.engine_epoch = epoch; SELF.issued_term = SELF.term }
#endif
  :: d_step { commit_time >= instant && !IS_FINAL -> assert(IS_FINAL) }
  od
}

#define HELD_TIME MIN(MIN(groups[0].held_time, groups[1].held_time), groups[GROUP_COUNT - 1].held_time)

init {
  byte group, link_index;
  atomic {
    select (instant : 1 .. LAST_TIME);
    select (sender_count : 1 .. GROUP_COUNT);
    for (group : 0 .. GROUP_COUNT - 1) { run run_group(group) }
    for (link_index : 0 .. LINK_COUNT - 1) { run run_link(link_index, OWNER(link_index)) }
  }
  do
  :: d_step {
       HELD_TIME > commit_time ->
       commit_time++;
       is_reading_committed =
           (commit_time == instant -> groups[0].durable_history & READING : is_reading_committed)
     }
#ifdef CASE_CHEAP_EPOCH
  :: d_step {
       epoch == 0 ->
       for (group : 0 .. GROUP_COUNT - 1) { issue_term(commit_time) }
       epoch = 1
     }
#endif
#ifdef CASE_COORDINATOR_CHANGE
  :: d_step {
       !has_changed_coordinator ->
       for (loop_index : 0 .. GROUP_COUNT - 1) {
         groups[loop_index].held_time = commit_time;
         groups[loop_index].awaits_voiding = ACCEPTS_VOIDING(loop_index)
       }
       has_changed_coordinator = true
     }
#endif
  :: timeout -> assert(commit_time == LAST_TIME); break
  od
}
