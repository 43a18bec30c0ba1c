/*
 * PARTLY BUILT: verdicts and commit across terms and coordinators, rules 4, 6,
 * 10, 11 and 14 of journal/tail-tolerance-rules.md.
 *
 * One group gets one reading of a holding source, which may send it to any
 * primary any number of times. Each time is a bool: whether it covers the
 * reading. Deposed primaries and coordinators keep running. The log is atomic,
 * and no grant is overtaken; term.pml and grant.pml check those. A run may not
 * end without a verdict.
 *
 * Each BROKEN_ macro removes one rule, and Spin must then find a violation.
 */

#ifdef CASE_THREE_TERMS
#define TERM_COUNT 3
#define COORDINATOR_COUNT 1
#endif
#ifndef TERM_COUNT
#define TERM_COUNT 2
#endif
#ifndef COORDINATOR_COUNT
#define COORDINATOR_COUNT 2
#endif

/* The states of a primary. */
#define UNSTARTED 0
#define RECOVERED 1
#define ACTIVATED 2
#define CONTINUED 3

/* The states of a revocation. */
#define NONE 0
#define SENT 1
#define ANSWERED 2
#define IGNORED 3

/* The outcomes of the reading's time, or NONE while it is not covered. */
#define WITHOUT_READING 1
#define WITH_READING 2
#define OUTCOME(primary) (primary.has_reading -> WITH_READING : WITHOUT_READING)

typedef Primary {
  byte state;
  /* The outcome in the history through its engine's start time F. */
  byte start;
  bool has_reading;
  bool is_durable;
  bool is_granted;
  bool is_closed;
  /* The first lookup of a request that waits for commit. */
  bool was_absent;
  byte revocation;
  bool is_closed_by_reply;
  /* The last voiding that it has applied, and the one in flight. */
  byte voiding;
  byte sent_voiding;
  bool is_closed_by_voiding
};
/* Indexed by term. */
Primary primaries[TERM_COUNT];

typedef Coordinator {
  byte term;
  /* Coordinator n starts with voiding 2 * n, and may void once more. */
  byte voiding;
  bool has_watermark;
  /* Outcomes. */
  byte grant;
  byte proposal
};
Coordinator coordinators[COORDINATOR_COUNT];

/* The register. */
byte epoch;
byte activated_term;
byte commit;
byte term_at_commit;

/* The log. */
byte fenced_term;
bool is_reading_durable;

/* The source. A late reading breaks a watermark that the log already has. */
bool is_late;
/* The node that took the watermark repeats it to each coordinator, until it fails. */
bool is_watermark_sent;
bool is_acknowledged;
bool is_refused;

#define LEADER coordinators[epoch]
/* Within run_primary. */
#define SELF primaries[own_term]
#define PREVIOUS primaries[own_term - 1]
#define FOLLOWED coordinators[SELF.voiding / 2]
#define IS_CURRENT(coordinator) (coordinator.term == own_term)
#define IS_RUNNING(primary) (primary.state == RECOVERED || primary.state == ACTIVATED)
#define IS_OPEN (!SELF.is_granted && !SELF.is_closed && SELF.start == NONE)
#define LACKS_READING (SELF.state == ACTIVATED && !SELF.has_reading)

#ifdef BROKEN_START_BEFORE_PROPOSAL
#define MIN_START NONE
#else
#define MIN_START LEADER.proposal
#endif

inline issue_term() {
  LEADER.term++;
  primaries[LEADER.term].start = (MIN_START == NONE -> LEADER.grant : MIN_START);
  primaries[LEADER.term].voiding = LEADER.voiding
}

inline adopt_log(is_reading_adopted) {
  fenced_term = own_term;
  SELF.has_reading = is_reading_adopted;
  SELF.state = RECOVERED
}

#ifdef BROKEN_FORGET_PENDING_REVOCATION
#define REPEATED_REVOCATION IGNORED
#else
#define REPEATED_REVOCATION SENT
#endif
#define MOVE(field) SELF.field = PREVIOUS.field; PREVIOUS.field = 0

