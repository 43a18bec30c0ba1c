# Losses by cause blamed a feeder for the body line's stop

- **Found by** an independent model-run test with one known cause.
- **Symptom.** 10,740 of a feeder's 13,000 blocked seconds were charged to itself, as slow, although it was the fastest station and never failed. Waits for a pool that was off shift counted as slow too.
- **Cause.** A station without a body blocks nothing, so it gave no cause. An assembly does block its components. A pool was always taken for running.
- **Fix.** A blocked feeder follows the assembly's starving cause, and a station that lacks a carrier reads the pool's status. History of earlier model versions keeps its answers.
- **Tests.** `LossesTest.StopOfTheBodyLineIsChargedAtTheFeeder` and `StoppedPoolIsNotSlow`.
