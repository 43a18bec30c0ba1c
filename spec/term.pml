/*
 * The quorum log of one group, rules 2-6 of
 * journal/tail-tolerance-rules.md. It follows
 * src/replication/{log_recovery,quorum_log,replica_server}.cc, in which a term
 * is an epoch.
 *
 * The log holds start records and one reading. The register is atomic, and a
 * grant is never revoked; firm_grant.pml checks revocations. A deposed primary
 * keeps running, and may use a reply at any later time. Any node may restart
 * with an old or empty disk.
 *
 * Each BROKEN_ macro removes one rule, and Spin must then find a violation.
 */

/* The case in which a removed rule matters. */
#if defined(BROKEN_FENCE_NEW_MEMBERS) || defined(BROKEN_DISCARD_AS_FORMER_MEMBER) || \
    defined(BROKEN_ACKNOWLEDGE_BEFORE_ACTIVATION) || defined(BROKEN_ACTIVATE_SUPERSEDED_TERM)
#define CASE_CHANGING_MEMBERS
#elif defined(BROKEN_SKIP_ONE_UNTRUSTED_MEMBER) || defined(BROKEN_COUNT_LOST_MEMBER_AS_TRUSTED)
#define CASE_DECLARED_LOST
#elif defined(BROKEN_CHECK_ONLY_COMMITTED_POSITION)
#define CASE_THREE_OLD_DISKS
#endif

#ifndef NODE_COUNT
#if defined(CASE_DECLARED_LOST) || defined(CASE_FAULT_AFTER_REPAIR) || defined(CASE_THREE_OLD_DISKS)
#define NODE_COUNT 3
#elif defined(CASE_CHANGING_MEMBERS) || defined(CASE_POWER_LOSS) || defined(CASE_STEPWISE_COPY)
#define NODE_COUNT 4
#else
#define NODE_COUNT 5
#endif
#endif
#ifndef LAST_TERM
#define LAST_TERM 3
#endif

#define WRITE_QUORUM 3
#define MAX_MEMBER_COUNT 5
#ifndef MIN_MEMBER_COUNT
#ifdef CASE_CHANGING_MEMBERS
#define MIN_MEMBER_COUNT WRITE_QUORUM
#else
#define MIN_MEMBER_COUNT NODE_COUNT
#endif
#endif

#ifndef MAX_FAULT_COUNT
#if defined(CASE_THREE_OLD_DISKS)
#define MAX_FAULT_COUNT 3
#elif defined(BROKEN_ACTIVATE_SUPERSEDED_TERM) || defined(BROKEN_UNION_OF_READINGS)
/* Their violations need no fault, and are found sooner without. */
#define MAX_FAULT_COUNT 0
#else
#define MAX_FAULT_COUNT 2
#endif
#endif

#define BIT(term) (1 << (term))
#define HAS(set, term) (((set) >> (term)) & 1)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define CHECK(invariant) d_step { !(invariant) -> assert(invariant) }

/* A term's start record may be followed by the reading. */
#define START_POSITION(term) (2 * (term))
#define IS_READING(position) ((position) % 2 == 1)
#define HAS_READING(position) \
  (IS_READING(position) || terms[(position) / 2].has_adopted_reading)

typedef Node {
  byte position;
  byte promised_term;
  /* The sets of terms that name this node, that name its running incarnation,
     and that are collecting replies and have its reply. */
  byte member_terms;
  byte incarnation_terms;
  byte replied_terms;
  bool has_old_disk;
  bool is_declared_lost
};
Node nodes[NODE_COUNT];

typedef Term {
  /* The last activated term when this one was issued. */
  byte base_term;
  byte trusted_count;
  byte adopted_position;
  bool has_adopted_reading;
  /* 0 until the primary has adopted a log. */
  byte end_position;
  /* Both stop at WRITE_QUORUM. */
  byte start_copy_count;
  byte reading_copy_count;
  bool is_activated;
  /* Its primary has taken its log into a later term. */
  bool is_continued
};
Term terms[LAST_TERM + 1];

byte issued_term;
byte activated_term;
/* The position of the grant that covers the reading's time, or 0. It may be
   committed at any later time, also in a later term. */
byte granted_position;
bool is_reading_granted;
/* No primary starts from a log below it. */
byte required_position;
bool is_acknowledged;
byte fault_count;
bool has_lost_power;
/* 0 between steps. */
byte step_node, member_count;
hidden byte loop_index, other_index, swapped_value, missing_count, untrusted_count;

