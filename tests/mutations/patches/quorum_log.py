"""Mutations of the quorum log."""

from mutations import Mutation

MUTATIONS = [
    Mutation(
        "acknowledge_two_copies",
        "replication/log_writer.cc",
        "options.quorum_size = context.get_replica_count();",
        "ORIGINAL if (MUTANT) --options.quorum_size;",
    ),
    Mutation(
        "await_all_members",
        "replication/log_writer.cc",
        "options.on_progress = ",
        "if (MUTANT) options.quorum_size = members.size(); ORIGINAL",
    ),
    Mutation(
        "acknowledge_append_before_sync",
        "replication/replica_server.cc",
        "replicas_.append_history(append, body);",
        "ORIGINAL if (MUTANT) return reply(result);",
    ),
    Mutation(
        "acknowledge_start_record_before_sync",
        "replication/member_sync.cc",
        "  context_.replicas.await_durable(",
        "if (MUTANT) {"
        " for (auto& reply : std::exchange(replies_, {})) reply(result); } ORIGINAL",
    ),
    Mutation(
        "accept_append_after_fence",
        "replication/replica_server.cc",
        "is_fenced(append.lps(), append.epoch())",
        "!MUTANT && ORIGINAL",
    ),
    Mutation(
        "accept_record_after_gap",
        "replication/replica_server.cc",
        "append.record_index() - 1",
        "MUTANT ? 0 : ORIGINAL",
    ),
    Mutation(
        "accept_append_after_restart",
        "replication/replica_store.h",
        "role != LogRole::kNone",
        "(ORIGINAL || MUTANT)",
    ),
    Mutation(
        "apply_repeated_record",
        "replication/replica_store.cc",
        "append.record_index() == replica->record_index + 1",
        "(ORIGINAL || MUTANT)",
    ),
    Mutation(
        "skip_retransmission",
        "replication/quorum_log.cc",
        "follower.sent_index = index;",
        "ORIGINAL if (MUTANT) follower.sent_index = last_index_;",
    ),
    Mutation(
        "start_log_with_other_readings",
        "replication/member_sync.cc",
        "summary.reading_digest() == request_.reading_digests(index)",
        "(ORIGINAL || MUTANT)",
    ),
    Mutation(
        "copy_whole_tail",
        "replication/tail_copier.cc",
        "if (const Replica* replica = context_.replicas.find_replica(lp)) {",
        "if (!MUTANT) ORIGINAL",
    ),
    Mutation(
        "keep_tentative_history_in_copy",
        "replication/replica_copying.cc",
        "return time > *base_time;",
        "return time > *base_time && !MUTANT;",
    ),
    Mutation(
        "replace_tail_without_sealing",
        "replication/tail_copier.cc",
        "!std::exchange(transfer.is_old_tail_preserved, true)",
        "ORIGINAL && !MUTANT",
    ),
    Mutation(
        "discard_unreplicated_segment",
        "replication/replica_sealing.cc",
        "get_sealing_time(replica) <= interval.end_time()",
        "(ORIGINAL || MUTANT)",
    ),
    Mutation(
        "install_at_old_commit_point",
        "replication/member_sync.cc",
        "if (!status_.ok()) return true;",
        "if (MUTANT) status_ = absl::OkStatus(); ORIGINAL",
    ),
    Mutation(
        "trust_restarted_replica",
        "replication/log_recovery.cc",
        "->incarnation() == incarnation",
        "ORIGINAL || MUTANT",
    ),
    Mutation(
        "fence_too_few_members",
        "replication/log_recovery.cc",
        ".witnesses_size() + 1",
        ".witnesses_size() + !MUTANT",
    ),
    Mutation(
        "recover_lp_with_too_few_disks",
        "replication/log_recovery.cc",
        "!awaited_nodes.empty()",
        "ORIGINAL && !(MUTANT && has_complete_tail)",
    ),
    Mutation(
        "ignore_record_index",
        "replication/log_recovery.cc",
        "tail.record_index(), tail.reading_count()",
        "MUTANT ? 0 : tail.record_index(), MUTANT ? 0 : tail.reading_count()",
    ),
    Mutation(
        "fence_without_switches",
        "replication/replica_server.cc",
        "context_.node.versions.record_switches(target.switches())",
        "MUTANT ? absl::OkStatus() : ORIGINAL",
    ),
    Mutation(
        "refuse_sync_while_a_switch_is_pending",
        "replication/replica_server.cc",
        "target.epoch() != active_epoch_",
        "ORIGINAL || MUTANT",
    ),
]
