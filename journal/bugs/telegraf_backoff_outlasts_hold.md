# Telegraf's retries outlasted its hold

Covers telegraf_backoff_outlasts_hold and telegraf-example-loses-hold, found by the model-run tests of the connectors.
Telegraf was emulated, and its behavior read from `plugins/outputs/influxdb_v2` at d90e59a. It was not run.

- **Backoff.** After its n-th 503, Telegraf skips a URL for n * n / 40 s, up to 60 s. After a long cold start, 2,160 readings were `too_late`.
  It retries a 500 at its next flush, so a node now answers the `User-Agent` `Telegraf/` with 500 instead of 503, whatever the cause.
  The test is `test_telegraf_gets_no_status_that_delays_its_retry` in `tests/end_to_end/connectors/test_influx_series.py`.
  The cost is that Telegraf no longer backs off from an overloaded node; not measured.
- **Rejected.** Delaying the 503 beyond Telegraf's timeout, which a node does not know. A hold of 60 s after each 503, which a dead source would get too.
- **Silent nodes.** Each flush goes to a random URL, and six timeouts of 2 s in a row exceeded `max_hold`. No node can prevent that, since none
  that runs sees a request. The example now has five URLs and 750 ms, so it takes about 15 in a row. With two silent nodes, the computed
  probability after each success falls from 0.09 to 1e-6; it is not zero. A link must now carry a batch within 750 ms.
  The emulation ran for 80 s with a highest lag of 5.8 s instead of 23.5 s. The project has no test of its own for this.
