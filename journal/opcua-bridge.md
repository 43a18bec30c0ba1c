# The OPC UA bridge

This entry was written afterwards, from the code, its tests and the commits e82179d8 and c92f1e65. Those record no measurements
of rejected options, so the alternatives below are the ones that the code's comments argue against.

## Problem

PLCs speak OPC UA, and a plant needed another product between them and the twin. The bridge must lose no value while the
server, the bridge or the cluster is killed, hold the commit point correctly, and sustain 5,000 values/s.

## Design

It is a Python program on `asyncua` and the package's `Writer`, which already batches, retries and holds. One process serves one server.

**The server is the durable queue.** The bridge has no spool of values. It acknowledges a notification only after `Writer.flush` has made its
readings durable, so the server keeps all others. The next connection finds them in `AvailableSequenceNumbers` and asks for them with `Republish`.
A repeated reading has the same sensor and source timestamp, and so is a duplicate.

| Question | Simpler choice | Why it fails | Chosen |
|---|---|---|---|
| Who publishes | The library's loop | It acknowledges on arrival, so a kill loses what the cluster lacks | The bridge's own `Publish` calls, one at a time |
| After a reconnect | A new subscription | It begins with the current values, and drops the queued ones | Resume the session, else transfer the subscription, else count `lost_subscriptions` |
| Is the saved subscription ours | Trust its ID | A restarted server may have given the ID to another client | The ID is saved with a hash of the server's start time, the tags and the intervals |
| Watermark | The bridge's clock minus a delay | It passes the values that the server queues during an outage | `Writer(follows_clock=False)` with `set_complete_time` |
| Complete through when | The time of the newest response, or its `PublishTime` | The server may have assembled the message long before, and some servers set no `PublishTime` | The server's time at the *previous* response without `MoreNotifications`, at most the bridge's clock |
| A tag that the server refuses | Always stop, or always continue | The first ends a running bridge at a PLC update; the second hides a typing error | Stop at the first subscription; later, bad quality and a warning |

The watermark therefore lags by one publishing interval more than the newest value. The server is asked to keep the subscription, and a queue for each tag, for 10 minutes.
A server with a shorter queue sets the overflow bit, which the bridge counts.

The bugs in this design, and their fixes, are in [bugs/opcua_reconnects_and_gaps.md](bugs/opcua_reconnects_and_gaps.md).

## Evidence

`test_opcua_bridge.py` runs against `node-opcua`, an independent implementation. It compares the committed readings with the values that the server has served.

- With 20 tags, the node and then the bridge are killed while values are unacknowledged: once with the saved session, and once without, which forces the transfer.
- With 500 tags at 5,000 values/s, 5 s of values must be committed within 8 s. That is a pass mark; the highest rate was not measured.
- c92f1e65 corrected the test, which did not wait for the new subscription.

## Costs and open points

- `ServerClient` uses session functions that are not public in `asyncua`. A new version of the library needs these tests.
- A server restart loses the values that the server had queued. No client can recover them.
- It has not run against a PLC.
