"""Mutations of src/ingest."""

from mutations import Mutation

MUTATIONS = [
    Mutation(
        "repeat_abandoned_change",
        "ingest/reading_router.cc",
        "if (batch.check_awaited)",
        "if (!MUTANT && batch.check_awaited)",
    ),
    Mutation(
        "reply_before_activation",
        "ingest/primary_admission.cc",
        "!is_activated_ ||",
        "!MUTANT && ORIGINAL",
    ),
    Mutation(
        "admit_change_of_earlier_epoch",
        "twin/admission_dispatcher.cc",
        "request->message.has_epoch() &&",
        "ORIGINAL !MUTANT &&",
    ),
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
    Mutation(
        "resend_over_newer_reading",
        "ingest/resend_planner.cc",
        "newest->get_original_time() > candidate.time",
        "ORIGINAL && !MUTANT",
    ),
    Mutation(
        "forget_resends_of_last_epoch",
        "ingest/primary_admission.cc",
        "if (reading.value.is_resent()",
        "ORIGINAL && !MUTANT",
    ),
    Mutation(
        "judge_clock_by_derived_watermark",
        "ingest/reading_router.cc",
        "batch.derived_watermark.clock_time",
        "(MUTANT ? batch.get_watermark() : ORIGINAL)",
    ),
    Mutation(
        "count_waiting_against_hold",
        "ingest/reading_router.cc",
        ".is_request_unfinished = true};",
        "ORIGINAL if (MUTANT) report.wait_duration = 0;",
    ),
    Mutation(
        "advance_watermark_over_undecided_readings",
        "ingest/reading_router.cc",
        "!submission.is_decided[index]",
        "ORIGINAL && !MUTANT",
    ),
    Mutation(
        "keep_gate_sources_in_memory",
        "ingest/gate_sources.cc",
        "unstored_sensors_.empty()",
        "ORIGINAL || MUTANT",
    ),
]
