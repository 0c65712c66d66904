# Q4: Ordinary queries at once took a node to six times its memory, in scratch tables

- Status: fixed
- Kind: crash
- Test: `TestAllScansShareOneBoundOnTheirTables` and `TestALongJunctionReusesItsBuffers` in internal/engine/vector
- Cost: scans that find the shared room taken evaluate each row, which is slower

## How it showed

48 queries with 60 filters each took a node with a budget of 256 MiB to 1,491 MiB.

## Cause

Each scan could have 32 MiB of memo tables, which it kept while it waited for a processor, and its pooled scanner kept them afterwards. An AND or OR also held up to four buffers of 4 KiB for each of its terms.

## Fix

All scans share an eighth of the runtime's limit, and go without tables past that. Charging the query was the other way, but then a table that only saves time could have made it fail. A long AND or OR keeps one buffer. The reproduction peaks at 101 MiB, with every answer 200.
