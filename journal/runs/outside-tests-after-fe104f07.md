# Outside tests of the fixes after fe104f07

Three models that wrote none of the code tested the newest builds while the fixes were being made. One took the core, one the clients and connectors, and one the operator's tools.
Each find was shown on unchanged programs, as separate processes, with a script and a control that leaves the trigger out. Every control held. The causes were read, and most were borne out by the control.

This page has the finds, as they were first reported. [The index of bugs](../bugs/README.md) and [the known issues](../../README.md#known-issues) say what became of each.

## The core

| Id | What was seen | It takes | Build, and runs that failed |
| --- | --- | --- | --- |
| COR1 | A pending alert did not fire, and a kept one did not resolve, 100 s after the clock was set right | A clock that is 2 h ahead for 15 s | 36845d6e, 2 of 2. It held at 25e713d0 |
| COR2 | A source's held batch brought 32 of 64 dropped events back, or counted twice | Two paused ingest nodes, while stamps trail after a long stop | 1a192400, 3 of 3, and 25e713d0, 1 of 1 |
| COR3 | A coded block was never read or mended, though each chunk could be rebuilt | One damaged byte in each of three fragments, in neighbouring chunks | 1a192400, 2 of 2 |
| COR4 | All 50 events without ids came back just after their delete, if fe104f07 had stored them | Plain use after an upgrade. It was a gap in WRI2's fix | 1a192400, 2 of 2. It held at 25e713d0 |
| COR5 | 20 of 20 new samples got 400 after the clock was right again | A delete under a clock that had leapt. It came with ADM102's fix | 25e713d0, 2 of 2 |

## Clients and connectors

| Id | What was seen | It takes | Build, and runs that failed |
| --- | --- | --- | --- |
| CLI1 | Of two OTLP points at the same nanosecond, one was dropped with a full success | Plain use. It was a gap in EXT7's fix | 1a192400, 2 of 2 |
| CLI2 | `day = ?` counted 0 in place of 1, with no warning | JDBC's `setDate`, on a field of dates | 1a192400, 2 of 2 |
| CLI3 | The Go client gave a delete 15 s, where it names 30 | Slow checks. It was a gap in DES2's fix | 1a192400, 2 of 2 |
| CLI4 | A delete with a timeout of 60 s got 503 after 4 s | A pause of all query nodes. It was a gap in DES1's fix | 1a192400, 2 of 2 |
| CLI5 | `time::time >= ?` counted 9 in place of 15, with no warning | JDBC's `setTime` outside UTC, or a literal such as `'0900'` | 1a192400, 2 of 2 |

## The operator's tools

| Id | What was seen | It takes | Build, and runs that failed |
| --- | --- | --- | --- |
| OPE1 | The cluster fell to version 3, and 120 documents counted as 190 | A full stop from c1638c7, and then going back to fe104f07 | 0ecec3e6 and 1a192400, 3 of 3 |
| OPE2 | A new host's certificate lacked the balancer's name | Adding a host as the manual says | 0ecec3e6, 2 of 2 |
| OPE3 | A sum of OTLP gauges was 14 in place of 7 | `finalize`, with or without a retry. It came with the fixes of PUB2 and EXT3 | 1a192400, 3 of 3 |
| OPE4 | A host could work with no peer, and could not go back either | Trying the new build on one host of a c1638c7 cluster | 0ecec3e6 and 1a192400, 2 of 2 |
| OPE5 | The same as COR4, found apart from it | The same | 1a192400, 2 of 2 |
| OPE6 | `shardlog delete --timeout` exited 1 | A host that still runs fe104f07. It came with DES2's fix | 1a192400, 3 of 3 |
| OPE7 | `status` succeeded, and every backup failed | The loss of every copy of a tombstone | 1a192400, 2 of 2 |

## What they show

Eight of these 17 finds were gaps in the round's own fixes, or came with them. Three of those showed only with data or hosts from fe104f07, and a fourth at `finalize`. So a fix that changes what is stored needs a test that starts from the last release's data.

The first versions of the scripts for OPE5 and OPE7 held, because they did not reach their triggers. They were changed until they did.
