# Where the time goes at full size

**The question.** At 3,000 tenants and 40M events/s on 512 cores in three zones, what does an event cost beside the least that the machines could need, and what breaks first?
One machine can't say: its packets cost next to nothing, and it has neither 64 hosts' connections nor their slowest one. The question names the size, so no smaller cluster answers it.
