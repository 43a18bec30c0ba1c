# A historian file's unit was checked only inside the cell

- **Found by** an independent model-run test.
- **Symptom.** For a sensor in A, `1.5 kA` was refused. `1.5` under the header `weld.current (kA)` was stored, 1,000 times too low, and so it was with a row or a column of units.
- **Cause.** The reader dropped those units before the comparison.
- **Fix.** They get the same comparison, if both are known units. So `(avg)` is still no unit.
- **Test.** `HistorianCsvTest.UnitBesideTheValueMustBeTheSensors`.
- **Cost.** A synonym such as `U/min` for `rpm`, or a phase such as `(C)`, is refused with both units in the message. Comparing only within one dimension would need a table of dimensions, and would miss `l/min` against `m3/h`.
- **Left.** A field `unit` in MQTT's JSON is ignored and counted.
