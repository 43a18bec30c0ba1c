# Commands misreported an outage or lost output

change_hides_accepted_request, what_if_command_fails_in_failover, lost_output_exits_with_0 and output_replaces_other_files.

- **Found by** the model-run test of the operator's tools.
- **Symptoms.** When its node restarted, `change` exited with "Connection refused" after the acknowledgement, and the repeated command applied `+5s`
  twice. `what-if` through a healthy node failed in a failover of the scheduler. With standard output on a full disk, commands exited with 0 and
  left an empty file. `--output` and `--csv` deleted the user's `PATH.new`, and replaced a symbolic link.
- **Causes.** Only `plant apply` and the polls of `what-if` repeated a request. `main` never checked standard output. User paths went through
  `write_file_durably`, which owns the name `PATH.new`.
- **Fix.** These commands share `request_until_decided`. `what-if` sends a `request_id`. An error of `change` or `orders` says whether the request is
  accepted, with its time. `main` flushes and checks standard output. `write_output_file` has a temporary name of its own, and writes through anything but a regular file.
- **Tests.** `tests/end_to_end/operations/test_command_failures.py`.
- **Cost.** One request for `/healthz`, so that a wrong URL fails at once; a command now takes 20 s to report a lasting outage.
- **Left.** If the response to a change without `--time` is lost, only the node knew its time, so the command reports an unknown outcome.
  A time from the client's clock would lose the order between requests.
