# Qualities were lost or invented

Scripts: influx-csv-quality-lost, unrecognized_quality_stored_as_good (the table), oee_quality_field_nulls_values,
empty_register_releases_gate, fault_text_none_keeps_fault. Found by the tests of the connectors.

**Symptom.** Bad values counted as good; an OEE figure, an empty ID register or the alarm text `None` became bad quality.

**Cause.** The InfluxDB reader knew a quality only as a field beside a value. Lists of codes and of missing-value names
included entries with a second meaning.

**Fix.** The InfluxDB reader follows line protocol. A `status` column with 192 and a bad OPC DA code must be named or ignored.
The codes 65 to 91 need a convention. The model's own `parse_body_id` decides what is an empty register. `None` ends a fault
in a row with a good quality, and is otherwise an error, since Python prints a missing value the same way.
A first attempt gave each bad quality tag sequence 1, which made the digest differ from that of the same long table.
An OEE figure of exactly 64, or a multiple of 4 up to 32, still cannot be told from the usual OPC DA codes.

**Tests.** historian_csv_test.cc (`InfluxQualityMayBeATagOrLackAValue`, `StatusWithOpcDaCodesMustBeNamedOrIgnored`,
`EmptyIdRegisterIsNotBadQuality`, `FaultTextNoneNeedsAGoodQuality`) and quality_test.cc.

**Cost.** A third pass over InfluxDB exports (not measured). A source that sends 65 to 91 needs `--quality-codes opc-da`.
