"""Mutations of src/kernel."""

from mutations import Mutation

MUTATIONS = [
    Mutation(
        "keep_held_outputs_of_cancelled_event",
        "kernel/time_warp_rollback.cc",
        "for (const Transmission& held : annotation.held_outputs) cancel_output(held);",
        "if (!MUTANT) { ORIGINAL }",
    ),
    Mutation(
        "identify_transmission_by_event_key",
        "kernel/time_warp_implementation.h",
        "next_serial_++",
        "MUTANT ? (event.send_time * 64ULL + event.index) % (1ULL << 62) : ORIGINAL",
    ),
    Mutation(
        "revise_history_from_due_time",
        "kernel/history_recorder.cc",
        "revise_history(transmission.send_time,",
        "revise_history(MUTANT ? transmission.time : transmission.send_time,",
    ),
    Mutation(
        "keep_history_of_undone_events",
        "kernel/time_warp_rollback.cc",
        "record->change_size > 0",
        "ORIGINAL && !MUTANT",
    ),
    Mutation(
        "count_batches_without_their_send_time",
        "kernel/batch_exchange.cc",
        "minimum_send_time_ = std::min(minimum_send_time_, send_time);",
        "if (!MUTANT) ORIGINAL",
    ),
]