#define IS_FAULTY(node) (nodes[node].has_old_disk || nodes[node].is_declared_lost)
#define IS_RECOVERING(term) (term <= issued_term && terms[term].end_position == 0)
#define KNOWS_READING(term) \
  (IS_READING(terms[term].end_position) || terms[term].has_adopted_reading)
#define IS_DURABLE(term)                                                   \
  ((IS_READING(terms[term].end_position) -> terms[term].reading_copy_count \
                                          : terms[term].start_copy_count) == WRITE_QUORUM)

/* Chooses any set of members of an allowed size. */
inline issue_term() {
  issued_term++;
  terms[issued_term].base_term = activated_term;
  for (step_node : 0 .. NODE_COUNT - 1) {
    if
    :: member_count < MAX_MEMBER_COUNT ->
       member_count++;
       nodes[step_node].member_terms = nodes[step_node].member_terms | BIT(issued_term);
       nodes[step_node].incarnation_terms = nodes[step_node].incarnation_terms | BIT(issued_term)
    :: member_count == MAX_MEMBER_COUNT ||
           (issued_term < LAST_TERM && member_count + NODE_COUNT - step_node > MIN_MEMBER_COUNT)
    fi
  }
  step_node = 0;
  member_count = 0
}

/* Recovery. */

#ifdef BROKEN_FENCE_NEW_MEMBERS
#define FENCED_TERM(term) term
#else
#define FENCED_TERM(term) terms[term].base_term
#endif
#define MUST_FENCE(term, node) HAS(nodes[node].member_terms, FENCED_TERM(term))

#ifdef BROKEN_TRUST_RESTARTED_MEMBER
#define IS_TRUSTED(term, node) 1
#else
#define IS_TRUSTED(term, node) HAS(nodes[node].incarnation_terms, FENCED_TERM(term))
#endif

inline fence_member(term, node) {
  nodes[node].promised_term = term;
  nodes[node].replied_terms = nodes[node].replied_terms | BIT(term);
  terms[term].trusted_count = terms[term].trusted_count + IS_TRUSTED(term, node);
#ifdef BROKEN_UNION_OF_READINGS
  terms[term].has_adopted_reading =
      terms[term].has_adopted_reading || HAS_READING(nodes[node].position);
#else
  terms[term].has_adopted_reading =
      (nodes[node].position > terms[term].adopted_position -> HAS_READING(nodes[node].position)
                                                            : terms[term].has_adopted_reading);
#endif
  terms[term].adopted_position = MAX(terms[term].adopted_position, nodes[node].position)
}

inline write_start_record(term) {
  terms[term].trusted_count = 0;
#ifndef CASE_STEPWISE_COPY
  terms[term].adopted_position = 0;
#endif
  for (loop_index : 0 .. NODE_COUNT - 1) {
    nodes[loop_index].replied_terms = nodes[loop_index].replied_terms & ~BIT(term)
  }
  terms[term].end_position = START_POSITION(term)
}

#ifdef BROKEN_SKIP_ONE_UNTRUSTED_MEMBER
#define MAX_MISSING_COUNT 1
#else
#define MAX_MISSING_COUNT 0
#endif

inline adopt_log_if_complete(term) {
  missing_count = 0;
  untrusted_count = 0;
  for (loop_index : 0 .. NODE_COUNT - 1) {
#ifdef BROKEN_COUNT_LOST_MEMBER_AS_TRUSTED
    untrusted_count = untrusted_count + (MUST_FENCE(term, loop_index) && !nodes[loop_index].is_declared_lost);
#else
    untrusted_count = untrusted_count + MUST_FENCE(term, loop_index);
#endif
    missing_count = missing_count + (MUST_FENCE(term, loop_index) && !nodes[loop_index].is_declared_lost &&
                                     !HAS(nodes[loop_index].replied_terms, term))
  }
  untrusted_count = untrusted_count - terms[term].trusted_count;
  if
  :: (untrusted_count < WRITE_QUORUM || missing_count <= MAX_MISSING_COUNT) &&
         terms[term].adopted_position >= required_position ->
     write_start_record(term)
  :: else
  fi
}

/* A change of members alone: the primary of `old_term` fences nobody. */
#ifdef BROKEN_KEEP_LOG_AFTER_OTHER_PRIMARY
#define CONTINUED_TERM(term) 1
#else
#define CONTINUED_TERM(term) (term - 1)
#endif

inline keep_log(term, old_term) {
  terms[old_term].is_continued = true;
  terms[term].adopted_position = terms[old_term].end_position;
  terms[term].has_adopted_reading = KNOWS_READING(old_term);
  write_start_record(term)
}

/* Replication. */

