"""Mutations of src/consensus."""

from mutations import Mutation

MUTATIONS = [
    Mutation(
        "vouch_for_any_replaced_disk",
        "rpc/messenger.cc",
        "header.disk_id(), header.address())",
        "MUTANT ? 1 : ORIGINAL",
    ),
    Mutation(
        "keep_vote_after_failed_declaration",
        "consensus/voter.cc",
        "void Voter::expire_declaration() {",
        "ORIGINAL if (MUTANT) return;",
    ),
    Mutation(
        "skip_voter_without_listing_it",
        "consensus/proposer.cc",
        "for (const NodeIndex skipped : grant.skipped_voters()) {",
        "ORIGINAL if (MUTANT) break;",
    ),
    Mutation(
        "continue_ballot_after_another_promise",
        "consensus/voter.cc",
        "state_.promised_ballot() > request.previous_ballot()",
        "!MUTANT && ORIGINAL",
    ),
    Mutation(
        "skip_write_back_of_unchosen_handover",
        "consensus/proposer.cc",
        "!handover_->is_chosen",
        "!MUTANT && ORIGINAL",
    ),
    Mutation(
        "leave_superseded_voter_uninformed",
        "consensus/proposer.cc",
        "  notify_superseded_voters();",
        "if (!MUTANT) ORIGINAL",
    ),
    Mutation(
        "use_register_quorum_of_two",
        "consensus/proposer.cc",
        "  std::uint32_t count = 0;",
        "std::uint32_t count = MUTANT;",
    ),
    Mutation(
        "order_register_values_without_ballot",
        "consensus/crash_vector.h",
        "std::pair(version.ballot(), version.sequence())",
        "MUTANT ? std::pair(version.sequence(), version.ballot()) : ORIGINAL",
    ),
    Mutation(
        "skip_fsync_of_register",
        "consensus/voter.cc",
        "if (pending_writes_.empty()) return send();",
        "if (MUTANT) return send(); ORIGINAL",
    ),
    Mutation(
        "vote_from_own_disk",
        "consensus/voter.cc",
        "bool Voter::can_finish_rejoin() const {",
        "ORIGINAL if (MUTANT && state_.has_value()) return true;",
    ),
    Mutation(
        "vote_with_too_few_disks",
        "consensus/voter.cc",
        "list_unread_peers().size()",
        "MUTANT ? 0 : ORIGINAL",
    ),
    Mutation(
        "resume_voting_despite_successor",
        "consensus/voting_record.h",
        "const pb::VotingRecord& witness) {",
        "ORIGINAL if (MUTANT) return false;",
    ),
    Mutation(
        "take_former_machine_for_its_replacement",
        "transport/disk_owners.cc",
        "owner.index() == index &&",
        "ORIGINAL !MUTANT &&",
    ),
    Mutation(
        "confirm_read_with_superseded_voter",
        "commit/commit_reader.cc",
        "has_superseded_voter(round.crash_vectors)",
        "ORIGINAL && !MUTANT",
    ),
    Mutation(
        "skip_voter_after_failed_declaration",
        "consensus/voter.cc",
        "unread_count == 0 ||",
        "ORIGINAL MUTANT ||",
    ),
    Mutation(
        "declare_loss_of_later_disk",
        "control/coordinator.cc",
        "lost.disk_id() == request.disk_id()",
        "ORIGINAL || MUTANT",
    ),
    Mutation(
        "prefer_lost_node_as_reserve",
        "membership/membership.cc",
        "lost_nodes_.contains(index)",
        "ORIGINAL && !MUTANT",
    ),
    Mutation(
        "serve_genesis_without_quorum",
        "twin/twin_node.cc",
        "if (is_probe",
        "ORIGINAL || MUTANT",
    ),
    Mutation(
        "commit_by_one_monotonic_clock",
        "clock/cluster_clock.cc",
        "Time ClusterClock::get_bounded_time() const {",
        "ORIGINAL if (MUTANT) return get_time();",
    ),
    Mutation(
        "ignore_own_generation_in_rejoin_request",
        "consensus/voter.cc",
        "rejoin_if_superseded(request.receiver_generation());",
        "if (!MUTANT) ORIGINAL",
    ),
    Mutation(
        "drop_batch_counts_at_election",
        "consensus/proposer.cc",
        "*value_.mutable_batch_counts() = newest->batch_counts();",
        "if (!MUTANT) ORIGINAL",
    ),
    Mutation(
        "keep_lowest_watermark_for_new_source",
        "consensus/proposer.cc",
        "state_.sources_size() > source_count",
        "ORIGINAL && !MUTANT",
    ),
]
