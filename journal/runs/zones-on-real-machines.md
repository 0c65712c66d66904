# Three zones on real machines

**The question.** On one machine `steady` now holds every limit at 100,000 events/s a core. Does the target's 78,000 a core hold over a real network, in three zones, through the loss of a zone and a rolling upgrade?
One machine can't say: its packets cost next to nothing, and its hosts share their cores, so a lost zone takes no processors with it. [The one earlier try](../real-machines.md) at this rate collapsed, with a third of each machine in the network.

**The smallest cluster that answers it** has about 70 cores, so that the largest tenants span hosts and each zone has several: twelve hosts of six cores, and two generators of eight.