#ifdef BROKEN_APPEND_TO_ANY_INCARNATION
#define IS_MEMBER(term, node) HAS(nodes[node].member_terms, term)
#else
#define IS_MEMBER(term, node) HAS(nodes[node].incarnation_terms, term)
#endif

inline count_copy(count) { count = count + (count < WRITE_QUORUM) }

/* The start record comes with the adopted log, and replaces any other suffix. */
inline append_record(term, node) {
  nodes[node].promised_term = term;
  if
  :: nodes[node].position < START_POSITION(term) ->
     nodes[node].position = START_POSITION(term);
     count_copy(terms[term].start_copy_count)
  :: else ->
     nodes[node].position++;
     count_copy(terms[term].reading_copy_count)
  fi
}

/* The adopted records precede the start record, with their original positions. */
inline copy_adopted_log(term, node) {
  nodes[node].promised_term = term;
  nodes[node].position = terms[term].adopted_position
}

/* The coordinator. */

#ifdef BROKEN_ACTIVATE_SUPERSEDED_TERM
#define MAY_ACTIVATE(term) (term > activated_term)
#else
#define MAY_ACTIVATE(term) (term > activated_term && term == issued_term)
#endif

inline activate_term(term) {
  terms[term].is_activated = true;
#ifdef CASE_FAULT_AFTER_REPAIR
  /* An old disk is no fault once an activated term names its incarnation. */
  for (loop_index : 0 .. NODE_COUNT - 1) {
    fault_count = fault_count - IS_FAULTY(loop_index);
    nodes[loop_index].has_old_disk =
        nodes[loop_index].has_old_disk && !HAS(nodes[loop_index].incarnation_terms, term);
    fault_count = fault_count + IS_FAULTY(loop_index)
  }
#endif
  activated_term = term
}

inline record_grant(term) {
  granted_position = terms[term].end_position;
#ifndef BROKEN_CHECK_ONLY_COMMITTED_POSITION
  required_position = granted_position;
#endif
  is_reading_granted = HAS_READING(granted_position)
}

#ifdef BROKEN_ACKNOWLEDGE_BEFORE_ACTIVATION
#define MAY_ACKNOWLEDGE(term) true
#else
#define MAY_ACKNOWLEDGE(term) terms[term].is_activated
#endif

/* Faults. */

#define MAY_FAIL(node) (IS_FAULTY(node) || fault_count < MAX_FAULT_COUNT)

/* A fence is not durable. */
inline restart_node(node) {
  nodes[node].promised_term = nodes[node].position / 2;
  nodes[node].incarnation_terms = 0
}

inline restore_old_disk(node, old_position) {
  fault_count = fault_count + !IS_FAULTY(node);
  nodes[node].has_old_disk = true;
  nodes[node].position = old_position;
  restart_node(node)
}

/* The search. */

#define SORT_KEY(node)                                                               \
  (nodes[node].position | nodes[node].promised_term << 4 |                           \
   nodes[node].member_terms << 8 | nodes[node].incarnation_terms << 14 |             \
   nodes[node].replied_terms << 20 | nodes[node].has_old_disk << 26 |                \
   nodes[node].is_declared_lost << 27)
#define SWAP(field)                              \
  swapped_value = nodes[loop_index].field;            \
  nodes[loop_index].field = nodes[other_index].field; \
  nodes[other_index].field = swapped_value

/* Nothing refers to a node by its index, so all permutations are one state. */
inline sort_nodes() {
  for (loop_index : 1 .. NODE_COUNT - 1) {
    for (other_index : 0 .. loop_index - 1) {
      if
      :: SORT_KEY(loop_index) < SORT_KEY(other_index) ->
         SWAP(position); SWAP(promised_term); SWAP(member_terms); SWAP(incarnation_terms);
         SWAP(replied_terms); SWAP(has_old_disk); SWAP(is_declared_lost)
      :: else
      fi
    }
  }
  skip
}

#define MAY_APPEND(term, node)                                                       \
  (term < LAST_TERM && IS_MEMBER(term, node) && nodes[node].promised_term <= term && \
   nodes[node].position < terms[term].end_position)

proctype run_member(byte own_term; byte own_node) {
  do
  :: d_step {
       IS_RECOVERING(own_term) && MUST_FENCE(own_term, own_node) &&
           nodes[own_node].promised_term <= own_term &&
           !HAS(nodes[own_node].replied_terms, own_term) ->
       fence_member(own_term, own_node);
       adopt_log_if_complete(own_term);
       sort_nodes()
     }
  :: d_step { MAY_APPEND(own_term, own_node) -> append_record(own_term, own_node); sort_nodes() }
  /* Without CASE_STEPWISE_COPY, adopted_position is 0 by then. */
#if defined(CASE_STEPWISE_COPY) || defined(BROKEN_TRUNCATE_BEFORE_COPY)
  :: d_step {
       MAY_APPEND(own_term, own_node) && nodes[own_node].position < START_POSITION(own_term) ->
       copy_adopted_log(own_term, own_node);
       sort_nodes()
     }
#endif
  od
}

