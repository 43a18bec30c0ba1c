/*
 * Epochs that restart only some primaries, while the others continue their terms.
 * Follows placement/terms.cc, twin/event_links.cc and kernel/time_warp_restart.cc.
 *
 * A reading of group 0 sends an event any distance around the ring of groups, at
 * one instant. A restart loses the engine, and a reading that is not durable. Each
 * group learns of an epoch at any later time, and may skip epochs. A deposed primary
 * runs until its successor starts, and then only has messages in flight. The log and
 * the register are atomic; term.pml checks them. A run may not end before its commit.
 * A replacement may fail before its epoch is activated, and the next epoch evicts it.
 *
 * Each BROKEN_ macro removes one rule, and Spin must then find a violation.
 */

#ifdef CASE_THREE_GROUPS
#define GROUP_COUNT 3
#else
#define GROUP_COUNT 2
#endif
#ifndef LAST_EPOCH
#define LAST_EPOCH (4 - GROUP_COUNT)
#endif
#define LINK_CAPACITY 8
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* The elements of a history. */
#define READING 1
#define RECEIVED_EVENT 2

typedef Group {
  byte epoch;
  byte term;
  /* Of the links to the next group and from the previous one. */
  byte outgoing_term;
  byte incoming_term;
  byte history;
  byte durable_history;
  bool has_sent_event;
  byte unacknowledged_count;
  /* Messages that are received and not yet acknowledged. */
  byte received_count;
  bool has_granted;
  /* The coordinator's state. */
  byte issued_term;
  /* The term of the former primary's node in the configuration. */
  byte listed_term;
  bool has_failed_replacement;
  byte term_before_replacement;
  bool is_grant_held
};
Group groups[GROUP_COUNT];

/* Indexed by the sender of the event: the link term, and whether it is no anti-message. */
chan events[GROUP_COUNT] = [LINK_CAPACITY] of {byte, bool};
/* Likewise: the link term and a count. */
chan acknowledgements[GROUP_COUNT] = [LINK_CAPACITY] of {byte, byte};

byte epoch;
/* The groups below it pass the event on. */
byte sender_count;
bool is_committed;
hidden byte link_term, value, loop_index;

#define SELF groups[group]
#define NEXT ((group + 1) % GROUP_COUNT)
#define PREVIOUS ((group + GROUP_COUNT - 1) % GROUP_COUNT)
#define HAS_CAUSE \
  (group < sender_count && (SELF.history & (group == 0 -> READING : RECEIVED_EVENT)) != 0)

/* Ends each step that may cause output. The delay of a message stands for that of its sender. */
inline flush_output() {
  if
  :: SELF.has_sent_event != HAS_CAUSE ->
     SELF.has_sent_event = HAS_CAUSE;
     SELF.unacknowledged_count++;
     events[group]!SELF.outgoing_term, SELF.has_sent_event
  :: else
  fi;
  if
  :: SELF.received_count > 0 && !SELF.has_granted ->
     acknowledgements[PREVIOUS]!SELF.incoming_term, SELF.received_count;
     SELF.received_count = 0
  :: else
  fi
}

#ifdef BROKEN_RESET_ONLY_FOR_LAST_EPOCH
#define HAS_RESTARTED(peer, known_term) (groups[peer].listed_term == epoch)
#else
#define HAS_RESTARTED(peer, known_term) (groups[peer].listed_term > known_term)
#endif

inline start_epoch() {
  if
  :: SELF.term < SELF.issued_term ->
     SELF.term = SELF.issued_term;
     SELF.history = SELF.durable_history & READING;
     SELF.durable_history = SELF.history;
     SELF.has_sent_event = false;
     SELF.unacknowledged_count = 0;
     SELF.received_count = 0
  :: else ->
     if
     :: HAS_RESTARTED(PREVIOUS, SELF.incoming_term) ->
#ifndef BROKEN_KEEP_EVENTS_OF_OLD_TERM
        SELF.history = SELF.history & READING;
#endif
        SELF.received_count = 0
     :: else
     fi;
     if
     :: HAS_RESTARTED(NEXT, SELF.outgoing_term) ->
#ifdef BROKEN_RESEND_ONLY_UNACKNOWLEDGED
        SELF.has_sent_event = SELF.has_sent_event && SELF.unacknowledged_count == 0;
#else
        SELF.has_sent_event = false;
#endif
        SELF.unacknowledged_count = 0
     :: else
     fi
  fi;
  SELF.epoch = epoch;
  SELF.has_granted = SELF.is_grant_held;
  SELF.outgoing_term = MAX(SELF.term, groups[NEXT].issued_term);
  SELF.incoming_term = MAX(SELF.term, groups[PREVIOUS].issued_term)
}

#ifdef BROKEN_ACCEPT_BATCH_OF_OLD_TERM
#define IS_CURRENT_BATCH true
#else
#define IS_CURRENT_BATCH (link_term == SELF.incoming_term)
#endif

/* A batch of a later term waits for its epoch. The successor of a deposed primary
 * has another connection, so each term is in order only by itself. */
