# A counter's recovery of quality had no effect

Found by the test of the connectors.

**Symptom.** Good, bad and good quality at one timestamp, as Telegraf sends them, got 204. The gate stayed released, and
the twin produced while the counter stood still.

**Cause.** The third line is a duplicate, and `ResendPlanner` never repeated a count, since an old count after a newer one is a reset.

**Fix.** A count is resent if the sensor's newest reading is bad quality with the same original time. A newer count that
precedes the resend is repeated after it, and the gate ignores a lower resend at the time of its last reading. A resend that
ends bad quality keeps the gate's `reading_time`; otherwise a second bad quality at that timestamp would count as outdated.
A first attempt used the resend's original time, which the model does not see on good values, so it goes by the sequence.
Earlier releases never resent a count. Their history differs only if a client gave counts a sequence from 4278190080 in those two situations.

**Test.** tests/end_to_end/tracking/test_counter_quality.py.

**Cost.** A duplicate or late count now searches the LP's tail, as a state does (not measured).

**Open.** Readers and completion bits stay released until their next value. Repeating their value may invent an event, and a
string has no room for an original time.

**Fixed since.** The gates of readers and completion bits close again too; see [quality_recovery_leaves_reader_released](quality_recovery_leaves_reader_released.md).
