"""Mutations of src/ingest."""

from mutations import Mutation

MUTATIONS = [
    Mutation(
        "let_closed_time_fall",
        "ingest/primary_admission.cc",
        "void PrimaryAdmission::record_commit(Time time) {",
        "ORIGINAL if (MUTANT) closed_time_ = time;",
    ),
    Mutation(
        "acknowledge_duplicate_before_original_is_durable",
        "ingest/primary_admission.cc",
        "  // A duplicate or a conflict also waits",
        "if (MUTANT && admitted.empty()) return finish_if_decided(id); ORIGINAL",
    ),
    Mutation(
        "refuse_as_late_without_covering_history",
        "ingest/primary_admission.cc",
        "reading.time <= tail.checkpoint.snapshot.time",
        "ORIGINAL && !MUTANT",
    ),
    Mutation(
        "refuse_as_late_before_commit",
        "ingest/primary_admission.cc",
        "request.latest_refused_time <= commit_time_",
        "(ORIGINAL || MUTANT)",
    ),
]
