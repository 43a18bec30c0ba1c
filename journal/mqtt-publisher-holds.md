# The bridge waits for overdue publishers

Markers protect what waits in the broker, but not what waits in a publisher. A gateway that buffered
for 5 s lost 40 of 50 readings, whatever `max_hold` was. MQTT does not tell a subscriber who publishes,
or whether a silent publisher is buffering.

| Option | Flaw |
|---|---|
| A larger `--max-disorder` | Adds its whole value to the commit lag, always. |
| Wait for every topic that has been seen | A topic that reports only changes stalls commit. Not built. |
| Wait for every topic with equal intervals | Completions and counters follow the takt, so every stop of a station would stall commit. Not built. |
| **Equal intervals, and an analog value or an unchanged state** | An analog value with a deadband looks the same until it skips an interval. |

Each regular run that ends doubles the length that the next one needs. A value that changes in 90% of
its scans then holds at most 5 times in 300 pauses (`ValueWithADeadbandStopsHolding`).

That bound holds for one publisher. With 200 topics that had deadbands, or bursts of 8 s in 30 s, one of them was always holding: the lag
stayed at 9 to 10 s for the rest of a run of 70 s, against 1.0 s without the wait. So the publishers also learn from each other. When one resumes
without a backlog, every run must be twice as long as its last one. In a simulation of 400 such topics for 30 minutes, the waits then end within
the first minute (`ManyIntermittentPublishersStopHoldingTogether`). A publisher that stops for good teaches nothing, since its silence may be a fault.
The cost: a gateway that pauses without a buffer in its first 10 minutes leaves the others without a wait for as long again.

The limit is in the publisher's timestamps: its newest one plus the interval, less half of `--max-disorder`.
So it follows a backlog that takes many messages. A publisher may also send current readings first, so a
hold outlasts the message that skips the gap by `--max-disorder`, and each message in the gap renews that.

The first version waited for the whole `max_hold` after 1.5 s of regularity. With `max_hold` at 15 minutes,
a script that had published for 9 s stalled commit for as long. Now a wait is at most 30 s longer than the
run before it. The cost: an outage of 10 minutes is covered only after 9.5 minutes of regularity.

## Measurement

`bench/mqtt_backlog.py`: 80 gateways, 30,000 readings/s, Mosquitto 2.0.11, five local nodes, all gateways
silent for 5 s. The machine had 32 cores, and other load.

| Version | Missing readings | Median lag before | Lag under 1 s after |
|---|---|---|---|
| 7ffd00f, one run | 287,677 of 750,000 | 567 ms | 4.8 s |
| With the wait, three runs | 0 of 740,000; 40 and 0 of 750,000 | 557, 574, 568 ms | 8.5, 3.9, 3.1 s |

The export of the run with 7ffd00f and of the second run began after their first 40 readings, an error of the script.
The bridge uses 45% of one core at this rate, which limits how fast it catches up.

## Limits

- A restart of the bridge forgets the publishers. `--reconnect-grace` covers 3 s of that.
- A publisher that is idle for part of each period, and stalls within one burst of messages, loses the rest of that burst.
- During a wait, a will of another device takes effect at the watermark, and so earlier than it arrived.
