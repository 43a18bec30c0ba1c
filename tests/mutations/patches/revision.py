"""Mutations of the switch to another revision of the plant."""

from mutations import Mutation

MUTATIONS = [
    Mutation(
        "admit_node_by_probe_before_edit",
        "membership/membership.cc",
        "probe.revision_id == get_newest_revision_id(context_.genesis)",
        "(MUTANT || ORIGINAL)",
    ),
    Mutation(
        "switch_before_an_admitted_reading",
        "control/revision_switcher.cc",
        "report->reply.last_reading_time()",
        "MUTANT ? kMinTime : ORIGINAL",
    ),
    Mutation(
        "admit_readings_while_the_switch_is_chosen",
        "ingest/primary_admission.cc",
        "last_time > time_limit_",
        "(!MUTANT && ORIGINAL)",
    ),
    Mutation(
        "admit_readings_of_an_ended_revision",
        "ingest/primary_admission.cc",
        "last_time <= end_time",
        "MUTANT || ORIGINAL",
    ),
    Mutation(
        "commit_beyond_a_switch_in_a_later_epoch",
        "control/revision_switcher.cc",
        "driver.set_time_limit(get_next_switch_time());",
        "if (!MUTANT) ORIGINAL",
    ),
    Mutation(
        "choose_a_revision_with_an_old_parent",
        "control/revision_switcher.cc",
        "request.parent_id() != get_newest_revision_id(context_.genesis)",
        "!MUTANT && ORIGINAL",
    ),
    Mutation(
        "refuse_readings_by_an_unconfirmed_revision",
        "twin/live_twin.cc",
        "!batch.has_refusals",
        "MUTANT || ORIGINAL",
    ),
]
