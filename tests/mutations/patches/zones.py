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
        "let_the_tiebreaker_coordinate",
        "control/control_node.cc",
        "context_.self.is_tiebreaker()",
        "(ORIGINAL && !MUTANT)",
    ),
    Mutation(
        "declare_any_number_of_nodes_lost",
        "control/coordinator.cc",
        "!may_declare_lost({node})",
        "ORIGINAL && !MUTANT",
    ),
]
