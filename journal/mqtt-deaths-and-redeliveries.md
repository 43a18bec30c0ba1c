# Deaths, redeliveries and denied messages in the MQTT bridge

Each of these had a heuristic that failed in some case. One rule replaces each.

| Problem | Before | Now |
|---|---|---|
| A restart lost a death that the cluster had not decided | Inferred from the saved watermark, which a bridge without a hold lacks | The state file has each death and correction until it is decided |
| A will followed a name that passed to another sensor | Indexes of the bridge's own, matched by name | The cluster's permanent index. The saved name validates it, since a restore or another cluster reuses indexes. |
| A will overrode another connector's value | Nothing | A death has `original_time`, its device's last reading. The primary stores nothing if the sensor has a value between the two. |
| Completions without a time merged after a pause | Times spread over the pause, which needed a hold and the whole backlog in memory | Until the next marker they have a sequence that the quarter-cycle rule skips. The next event has it too, since it may follow the backlog at once. |
| A redelivery that equals a new message was dropped or stored twice | A guess | The first delivery's readings are sent again, and the message is a `conflict` |

A marker is published after the acknowledgements of all earlier messages. So its return proves that a broker
which renumbers packets will not deliver those again, and only later ones can cause a conflict.

After a power loss the state file can lack the last seconds. A death then looks superseded by the bridge's own
later values, and is not stored. The expiry of the hold still gives the gates bad quality.

## Denied messages

Mosquitto 2.0.11 closes the connection after a denied PUBLISH, also with QoS 0. The bridge published the refusal
again at each reconnect, and stored 180 of 400 readings with QoS 0, at a lag of 18 s.

| Option | Result |
|---|---|
| Drop the denied refusal | Each later refusal still costs a reconnect and its grace. Not built. |
| Stop publishing after a denial | One oversized message would end all refusals. Not built. |
| **A second connection, on a thread of its own, for refusals and rebirth requests** | 400 of 400, at a lag of at most 1.0 s |

Markers must use the first connection. After their denial the bridge puts them into its own queue.

## Intermediate authorities

libmosquitto accepts an `SSL_CTX`, to which it can add its defaults. That was tried first, and failed every
handshake: version 2.0.11 initializes the index of its verification data only when it creates the context.
So the bridge sets up the whole context.
