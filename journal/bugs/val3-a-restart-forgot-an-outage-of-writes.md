# VAL3: A restart made rules forget an outage of writes

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test of this round's fixes
- Test: `TestNoAlertResolvesBecauseTheClusterTookNoWrites` in internal/alert
- Cost: heartbeats and the file of coverage have an entry for each dataset whose writes failed in the last two minutes. fe104f07 passes over it

**How it showed.** The blob nodes were down for 40 s, and then all nodes were restarted. An alert that still held was resolved, and fired again.

**Cause.** Only the time without ingest nodes went with the coverage. A dataset's failed writes were kept in memory alone.

**Fix.** Those go with the coverage too. A stall and a later time without ingest nodes still count as two outages, each with its own hold.
