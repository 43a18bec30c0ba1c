# A change of members exceeds the lag bound on machines that are short of CPU time or memory

- **Open.** Seen once as a stall of 24 s after [a zone's loss](../zones.md#the-lag-under-load), and in simulator seed 23000042 of an earlier build. Scripted tests now show both kinds. No fix was tried.
- **CPU time.** Seven nodes lose a zone of three, and each runs only in a random share of its 20 ms intervals. The highest lag in the next 30 s, over three seeds, was 2.1 to 2.6 s with a share of 50%,
  2.8 to 6.8 s with 30%, 9 to 11 s with 20%, and 18 to 24 s with 10%. With 30% or less, it exceeded 2 s before the loss too. So starvation alone can explain the 24 s, but that run's logs are lost.
- **Memory.** Four of seven nodes are drained. With a budget of 1 MiB, the lag rose from 1.1 s to 1.7 s at 42,000 readings/s and to 3.6 s at 210,000, and was back within 5 s. With 512 MiB it stayed at 1.1 s.
  The least budget of a real node is 64 MiB. 250 seeds of drains from 23000000 pass.
- **Tests.** `ShortageLagTest`, two expected failures.
