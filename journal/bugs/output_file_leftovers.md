# `--output` left temporary files, and `--csv /dev/stdout` was overwritten

- **Found by** the model-run test of the fixes for commands.
- **Symptoms:** each failed write left another partial file, and a name of 240 bytes failed. With standard output redirected to a file,
  the report of `what-if` overwrote the start of its CSV.
- **Causes:** the temporary name extended the user's, and nothing deleted it. `/dev/stdout` was opened again, with an offset of its own.
- **Fix:** `write_output_file` uses a short random name, deletes it after a failure, and prints if the path is standard output.
- **Tests:** `test_failed_output_leaves_only_the_former_file` and `test_what_if_csv_follows_the_report_in_redirected_output`.
- **Cost:** none.

The test of that fix found the CSV in the middle of the JSON report if standard output is a pipe, which `std::filesystem::equivalent` does not
compare. `write_output_file` now flushes standard output first (`test_what_if_csv_follows_the_report_in_a_pipe`).
