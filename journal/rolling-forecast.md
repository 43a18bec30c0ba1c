# Reading the forecast at any future time

**Problem.** A speculative read at a future time must return the state at exactly that time, from a forecast that is at
most 60 s old. Keeping every state of an 8 h run is out of the question: it has 87 million events.

| Option | Assessment |
|---|---|
| Answer with the nearest of 32 snapshots | Cheap, but the answer is for another time than was asked. |
| Run from the commit point for each read | No state to keep, but up to 2.7 s of 50 nodes for each move of the dashboard's slider. |
| One node runs the forecast and keeps checkpoints | The large plant fits neither its memory nor 60 s. |
| The forecast is an ordinary run whose workers keep checkpoints; a read is a short run on the same workers | Chosen. |

Only the last was built. It reuses both engines and the run protocol, and a test checks that the digest of a read
equals that of an unchanged what-if to the same time. The checkpoints of two forecasts may use a quarter of the scenario
memory, which sets their spacing: 15 minutes on 80 nodes, 45 minutes on five and 105 minutes on one, for the reference
plant. A read on five local nodes takes 0.1 to 1.9 s. On one node of a busy server, three reads took 2.3 s, 6.5 s and
over the limit of 10 s; we left that, since one node is for development.

**Wrong guess.** We first gave the forecast three workers, expecting 15 s. On one-core machines under load it was
67 s old when we looked, probably because the three were the busiest nodes and the snapshots still undid events. It now gets one
worker for each 6,000 objects, at most half of the cluster, and may share any node, so that long what-ifs cannot delay
it. The next one starts 50 s after the last, less twice the time that the last one took. On five local nodes of a busy
server, the greatest age in 70 s of samples was 41 s.
