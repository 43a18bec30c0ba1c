# A follower's monotonic clock derives future watermarks

- **Found by** a simulator fault for clock jumps.
- **Symptom.** After a jump, a heartbeat without a timestamp got a watermark in the future, so the source's later readings could be `too_late`.
- **Cause.** A follower used its monotonic clock until the next wave, and a lead of up to 2 s then fell by only 10 ms a wave. A fast clock kept that lead.
- **Fix.** Such a heartbeat gets at most the last wave's time. A follower drops a lead that exceeds the wave's possible delay. After a gap of
  over 1.5 s, which may be a jump or a suspension, it reports no time and registers no hold until the next wave.
- **Tests.** The three `ClockSourceTest` cases on followers, the simulator's fault "wrong clock source", and three mutations.
- **Cost.** Those heartbeats' watermarks trail by up to one more wave interval, 100 ms by default. A node that was suspended gives 503 for longer. Neither is measured.
- **Remaining.** A coordinator with such a clock extrapolates up to 75 ms past the time that three clocks have shown. The simulator allows that
  once it has injected this fault. Until the next wave, a shorter jump shifts the timestamps that a follower assigns, as a suspension would.
- **Rejected on paper.** Leaving suspensions out of the cluster's time: after a real one, old requests would count as current.
