# Dense readings exceeded memory_budget

- **Found by** the model-run test of the fixes for tails.
- **Showed** as 386 MiB of growth, with a budget of 128 MiB, for 2 million readings within 2 ms.
- **Cause:** the horizon moved in steps of 100 ms, and queued all readings of a step in the engine.
- **Fix:** a step ends where an LP has its share of the engine's budget. The growth is 100 MiB.
- **Test:** `test_readings_within_two_milliseconds_stay_within_the_budget`.
- **Cost:** the readings of a step are iterated twice; not measured.
- **Remaining, from the code:** a step cannot divide one timestamp, and readings before the horizon enter the engine at once.
