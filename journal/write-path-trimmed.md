# The write path at full size: late acknowledgements, and copies of dying blocks

**Problem.** At 40M events/s on 64 hosts, 8d5259aa's acknowledgements had a p99 of 540 ms, where the limit is 500. Its ingest nodes took 1.60 µs an event and its blob nodes 0.69. Disks were written 230 bytes an event, and need 164.
