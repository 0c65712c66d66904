# Faults on real machines

**The question.** Does 78,000 events/s a core hold over a real network, in three zones, through the loss of a zone, a hung disk, an upgrade from c1638c7, a partition and a loss of power?
One machine can't say: its packets cost next to nothing, its hosts share a disk, and nothing there drops writes that were not synced. Twelve hosts are the fewest whose disks hold five minutes of that rate on 72 cores.

**A further question, for 64 hosts.** Are 18 log nodes enough for 40M events/s, and do hosts that give up their work for stolen time set off a cascade when the others are two thirds busy? Both depend on the number of hosts, so no smaller cluster says.
