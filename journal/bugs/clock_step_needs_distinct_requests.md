# A clock step was missed with coarse or rare watermarks, and an epoch imitated one

- **Found by** the model-run test of the core, on fab1af6.
- **Symptoms.** A source stepped back by 6 s and sent ten requests a second with timestamps in whole seconds. Another stepped back by 3.5 s and
  sent one request a second. Both still held after 18 s, with commit lags of 6.9 and 4.5 s. And a source that lowered its watermarks
  without a late reading became `wrong_clock` after a change of the settings.
- **Causes.** An equal timestamp restarted the series that shows a step. A series needed four requests below the earlier watermark, and a small
  step leaves fewer. A node repeats its last report in each epoch, and the repeat's timestamp counted as that of a reading.
- **Fix.** Equal timestamps leave the series as it is. A series that starts over 0.5 s below the watermark continues above it while the source is
  not current, unless it is only one repeat of an earlier watermark. A repeated report has no reading.
- **Tests.** `SourceTableTest.SeveralRequestsWithOneTimestampShowAClockStep` and the three after it, and `HoldFaultTest.AnEpochDoesNotMakeLowerWatermarksAWrongClock`.
- **Cost.** None.
- **Limit.** A step that does not exceed the interval between requests by 0.5 s, or requests whose delays differ by over 250 ms, look like a source
  that is behind. It holds up to a lag of 2 s + `max_hold`. A false detection would refuse readings, whereas a missed one only delays commit.
