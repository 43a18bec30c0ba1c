"""Mutations of the terms that continue through an epoch."""

from mutations import Mutation

MUTATIONS = [
    Mutation(
        "keep_events_of_restarted_peer",
        "kernel/time_warp_restart.cc",
        "engine.cancel_inputs(is_restarted);",
        "if (!MUTANT) ORIGINAL",
    ),
    Mutation(
        "resend_nothing_to_restarted_peer",
        "kernel/time_warp_restart.cc",
        "engine.resend_outputs(is_restarted);",
        "if (!MUTANT) ORIGINAL",
    ),
    Mutation(
        "keep_counts_of_restarted_peer",
        "kernel/batch_exchange.cc",
        "balance_ -= std::exchange(balance, 0);",
        "if (!MUTANT) ORIGINAL",
    ),
    Mutation(
        "accept_batch_of_ended_term",
        "twin/participant.cc",
        "batch.link_term() != link_term",
        "(MUTANT ? batch.link_term() > link_term : ORIGINAL)",
    ),
    Mutation(
        "continue_term_with_other_members",
        "placement/terms.cc",
        "std::ranges::is_permutation(left, right) &&",
        "MUTANT || ORIGINAL",
    ),
    Mutation(
        "continue_term_with_lost_event",
        "control/coordinator.cc",
        "choose_terms(std::move(suspects));",
        "if (MUTANT) suspects.clear(); ORIGINAL",
    ),
    Mutation(
        "trust_log_of_ended_term",
        "replication/tentative_history.cc",
        "commit.continued_terms(primary) == synced_epoch",
        "(MUTANT || ORIGINAL)",
    ),
    Mutation(
        "distrust_log_of_continued_term",
        "replication/tentative_history.cc",
        "primary < commit.continued_terms_size()",
        "!MUTANT && ORIGINAL",
    ),
    Mutation(
        "restore_term_of_evicted_member",
        "membership/disk_replacement.cc",
        "member.set_disk_id(owner->disk_id());",
        "if (MUTANT) member.set_continued_term(owner->continued_term()); ORIGINAL",
    ),
    Mutation(
        "read_term_of_evicted_member",
        "placement/terms.cc",
        "member.state() == pb::Member::ACTIVE",
        "MUTANT || ORIGINAL",
    ),
    Mutation(
        "trust_listed_term_without_batch",
        "replication/tentative_history.cc",
        "commit.batch_counts(primary) > 0",
        "(MUTANT || ORIGINAL)",
    ),
    # The three above together, which the simulator must detect by a broken promise.
    Mutation(
        "continue_term_of_failed_replacement",
        "membership/disk_replacement.cc",
        "member.set_url(owner->url());",
        "if (MUTANT) member.set_continued_term(owner->continued_term()); ORIGINAL",
    ),
    Mutation(
        "continue_term_of_failed_replacement",
        "placement/terms.cc",
        "member.state() == pb::Member::ACTIVE",
        "MUTANT || ORIGINAL",
    ),
    Mutation(
        "continue_term_of_failed_replacement",
        "replication/tentative_history.cc",
        "commit.batch_counts(primary) > 0",
        "(MUTANT || ORIGINAL)",
    ),
    Mutation(
        "fence_no_lp_of_request",
        "replication/replica_server.cc",
        "replicas_.record_lp_term(lp, target.epoch());",
        "if (!MUTANT) ORIGINAL",
    ),
]
