# The new protocol on many machines

**Question.** With 24 nodes on one 32-core host, stage 1 meets its target. That run cannot show whether it holds on 80 machines with one core each. There, over three times as many
nodes stall, so epochs are more frequent, and each epoch's fan-out, TLS and the network share the core of the coordinator and the relays. 80 machines and one client are the
smallest cluster that answers this.
