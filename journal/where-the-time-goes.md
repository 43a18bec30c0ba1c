# Where the time goes

**Question.** Where does the main job's lag go on 80 machines, what did the fixes since 436a7b59 cost there, and why do five machines fall behind at 300,000 readings/s?
One 32-core host cannot run 80 nodes under what-ifs, and only real machines have the network's work on the node's core. 80 and 5 one-core machines, each with a client, are the smallest clusters that answer this.
