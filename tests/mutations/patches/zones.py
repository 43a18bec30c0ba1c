"""Mutations of the rules for zones."""

from mutations import Mutation

MUTATIONS = [
    Mutation(
        "choose_voters_in_one_zone",
        "placement/zones.cc",
        "++counts[names[node]] <= kMaxFaultCount",
        "ORIGINAL || MUTANT",
    ),
    Mutation(
        "place_replicas_in_one_zone",
        "placement/placement_policy.cc",
        "zone_count < zone_limit",
        "(ORIGINAL || MUTANT)",
    ),
    Mutation(
        "wait_for_a_lost_zone",
        "placement/zones.cc",
        "std::ranges::includes(zone.second, nodes)",
        "ORIGINAL && !MUTANT",
    ),
    Mutation(
        "probe_only_reported_nodes_of_a_zone",
        "membership/membership.cc",
        "if (is_member(index)) detector_.suspect_node(index, 0);",
        "if (!MUTANT) { ORIGINAL }",
    ),
    Mutation(
        "evict_only_blocking_nodes",
        "membership/membership.cc",
        "detector_.mark_failed(index);",
        "{ bool is_blocking = false;"
        "for (int lp = 0; MUTANT && lp < current.lps_size(); ++lp) {"
        "pb::Configuration one; *one.add_lps() = current.lps(lp);"
        "is_blocking |= std::ranges::count(list_log_members(one, 0), index) > 0 &&"
        "has_blocked_log(one, detector_.list_silent_nodes("
        "context_.get_failure_timeout())); }"
        "if (!MUTANT || is_blocking) ORIGINAL }",
    ),
    # The end of a health check enforces the same rule.
    Mutation(
        "evict_only_blocking_nodes",
        "membership/membership.cc",
        "detector_.mark_failed(silent);",
        "if (!MUTANT) ORIGINAL",
    ),
    Mutation(
        "let_the_tiebreaker_coordinate",
        "control/control_node.cc",
        "context_.self.is_tiebreaker()",
        "(ORIGINAL && !MUTANT)",
    ),
    Mutation(
        "declare_any_number_of_nodes_lost",
        "control/coordinator.cc",
        "nodes.insert(request.node());",
        "ORIGINAL if (MUTANT) return absl::OkStatus();",
    ),
]