/* The last term stops after its adoption, and is checked as if it were activated. */
#define NEWEST_TERM (terms[LAST_TERM].end_position > 0 -> LAST_TERM : activated_term)
#define IS_ACKNOWLEDGED(term) (MAY_ACKNOWLEDGE(term) && KNOWS_READING(term) && IS_DURABLE(term))

proctype run_primary(byte own_term) {
  do
  :: d_step {
       IS_RECOVERING(own_term) && terms[CONTINUED_TERM(own_term)].end_position > 0 &&
           !terms[CONTINUED_TERM(own_term)].is_continued ->
       keep_log(own_term, CONTINUED_TERM(own_term));
       sort_nodes()
     }
  :: d_step {
       MAY_ACTIVATE(own_term) && terms[own_term].start_copy_count == WRITE_QUORUM ->
       activate_term(own_term)
     }
  /* Admits the reading. A deposed primary does not know its successors' grants. */
  :: d_step {
       own_term < LAST_TERM && terms[own_term].end_position > 0 && !terms[own_term].is_continued &&
           !KNOWS_READING(own_term) && (granted_position == 0 || own_term < granted_position / 2) ->
       terms[own_term].end_position++
     }
  :: d_step {
       granted_position == 0 && own_term == issued_term && terms[own_term].is_activated &&
           IS_DURABLE(own_term) ->
       record_grant(own_term)
     }
#ifdef BROKEN_REISSUE_WITH_SAME_NUMBER
  /* A new coordinator makes the primary of an unactivated term recover again. */
  :: d_step {
       own_term > activated_term && terms[own_term].end_position > 0 ->
       terms[own_term].end_position = 0;
       terms[own_term].has_adopted_reading = false;
       terms[own_term].reading_copy_count = 0
     }
#endif
#ifndef CASE_THREE_OLD_DISKS
  :: CHECK(!IS_ACKNOWLEDGED(own_term) || KNOWS_READING(NEWEST_TERM))
#endif
  od
}

#define MAY_LOSE_DISK(node) (MAY_FAIL(node) && !nodes[node].has_old_disk)

proctype inject_faults(byte own_node) {
  do
  /* An old disk lacks all records, or the reading. */
  :: d_step { MAY_LOSE_DISK(own_node) -> restore_old_disk(own_node, 0); sort_nodes() }
  :: d_step {
       MAY_LOSE_DISK(own_node) && IS_READING(nodes[own_node].position) ->
       restore_old_disk(own_node, nodes[own_node].position - 1);
       sort_nodes()
     }
#ifdef CASE_DECLARED_LOST
  /* The node may still run. */
  :: d_step {
       MAY_FAIL(own_node) && !IS_FAULTY(own_node) ->
       fault_count++;
       nodes[own_node].is_declared_lost = true;
       sort_nodes()
     }
#endif
#ifdef BROKEN_DISCARD_AS_FORMER_MEMBER
  :: d_step { !HAS(nodes[own_node].member_terms, issued_term) -> nodes[own_node].position = 0 }
#endif
  od
}

init {
  atomic {
    issue_term();
    write_start_record(1);
    byte term_index, node_index;
    for (term_index : 1 .. LAST_TERM) { run run_primary(term_index) }
    for (node_index : 0 .. NODE_COUNT - 1) {
      run inject_faults(node_index);
      for (term_index : 1 .. LAST_TERM) { run run_member(term_index, node_index) }
      if
      :: IS_MEMBER(1, node_index) -> append_record(1, node_index)
      :: else
      fi
    }
    activate_term(1)
  }
  do
  :: atomic { issued_term < LAST_TERM -> issue_term(); d_step { sort_nodes() } }
#if defined(CASE_POWER_LOSS) || defined(CASE_DECLARED_LOST)
  :: d_step {
       !has_lost_power ->
       for (loop_index : 0 .. NODE_COUNT - 1) { restart_node(loop_index) }
       has_lost_power = true;
       sort_nodes()
     }
#endif
#ifdef BROKEN_CHECK_ONLY_COMMITTED_POSITION
  :: required_position = granted_position
#endif
  :: CHECK(granted_position == 0 || is_reading_granted == KNOWS_READING(NEWEST_TERM))
  od
}
