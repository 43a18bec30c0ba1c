# Late readings: sources hold the commit point

**Problem.** A gateway can deliver a 5 s backlog, and committed state must never change. The commit
point cannot both stay within 2 s and wait for that backlog.

| Option | Consequence |
|---|---|
| Fixed lateness of 5 s or more | Every answer is that old, always, and a longer outage still loses data. |
| Fixed lateness of 1 s | The backlog is refused. |
| Rewrite history | Breaks finality. |
| A source that sends watermarks holds the commit point, for a limited time | Chosen. Lag is small while sources are current, and grows only while one is not. |

With 80 gateways that flush every 100 ms, the oldest watermark is always about one flush old. The lag
therefore has a floor of 100 ms plus the gateway's allowance for sensor delay, and the cluster adds
the rest. The allowance trades lag for refusals, which is why both are always reported: 55 ms refused
0.07 to 0.10%, 45 ms 0.12 to 0.14%, and 35 ms more than the permitted 0.2%.

**Rules that are easy to miss.**

- A reading between the commit point and the closed time is not refused at once. If the epoch ends
  before that round commits, the time reopens, and a retry of the "refused" reading would be stored.
- A duplicate is answered only when its original is durable, or a crash could lose a reading whose only
  acknowledgement was "duplicate".
- A node that is cut off must not answer a heartbeat with 200. The gateway would stay with it, the
  coordinator would hear nothing, and the hold would expire through our fault.
- `max_hold` starts afresh after each epoch change and each stall of a round.
- A full disk stops the commit point. At first it only gave 503 while rounds went on. The shared test
  machine's disk then filled up by accident during a checker run: all 80 retrying sources expired after
  10 s, and 738,000 readings were refused as late. Each refusal was explicit, but the fault was ours.
- Our own backpressure must not end a hold either. After a ten-minute stall on an overloaded machine,
  92,891 readings of a holding source were refused. Nodes over their memory budget take only readings near
  the commit point, so a source can fall further behind although it is sending. While any node throttles,
  a source now expires only if it is silent and the commit point is waiting for it.
- The cluster's clock must not trust an old sample. A coordinator that was paused for 120 s read replies that
  had waited in its sockets, and saw the other clocks 120 s behind. The sources' watermarks were just as old
  and "confirmed" that step, so current readings were refused as too far ahead: 6% of the feed, in two of three
  runs. The black-box checker found this; the simulator had not. A sample now counts only if its round
  trip took under a second.
