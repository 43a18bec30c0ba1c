# A primary with an empty or old disk omitted the marks of an outage

- **Found by** an independent model-run test of the core, in 4 of about 85 random rounds, and then by a script.
- **Symptom.** All nodes lost power while a close, or a poller's overdue poll, was not committed. One returned with an empty disk. The sensors of its LPs, 2 of 10, got no mark, and `observed_share` stayed 0.2 instead of 0.
  Without any fault, three drains directly after a close left 1 or 2 of 24 sensors unmarked, in 7 of 10 clusters.
- **Cause.** The bindings of sensors to sources are not in the log. A new member got them up to 250 ms after an epoch's activation, but a primary plans each loss once, in the first wave that names it.
  An old disk had outdated bindings, and a new backup lacked them if its primary failed within that time.
- **Fix.** The last page of a tail's copy has the bindings of its LP, and the receiver stores them before that page. A member that needs no copy has every reading, and so was sent each binding.
- **Options that were not built.**

  | Option | Why not |
  |---|---|
  | Plan again when a binding arrives | The first wave closes the downtime, and the coordinator then drops the loss. |
  | Send the bindings in the fence reply | Every failover would transfer them from each member. A new backup's own reply is a quorum in a log without witnesses, so the start record would need them too. |

- **Tests.** `HoldFaultTest.APrimaryWithAnEmptyOrOldDiskLogsAPendingOutage` and `HoldFaultTest.ANewMemberThatBecomesThePrimaryAtOnceLogsAnOutage`. The finder's script passes 3 of 3 runs with each trigger; it had failed all. The script with the drains passes in 18 of 18 clusters.
- **Cost.** A field in `TailReply`. Each copy of a tail has about 20 bytes and the source's name for each KPI sensor of its LP, and each binding takes 4 more bytes of memory. The time was not measured.
- **Limit.** Records are retransmitted after a link failure, but a changed binding is sent again only in the next epoch. A member that has lost it, copies no tail, and is the primary of that epoch can still plan by the former one.
  That is read from the code. In one scripted attempt, the link failure ended the epoch, and the mark was logged.
