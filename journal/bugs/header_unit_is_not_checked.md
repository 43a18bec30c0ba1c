# A historian file's unit was checked only inside the cell

- **Found by** an independent model-run test.
- **Symptom.** For a sensor in A, `1.5 kA` was refused. `1.5` under the header `weld.current (kA)` was stored, 1,000 times too low, and so it was with a row or a column of units.
- **Cause.** The reader dropped those units before the comparison.
- **Fix.** They are refused if a small table has them and the sensor's unit as different scales of one quantity.
- **What failed.** Refusing any two known units that differ, as in a cell. A further independent model-run test had 25 of 25 ordinary headers refused, such as `U/min` for `rpm`, and the phase `(L1)`.
- **Test.** `HistorianCsvTest.UnitBesideTheValueMustBeTheSensors`.
- **Left.** Units outside that table are not compared. A field `unit` in MQTT's JSON is ignored and counted.
