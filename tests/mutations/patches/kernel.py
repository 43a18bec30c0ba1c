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
]
