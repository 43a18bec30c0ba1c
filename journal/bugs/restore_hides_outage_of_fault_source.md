# After a restore, a gate's return counted another source's silent `fault` sensor as observed

- **Found by** a review of [an earlier fix](outage_counts_as_observed.md), and reproduced by an independent model-run test.
- **Cause.** A backup lacks the sources of sensors, and a restore marked each sensor as sharing its gate's source.
- **Fix.** It marks each sensor that is no gate as having another source.
- **Cost.** After a restore, a `fault` or `running` sensor that reports only changes stays unobserved until its next value, even beside its own gate.
- **Test.** `test_gate_ends_no_other_outage_after_a_restore`.

## A sensor that was already in an outage

A further independent model-run test showed that the restore skipped a `fault` sensor whose last value was a mark. Any gate could end that earlier mark, so the station counted as observed.
Only a gate with bad quality is now skipped. The test's variant `is_source_deleted` fails without that.