/* A change of members alone. */
inline keep_engine() {
  adopt_log(PREVIOUS.has_reading);
  PREVIOUS.state = CONTINUED;
  MOVE(start); MOVE(is_granted); MOVE(is_closed);
  MOVE(voiding); MOVE(sent_voiding); MOVE(is_closed_by_voiding); MOVE(revocation);
  PREVIOUS.is_closed_by_reply = false;
  SELF.revocation = (SELF.revocation == NONE -> NONE : REPEATED_REVOCATION)
}

inline sync_log() {
  SELF.is_durable = SELF.has_reading;
  is_reading_durable = SELF.has_reading
}

inline lower_grant(is_time_closed) {
  SELF.is_closed = SELF.is_closed || is_time_closed;
  SELF.is_granted = false;
  SELF.revocation = NONE;
  SELF.is_closed_by_reply = false
}

inline apply_voiding() {
#ifndef BROKEN_KEEP_TIME_CLOSED
  /* A new coordinator may be unable to commit what its predecessor closed. */
  SELF.is_closed = SELF.is_closed && SELF.sent_voiding / 2 == SELF.voiding / 2;
#endif
  lower_grant(SELF.is_closed_by_voiding);
  SELF.voiding = SELF.sent_voiding;
  SELF.sent_voiding = 0;
  SELF.is_closed_by_voiding = false
}

#ifdef BROKEN_USE_GRANT_OF_OLD_TERM
#define IS_GRANT_ACCEPTED true
#else
#define IS_GRANT_ACCEPTED IS_CURRENT(LEADER)
#endif

#ifdef BROKEN_ANSWER_REVOCATION_OF_OLD_TERM
#define IS_REVOCATION_ACCEPTED true
#else
#define IS_REVOCATION_ACCEPTED IS_CURRENT(FOLLOWED)
#endif

#ifdef BROKEN_VOID_DEPOSED_PRIMARY
#define IS_VOIDING_ACCEPTED true
#else
#define IS_VOIDING_ACCEPTED IS_CURRENT(LEADER)
#endif

#if defined(BROKEN_REFUSE_BEFORE_COMMIT)
#define KNOWS_COMMIT SELF.is_closed
#elif defined(BROKEN_ANNOUNCE_COMMIT_TO_DEPOSED_PRIMARY)
#define KNOWS_COMMIT (commit != NONE)
#else
/* The announcement may arrive after the primary is deposed. */
#define KNOWS_COMMIT (commit != NONE && own_term >= term_at_commit)
#endif

#ifdef BROKEN_REFUSE_WITHOUT_LOOKUP
#define IS_ABSENT SELF.was_absent
#else
#define IS_ABSENT LACKS_READING
#endif

/* A late reading revokes once its wait has timed out, which may be at any time. */
#ifdef BROKEN_WAIT_WITHOUT_TIMEOUT
#define MAY_REVOKE (!is_late)
#else
#define MAY_REVOKE true
#endif

#ifdef BROKEN_SEND_WATERMARK_BEFORE_DURABLE
#define MAY_SEND_WATERMARK SELF.has_reading
#else
#define MAY_SEND_WATERMARK SELF.is_durable
#endif

#define MAY_START (SELF.state == UNSTARTED && own_term <= LEADER.term && own_term > fenced_term)

