# The MQTT bridge

## Acknowledging after durability

A broker forgets a QoS 1 message at the PUBACK, so that must wait for the cluster.
Neither C client in Debian 12 has a call for it. From their sources:

| Client | When it acknowledges |
|---|---|
| Paho C 1.3.12 | Directly after it has queued the message for the application |
| libmosquitto 2.0.11 | It queues the PUBACK *before* the message callback, and normally writes it at once |

So blocking in the message callback does not help with either. But in libmosquitto,
after `mosquitto_threaded_set`, queued packets leave only in `mosquitto_loop_write`.
So the bridge runs its own loop: read a batch, make it durable, and only then write.
Writing an MQTT client was the alternative, with TLS, properties and keepalive.

This relies on behaviour of the library, so a test holds it: the nodes are paused,
the bridge reads messages, and then all are killed. With the write allowed earlier,
that test fails.

The cost is that all received messages are acknowledged together, and that the library's
keepalive waits too. So the bridge writes its own two-byte PINGREQ, and goes on reading
during a stall; see bugs/mqtt-stall-drops-qos0.md. MQTT 5 is
required because its Receive Maximum lets a batch have 10,000 messages; Mosquitto's
default window is 20.

## The watermark

| Option | Flaw |
|---|---|
| Clock minus `max_disorder` | After a restart it passes the backlog that waits in the broker. Tried as a mutation: the backlog test fails. |
| Newest timestamp minus `max_disorder` | Stalls the plant when nothing is published; one fast clock makes all other devices late. Not built. |
| **Markers through the broker** | Needs one more topic, and about 20 messages/s. |

The bridge publishes its time to itself. When a marker returns, what the broker had
queued before it has been delivered. That assumes one queue for each client, as in
Mosquitto; MQTT itself orders only within a topic. While the broker is down no marker
returns, and the source holds. bugs/mqtt-backlog-expires-hold.md and
bugs/mqtt-grace-expires-hold.md have the rules for the time without markers.

The bridge does not close its source at SIGTERM. Closing would turn each restart's
backlog into refusals; not closing costs a stall of `max_hold` at the last stop.

## Sparkplug

- An NDEATH is the will of the connect, so its timestamp is useless. The arrival time
  is wrong too: if the bridge lags, it is after the next birth, and the sensors would
  stay bad. The death counts just after the watermark, or with the next sequence at
  the last value's time.
- A birth restates values. At their own timestamps they are late, and the twin would
  never learn of a fault that began while the node was offline; so they count at the
  payload's timestamp. For `cycle_complete`, `body_id` and `verdict` that would invent
  an event, so births skip them.
- Aliases are forgotten at each reconnect and each sequence gap, since a missed birth may have changed them.
  A refusal is better than a value on the wrong sensor.

## Overlapping and stale subscriptions

Mosquitto delivers a message once for each matching subscription, and a persistent session
keeps the subscriptions of earlier runs. MQTT cannot list them.

| Option | Flaw |
|---|---|
| Drop a message that equals the previous one | Two real completions have the same payload. |
| Accept only the copy for the first matching filter | Loses the backlog that was queued under an earlier filter. |
| Start a clean session when the filters change | Loses the same backlog. |
| **Subscription identifiers: an equal message with an identifier not yet seen is a copy** | Stale subscriptions still cost traffic; they are counted as ignored. |

That stopped the bridge for good on RabbitMQ, which sends one copy with all identifiers, as MQTT
allows. libmosquitto 2.0.11 rejects the packet as a duplicate property, at each redelivery too.

| Option | Flaw |
|---|---|
| Merge overlapping filters into one | Does not cover the subscriptions of earlier runs, and may exceed the ACL. Not built. |
| Drop the identifiers after that error | A broker that stores them with the message repeats the error. Not built. |
| **Probe the broker on a second connection, and use identifiers only if it sends copies** | One more filter for the ACL. If the probe fails, the bridge warns and uses none. |

On RabbitMQ with `--will-topic`, 6 of 6 readings are stored, against 1.

## Redelivery without a timestamp

With `--use-arrival-time` a redelivery got a new time, and so counted a second job.

| Option | Flaw |
|---|---|
| Derive the time from the next marker | The marker may be behind the broker's window, which opens only with an acknowledgement. Not built. |
| Remember the last batch in memory | A killed bridge is the usual cause of a redelivery. Not built. |
| **A file of packet identifier, hash and time, written before the readings are sent** | One durable write for each batch with such values. |

Identifier and hash do not suffice, since identifiers are reused and every completion has the
payload `1`. The DUP flag decides. libmosquitto shows it only in its log text, so
`test_redelivery_keeps_its_arrival_time` holds that assumption.
bugs/mqtt-restart-resets-sequence.md extends the file to every bridge.

## Sparkplug sequence numbers

A gap made the aliases invalid at once, so two swapped messages, or a filter on one device,
refused everything until a rebirth. A message up to 32 ahead now waits 250 ms, and the watermark
waits with it. The timeout is short because it adds to the commit lag. A QoS 1 message waits only
within its batch, since it would be acknowledged before it is durable. Ignoring gaps for a narrow
filter would bring back the wrong alias after a lost birth, so the bridge subscribes to the whole
edge node instead.

## Found by the kill tests

The bridge used to exit if no node answered at its start. After a power cut it may
start first, and the commit point waits for it, so now it waits for the cluster.
