# A sink with a reader shipped two parts for one sighting

- **Found by** `TrackingPropertyTest.FaultlessReaderOfTheSinkGivesTheTrueOutput`, and traced in the model-run test of the tracking fixes.
- **Symptom:** with faultless readings, the output of 22 of 96 random plants was off by more than 3 jobs, from -5 to +18.
- **Cause:** the sinks' readers had counted every body, but wrote off 473 passages as lost reads. Other gates had forced 186
  of them. The others were not forced: 125 parts passed before the first reading, and the rest while a sighting was pending.
  When a lookup, claim or search had to be repeated, the sink shipped the admitted part meanwhile, and the retry took another one.
- **Fix:** a sink keeps an unsighted part while it has a pending sighting. Then 12 plants are off, from -5 to +12.
- **Test:** `TrackingPropertyTest.SinkShipsOnePartForASightingThatItRetries`. Its plants were off by 7, 12 and 17.
- **Cost:** such a part ships after the retry.
- **Open:** a reader adopts a body while the model still holds a part for it. That part is later pushed past the sink's
  reader, which cannot tell it from a lost read. The two plants with too few jobs were not traced. The first test expects
  these failures and bounds them.
- **Failed,** each without the fix: withdrawing every part that is forced into the sink left 21 plants off, one by -119.
  Withdrawing only those without a real ID, or only as many as the sink had adopted, also left 21. Withdrawing
  the admitted part when the sink adopts a body left 22, and with the fix 12.
