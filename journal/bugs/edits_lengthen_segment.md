# edits_lengthen_segment, large_tail_stalls_failover, long_segment_stops_failover

- **Found by** the model-run code review, and with a long `segment_duration` and no edit by the model-run test of recorded requests.
- **Showed** after a dozen quick plant edits: nothing was sealed for minutes, nodes exceeded their budget, and a failover took up to 65 s.
- **Cause:** each switch used up a segment index, but segment k still ended k + 1 durations after the origin. A recovery then encoded, sent and
  decoded all states of the long tail in one piece.
- **Fix:** a switch with `has_index_offset` shifts the indexes after it, so no segment exceeds `segment_duration`. Stored switches lack the
  flag and keep their boundaries. A recovery copies changes and events in pages.
- **Tests:** `SegmentLayoutTest.SwitchesEndSegmentsWithoutGapsOrOverlaps`, `KeepsTheLongSegmentsOfStoredSwitches` and
  `TailPagesTest.HistoryTravelsInPagesOfBoundedSize`.
- **Cost:** new fields in `VersionSwitch`, `Reset` and the recovery messages, and one round trip for each 256 KiB of a tail's history. Speed was not measured.