proctype run_primary(byte own_term) {
  do
  /* The start of the term. A record that was not durable may be adopted. */
  :: d_step { MAY_START -> adopt_log(is_reading_durable) }
  :: d_step { MAY_START -> adopt_log(primaries[activated_term].has_reading) }
  :: d_step { MAY_START && IS_RUNNING(PREVIOUS) -> keep_engine() }
  :: d_step {
       SELF.state == RECOVERED && IS_CURRENT(LEADER) ->
       SELF.state = ACTIVATED;
       activated_term = own_term;
       sync_log()
     }

  /* The reading. */
  :: d_step { LACKS_READING && IS_OPEN -> SELF.has_reading = true }
#ifdef BROKEN_REFUSE_WITHOUT_LOOKUP
  :: d_step { LACKS_READING && !IS_OPEN && !SELF.was_absent -> SELF.was_absent = true }
#endif
  :: d_step {
       SELF.state == ACTIVATED && SELF.has_reading && !SELF.is_durable && own_term == fenced_term ->
       sync_log()
     }
  :: d_step { SELF.is_durable && !is_acknowledged -> is_acknowledged = true }
  :: d_step { MAY_SEND_WATERMARK && !is_watermark_sent -> is_watermark_sent = true }
  :: d_step { KNOWS_COMMIT && IS_ABSENT && !is_refused -> is_refused = true }

  /* Grants. */
  :: d_step {
       SELF.state == ACTIVATED && !SELF.is_granted && SELF.has_reading == SELF.is_durable ->
       SELF.is_granted = true
     }
  :: d_step {
       SELF.is_granted && SELF.revocation != ANSWERED && SELF.state == ACTIVATED &&
           SELF.voiding == LEADER.voiding && IS_GRANT_ACCEPTED && LEADER.grant == NONE ->
       LEADER.grant = OUTCOME(SELF)
     }
  :: d_step {
       LACKS_READING && SELF.is_granted && !SELF.is_closed && SELF.start == NONE &&
           SELF.revocation == NONE && MAY_REVOKE ->
       SELF.revocation = SENT
     }
  :: d_step {
       SELF.revocation == SENT && IS_REVOCATION_ACCEPTED ->
       SELF.revocation = ANSWERED;
       SELF.is_closed_by_reply = FOLLOWED.proposal != NONE;
       FOLLOWED.grant = NONE
     }
  :: d_step { SELF.revocation == ANSWERED -> lower_grant(SELF.is_closed_by_reply) }

  /* Waves, which close time or void grants. */
  :: d_step {
       LACKS_READING && !SELF.is_closed && IS_CURRENT(FOLLOWED) && FOLLOWED.has_watermark ->
       SELF.is_closed = true
     }
  :: d_step {
       IS_RUNNING(SELF) && SELF.voiding < LEADER.voiding && SELF.sent_voiding < LEADER.voiding &&
           IS_VOIDING_ACCEPTED ->
       SELF.sent_voiding = LEADER.voiding;
       SELF.is_closed_by_voiding = LEADER.proposal != NONE
     }
  :: d_step { SELF.sent_voiding > 0 -> apply_voiding() }
  od
}

inline elect_coordinator() {
  LEADER.grant = NONE;
  epoch++;
  LEADER.term = coordinators[epoch - 1].term;
  LEADER.voiding = 2 * epoch;
  LEADER.proposal = commit
}

#define ACTIVE primaries[activated_term]
#define AGREES(outcome) (outcome == NONE || outcome == OUTCOME(ACTIVE))
#define IS_CONSISTENT                                                                    \
  (AGREES(commit) && AGREES(ACTIVE.start) && (!is_acknowledged || ACTIVE.has_reading) && \
   (!is_refused || (is_late && commit != WITH_READING)))

init {
  atomic {
    if
    :: is_late = true; is_watermark_sent = true
    :: skip
    fi;
    primaries[0].state = ACTIVATED;
    byte index;
    for (index : 0 .. TERM_COUNT - 1) { run run_primary(index) }
  }
  do
  /* A term starts at the grant, or like a cheap epoch at the proposed commit point. */
  :: d_step { LEADER.term < TERM_COUNT - 1 -> issue_term() }
  :: d_step { LEADER.term < TERM_COUNT - 1 -> LEADER.grant = NONE; issue_term() }
  :: d_step { epoch < COORDINATOR_COUNT - 1 -> elect_coordinator() }
  :: d_step { LEADER.voiding == 2 * epoch -> LEADER.voiding++; LEADER.grant = NONE }
  :: d_step { is_watermark_sent && !LEADER.has_watermark -> LEADER.has_watermark = true }
  :: d_step { is_watermark_sent && !is_reading_durable -> is_watermark_sent = false }
  :: d_step {
       LEADER.has_watermark && LEADER.grant != NONE && LEADER.proposal == NONE ->
       LEADER.proposal = LEADER.grant
     }
  :: d_step {
       LEADER.proposal != NONE && commit == NONE ->
       commit = LEADER.proposal;
       term_at_commit = LEADER.term
     }
  :: d_step { !IS_CONSISTENT -> assert(IS_CONSISTENT) }
  /* A reading at or before F needs one more term than TERM_COUNT allows. */
  :: timeout -> assert(is_acknowledged || is_refused || ACTIVE.start != NONE); break
  od
}
