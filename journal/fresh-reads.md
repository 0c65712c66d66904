# How reads stay fresh and monotonic

## The problem

An answer must cover every batch and delete acknowledged before it was asked for, and report no position below an earlier
answer's, whichever nodes are asked and with no state in the client. Three things work against that:

1. Query nodes follow the logs at different speeds, and one may have been paused for an hour.
2. The list of a dataset's shards changes, and a node's idea of it may be old.
3. Retries and hedges put two replies for one shard in the air, at different positions.

## 1. Ask the log, every time

For each shard, the node that reads it asks the log what is committed, *after* the request has arrived, replays to there, and
takes one snapshot (`leaf/snapshots.go`). The log confirms that position with a quorum. Whatever was acknowledged or reported
earlier was committed earlier, so it is at or below the answer. One mechanism gives both promises, and no clock has a part in it.

Not built, as each fails by argument:

| Option | Why not |
| --- | --- |
| Answer from whatever has been replayed | Two nodes disagree, so positions go back. |
| Have the client send its last positions | The API rules it out, and it would not cover other clients' batches. |
| Send each shard's queries to one node only | Monotonic until that node fails over, and never fresh. |
| Reuse the last confirmed position for a few milliseconds | A batch acknowledged in those milliseconds is missed. |

The price is a quorum round on every query, and a refusal when the log can't be reached even though the data is at hand. All
of a request's shards are asked at once, so that they share rounds.

## 2. The home shard's word, from this same query

Only the home shard knows the read set. The dataset grows there before any new shard takes a batch, so a fresh snapshot of it
lists the shard of every acknowledged batch. Waiting for it first would put two rounds in a row in every query. So the
coordinator reads the span that it saw last, home included, and checks it against the home's reply (`readset.go`):

- Right: done, in one round.
- Too small: it reads the rest. Those snapshots are later still, so they are fresh too.
- Too large: it starts again. The extra shards would not make the rows wrong, but `positions` would list shards that the
  dataset no longer has, and a node's merged reply can't be taken apart.
- No guess: it asks the home shard for the span alone. Guessing one shard and topping up would put two *scans*
  in a row. With 1,500 coordinators and 3,000 tenants, having no guess will be common.

The home's word comes from its snapshot and not from its scan, so a lost block in the home shard still allows a partial answer.
If its log can't be read, the query is refused. The API would also allow a partial answer that names every shard which *might*
hold the dataset, but that is up to 8,192 shards, most of which never did.

## 3. A second try races for exactly the first one's shards

A node merges all its shards into one reply, so "take the first reply for each shard" does not work: a hedge splits a node's
shards over several others, and by the time the first node's reply arrives, part of it may already be counted. Instead, a try
is settled either by its own reply or by the *whole* of its second try, which is settled the same way (`fanout/hedge.go`).
Before an answer is made, `checkCover` checks again that each shard is there once.

Inside a node it is the same. Blocks of all shards go into one partial result per goroutine, so a block that can't be read
spoils it. The node then scans again without that shard, or from a newer snapshot if the block was replaced. That makes the
rare case pay, in place of a partial result and a merge for each shard in every query.

## Telling slow from gone

A fixed hedge delay would run every big scan twice. So a node that owes a reply is pinged, and only silence makes the
coordinator go elsewhere. A node that answers pings is raced only if this kind of query is known to be much quicker, or if it
is among the last tenth of many. Nothing is sent while no query waits, so the cost does not grow with the fleet.

Patience for an unreadable shard is 4 s over two nodes. It runs from the last sign of progress and not from the start, since a
fixed limit would refuse a healthy node that has thousands of shards to load, or two million records to replay.

## Checks

`TestEveryAnswerIsExactFreshAndMonotonic` asks four nodes while writes, deletes, growth from 1 to 16 partitions, compaction and
a collector that ignores pins all run, and a node dies. Each of its 1,500 or more answers is compared with the rule in the API.
To see that it can fail, three faults were planted, and it caught each in under 2 s:

| Fault | What it said |
| --- | --- |
| Not waiting for the committed position | `shard 11 at 220, after 223 was acknowledged` |
| Not topping up a span that was too small | `shard 14 at 0, after 3 was acknowledged` |
| Leaving deletes out of the result cache's key | `got [[208 1287]], want [[204 1257]]` |

A wrong belief, found by `TestAPanicEndsOneQuery`: that every goroutine of a query recovered from panics. Those that fetch a
large block's columns did not, and one of them took the process down.
