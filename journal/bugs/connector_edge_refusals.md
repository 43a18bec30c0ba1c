# Valid input that a connector refused or split

Found by the model-run test of the connectors. No cost was measured.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A series with a robot that named its sensor outright was refused if the tag map also had that sensor; 37eeff9 stored it | Its full tag without the robot was checked as a short name | Only another robot conflicts with it | `SeriesWithARobotMayNameAMappedSensor` |
| An integer below -2^63 failed a whole MQTT message as invalid JSON | Only positive integers were quoted before parsing | The sign is skipped | `LargeNegativeIntegerInvalidatesNoOtherValue` |
| The Python writer got a `conflict` for `0.0` and `-0.0`, or `1` and `True`, at one time | They are equal in Python, so they got one sequence | It compares as the cluster does | `test_sequences_distinguish_values_as_the_cluster_does` |
| `import` made two calendars of an empty first cell and `Default` | The implicit name `default` was no known spelling | It is recorded | `ReportsASecondSpellingOfTheImplicitCalendar` |
| JSON with a `robot` of `null` or `""` was refused as another series | The empty name was a robot | It is omitted, as in CSV | `EmptyFieldNamesNoRobot` |
| `import` made two areas of `Body Shop` with one space and with two | Only case and Unicode forms were folded | Repeated spaces are too | `ReportsAnAreaThatDiffersInRepeatedSpaces` |
| `1e999` failed a whole MQTT message as invalid JSON | The parser refuses a number that overflows a double | It is bad quality, like `Infinity` | `OverflowingExponentIsBadQuality` |
