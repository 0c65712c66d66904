# SJ2: A tenant's Alertmanager could fill a query node's memory with its list of alerts

- Status: fixed
- Kind: security
- Test: none. Nodes [no longer read](../owed-ends.md) an Alertmanager's list
- Cost: A node reads a tenant's listings of over 1 MiB one at a time

**How it showed.** On real processes. Eight rules had four targets each, at a receiver that answered [RP1](rp1-a-late-firing-outlives-its-end.md)'s `GET` with endless alerts of 900,000 labels. Within 40 s a query node that was given 768 MiB had used 1,039 MiB.

**Cause.** A tenant may have 16 readings under way, each of an alert of up to 10 MiB, and each decoded its labels into a map of many times that size.

**Fix.** Labels and annotations are only sent back, so they stay text. A reading that passes 1 MiB waits for its tenant's one turn for long ones. The same run then peaked at 190 MiB.
Such a receiver can still keep about one core busy with parsing.
