# A stall of all machines relieved one of them

- **Found by** the model-run test of scale.
- **Symptom:** after 8 s in which all of 32 nodes were disturbed, one lost its LPs for 10 minutes.
- **Cause:** a node reported its stalls as 0 or 1. The first to cross the threshold, or the last to recover, looked like the only slow one.
- **Fix:** `StallMeter` also reports nearly slow, and stops reporting slow after 2 s without a stall, while the others are still nearly slow.
- **Test:** `StallMeterTest.NoMachineIsSlowAloneAroundACommonStall`.
- **Cost:** no node is relieved while three machines are suspended for 2% of the time.