proctype receive_events(byte group; byte batch_term) {
  do
  :: d_step {
       !is_committed && batch_term <= SELF.incoming_term &&
           events[PREVIOUS]??[eval(batch_term), _] ->
       events[PREVIOUS]??eval(batch_term), value;
       link_term = batch_term;
       if
       :: IS_CURRENT_BATCH ->
          SELF.history = SELF.history & READING | value * RECEIVED_EVENT;
          SELF.received_count = SELF.received_count + (link_term == SELF.incoming_term)
       :: else
       fi;
       flush_output()
     }
  od
}

#define MAY_GET_READING (group == 0 && (SELF.history & READING) == 0)
#define IS_FINISHED \
  (SELF.history == SELF.durable_history && SELF.unacknowledged_count == 0 && SELF.received_count == 0)

proctype run_group(byte group) {
  do
  :: d_step {
       !is_committed && MAY_GET_READING && !SELF.has_granted ->
       SELF.history = SELF.history | READING;
       flush_output()
     }
  :: d_step { !is_committed && SELF.history != SELF.durable_history -> SELF.durable_history = SELF.history }
  :: d_step {
       !is_committed && len(acknowledgements[group]) > 0 ->
       acknowledgements[group]?link_term, value;
       SELF.unacknowledged_count =
           SELF.unacknowledged_count - (link_term == SELF.outgoing_term -> value : 0)
     }
  /* A grant that never arrives only restricts its primary, so each arrives at once. */
  :: d_step {
       !is_committed && IS_FINISHED && !SELF.has_granted ->
       SELF.has_granted = true;
       SELF.is_grant_held = SELF.epoch == epoch
     }
  /* A revocation. The coordinator refuses that of an earlier epoch. */
  :: d_step {
       !is_committed && SELF.has_granted && SELF.epoch == epoch &&
           (MAY_GET_READING || SELF.received_count > 0) ->
       SELF.has_granted = false;
       SELF.is_grant_held = false;
       flush_output()
     }
  :: d_step {
       !is_committed && SELF.epoch < epoch && !SELF.has_failed_replacement ->
       start_epoch();
       flush_output()
     }
  od
}

#define HAS_READING (groups[0].durable_history & READING)
#define IS_RECEIVER(group) ((group + GROUP_COUNT - 1) % GROUP_COUNT < sender_count)
#define FINAL_HISTORY(group) \
  (HAS_READING -> (group == 0) * READING | IS_RECEIVER(group) * RECEIVED_EVENT : 0)

/* Restarts the groups whose bits are set in `restarted_groups`. */
proctype end_epochs(byte restarted_groups) {
  do
  :: d_step {
       !is_committed && epoch < LAST_EPOCH ->
       epoch++;
       for (loop_index : 0 .. GROUP_COUNT - 1) {
         value = (restarted_groups >> loop_index & 1) | groups[loop_index].has_failed_replacement;
         groups[loop_index].issued_term = (value -> epoch : groups[loop_index].issued_term);
         groups[loop_index].listed_term = groups[loop_index].issued_term;
#ifdef BROKEN_RESTORE_TERM_OF_EVICTED_NODE
         if
         :: groups[loop_index].has_failed_replacement ->
            groups[loop_index].listed_term = groups[loop_index].term_before_replacement
         :: else
         fi;
#endif
         groups[loop_index].has_failed_replacement = false;
         groups[loop_index].term_before_replacement = 0;
#ifdef BROKEN_KEEP_GRANTS_OF_CONTINUED_TERMS
         groups[loop_index].is_grant_held = groups[loop_index].is_grant_held && !value
#else
         groups[loop_index].is_grant_held = false
#endif
       }
     }
  od
}

/* The replacement fails before it starts the epoch in which it appears. */
proctype fail_replacement(byte group) {
  do
  :: d_step {
       !is_committed && epoch < LAST_EPOCH && SELF.term < epoch && SELF.issued_term == epoch &&
           !SELF.has_failed_replacement ->
       SELF.has_failed_replacement = true;
       SELF.term_before_replacement = SELF.term
     }
  od
}

init {
  byte group, index;
  atomic {
    select (sender_count : 1 .. GROUP_COUNT);
    for (group : 0 .. GROUP_COUNT - 1) {
      run run_group(group);
      run fail_replacement(group);
      for (index : 0 .. LAST_EPOCH) { run receive_events(group, index) }
    }
    for (index : 0 .. (1 << GROUP_COUNT) - 1) { run end_epochs(index) }
  }
  if
  :: d_step {
       groups[0].is_grant_held && groups[1].is_grant_held && groups[GROUP_COUNT - 1].is_grant_held ->
       is_committed = true;
       for (loop_index : 0 .. GROUP_COUNT - 1) {
         assert(groups[loop_index].history == FINAL_HISTORY(loop_index));
         assert(groups[loop_index].durable_history == FINAL_HISTORY(loop_index))
       }
     }
  :: timeout -> assert(false)
  fi
}
