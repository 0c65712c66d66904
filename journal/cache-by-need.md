# A cache that holds what is in use

**Problem.** Query nodes' memory rose until it met any budget. At 150,000 events/s the block cache held 3.0 of their 6.4 GB after three minutes, nearly all of it decoded columns.
One plain scan marked a block as wanted for good, and from then on every column that anyone decoded of it stayed. The collector added 60% on top.

**The rule.** Cloud machines price a processor at about 8 GB, so a byte costs 0.125 ns for each second that it is held. As in ski rental, an item should go once holding it has cost what making it again would.

| | To make a byte again | So it stays for |
| --- | --- | --- |
| A decoded column | 1 ns (16 ns a row for 20 bytes) | 10 s |
| A stored column, a third of the size | 2 ns on loopback, 6 between machines | 75 s: rounded up, to outlast a rule's minute |

- Each item has a last day, which a hit moves without a lock. A table of items by that day lets each sweep look only at those that are due.
- A first scan decodes into scratch memory, and only a second within 10 s caches the result. A test holds the engine to keeping nothing of a column.
- The collector's room is a quarter of the live heap, or eight times the part that has pointers, and at most the old 60%.
