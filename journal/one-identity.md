# An event is identified by what was sent

**The problem.** Whether an event was a repeat depended on things that its sender had not chosen, or did not mean: the spelling of an array ([PUB1](bugs/pub1-spelling-decided-a-repeat.md)), a refusal's text ([WRI3](bugs/wri3-a-stand-in-counted-twice.md)), the events that a limit had selected ([WRI1](bugs/wri1-a-raised-limit-doubled-a-request.md)), and which check came first ([WRI5](bugs/wri5-a-stored-batch-was-refused-at-a-quota.md)). The [marks](marks.md) that fe104f07 stored had to be recognized still, and a row has only one.

## Two ids for an event

| Option | Result |
| --- | --- |
| Store arrays and times in one spelling | It changes what queries return. Not built. |
| Keep the old mark, and compare values when a row has the same time | The `_id` is not stored, so each candidate row must be read and hashed again. Not built. |
| Claim both ids | It needs no new format, but halves the room for claims. Not built. |
| **Store and claim the new id, and only check the old one** | Chosen. |

Checking is enough because a shard that has heard of version 5 voids the claims of version 4, so the set of old ids no longer grows. A lookup seeks both, and counts a row with either as the event. An event that has no array, and whose time is in `time`, has one id, as has one whose arrays are already compact and sorted.

## The time by which a request is doubted

| Option | Result |
| --- | --- |
| Doubt a batch if any of its times is a forgotten one | It would also mend what fe104f07 stored. But each request with one late event would need a lookup, and would fail with an unreadable block. Not built. |
| Make the receipt again from the mark | The rows do not say which limits selected them, and a receipt that said "all" would acknowledge events that were refused. Not built. |
| **Remember the request's latest time, and ask for all times only when a request can't be saved as it is** | Chosen. The usual path does not change. |

## Cost

`go run ./bench/marks -baseline fe104f07 -loads backfill -events 1500000 -- --memory 256MiB` ran the builds alternately, with the cluster and the senders on three cores of a busy machine. The second row is the same load with its time as text in `@timestamp`, so that every event has two ids. CPU is in µs an event.

| Time in | All nodes, fe104f07 | All nodes, now | Ingest node, fe104f07 | Ingest node, now |
| --- | --- | --- | --- | --- |
| `time` | 11.0, 11.3, 12.7 | 11.5, 12.1, 11.8 | 3.3, 3.5, 4.0 | 3.7, 4.0, 3.8 |
| `@timestamp` | 12.2, 13.1, 12.2 | 14.1, 15.0, 15.1 | 3.9, 3.9, 3.6 | 4.8, 5.5, 5.6 |

An event with two ids adds 16 bytes to its claim's record. Blocks and the log nodes' tables of claims do not grow. An ingest node holds 16 more bytes for each event with an id while it saves it. Events without ids pay 4 bytes for each array while their block is built, which was not measured.

A dataset that has never had a claim of version 4 needs no second id, but its home does not say so yet. That would win most of the second row back.

## Tests

`TestEventsCountOnceByEveryWayInAndStayGone` in internal/gateway/elastic runs keyed batches, `_bulk` with and without ids, syslog, and sifted requests with and without span ids. It crosses them with deletes, replacements, drops and changes of width, and with tries that race, come after the key window, are batched anew or respelt, or meet other limits. It found one bug in the first version of this work, and about 390 seeds passed after that was fixed. It has no UUIDv7 keys, sources, samples, expiry, compaction or held tries.

`TestStoredMarksOfIDs` pins both kinds of id. Its marks of version 4 equal those that fe104f07's code gave the same requests.

## What is left

- The two sifters, in `gateway/elastic` and `gateway/intake`, are still two. They share the step that asks for marks.
- After the key window nothing says when a request arrived. So an event of it that has neither an id nor a time is taken for stored, also if a limit had refused it and has since been raised.
