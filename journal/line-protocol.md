# InfluxDB line protocol

## Problem

Telegraf is how OPC UA reaches the twin without code. It treats a response as the
verdict on a whole batch, has no watermarks, and sends nothing while no value changes.
Debian 12 and conda-forge have no Telegraf, so these decisions rest on the source of
version 1.40, and on one run of InfluxData's JavaScript client.

## Decisions

| Decision | Alternative | Why |
|---|---|---|
| Store the good lines, answer 422 | 400 and store nothing; or 503 | Telegraf drops a batch after either 4xx, so only the first keeps the good lines. After 503 it would repeat a late line forever. |
| `source` and `max_disorder` in the URL | Headers | Telegraf keeps the query of its URL, and so does any `curl`. |
| A heartbeat line with the sender's time | An empty request, with the node's time | Telegraf sends no empty request. Its buffer is first in, first out, so a heartbeat in it cannot overtake a reading; the node's clock would, whenever a request is delayed. |
| The sensor follows from measurement, tags and field, with an optional tag map in the nodes' configuration | Ignore the tags, as release 0.1.0 did; or replicate the map | Ignoring tags merged two ovens into one sensor ([connector-formats.md](connector-formats.md)). A file that each node reads at its start needs no replicated state. |
| No v1 `/write` | | That output drops a batch after 401, 403 and 429. |

## Line breaks in strings

Telegraf does not escape a line break inside a string field. Splitting the body at line
breaks would read the rest of such a string as a line of its own, possibly a valid one.
Following quotes without limit lets one unclosed quote swallow the good lines after
it. The parser lets a line continue for 256 bytes past its first break, and if the
result is invalid it refuses only the first physical line.

## Known lines

The decoder's profile was flat: name lookups 14%, the context monitor 8%, tokens 7%. Scanning tokens in bulk and omitting one lookup and two copies changed it from 1.9 to between
1.6 and 1.9 µs a line, which is within the noise.

A sender repeats its lines, so a node now remembers the sensors of each line without its values and its timestamp. It learns only lines whose values all became good readings, and only from a request
whose series the cluster has all confirmed, because those bindings never change. Another quality, an earlier revision's time, or a second series for the sensor in the request takes the full decoder.
An edit of the plant empties the table, which has at most 32 MiB. The fuzzer and each unit test compare the two paths.

The nodes' CPU time in µs for a reading, with five local nodes, 100,000 readings/s of 60,000 sensors and ten gateways; three alternating phases of 4.8 s in each cluster:

| Load average | Program | JSON | Line protocol | Ratio of the medians |
|---|---|---|---|---|
| 200 | Before | 10.0, 8.8, 8.1 | 10.9, 11.0, 11.0 | 1.25 |
| 200 | After | 10.1, 8.9, 8.4 | 9.4, 9.7, 9.1 | 1.05 |
| 90 | Before | 7.6, 8.6, 8.7 | 10.6, 11.8, 11.1 | 1.29 |
| 90 | After | 8.0, 9.4, 9.2 | 9.1, 10.2, 9.5 | 1.04 |

The overloaded server raises the cost that both forms share: release 7ffd00f had measured 6.0 and 9.8 µs. The difference of the two fell from about 2.3 to 0.4 µs.
