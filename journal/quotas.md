# Quotas

**Problem.** An ingest-only token could make a shard's state too large to checkpoint, with 70 datasets of 16,000 field names. 200,000 datasets kept two workers busy for ever.
The one rate limit held for each node, so it grew with the cluster. Four features were about to add limits of their own.

**One table.** A limit is a row in `internal/quota`: a name, a default and a unit. The control log, the API, the command and the test that every limit is documented all read it.
Only changed limits are stored, by name, so a default can change with a release and a new limit needs no new format.

## Rates

None of the other designs was built.

| Design | Why not |
| --- | --- |
| A coordinator that hands out tokens | It is on a request's path whenever a lease runs out, and it can be down. |
| An equal share for each node | A client with one connection gets a fraction of its limit. |
| Shares that follow demand | The same for the first seconds of each burst, which is when a rate of deletes matters. |
| **A copy of the bucket on each node, charged with what the others report** | Nodes overshoot by what they grant between two reports, and repay it. |

In `TestRatesHoldAcrossNodes`, which simulates the clock, this is what was granted in three windows of 10 s, over the limit. The first includes the second's worth of burst.

| Offered | | | |
| --- | --: | --: | --: |
| 0.99, at one node of four | 0.99 | 0.99 | 0.99 |
| 2, spread over four | 1.11 | 1.00 | 1.00 |
| 160, spread over eight | 1.12 | 1.12 | 0.96 |

A node that is cut off would grant the whole limit by itself, so each bucket refills without the last shares of the peers that it can't hear.

## What is kept

A tenant's datasets lie on many shards, whose logs share no order. A tally in the control log would put that log on the path of every new field, and would have to be mended after each crash between
the two appends, each drop and each accepted loss. So there is none: the ingest node asks the shards, and only when a request would add something. The price is that racing requests can overshoot, which the API allows.

Counting fields by name alone does not bound anything. A name is stored in every shard that has seen it, and a shard's checkpoint holds those of all the tenant's datasets there.
`field_bytes` counts what is stored. Its default went down to 24 MiB after the hostile tenant took log nodes to 1.9 times a budget of 128 MiB.
With it, a tenant can't have 10,000 names in each of 100 datasets unless the admin allows it.

**Flipping `partitions`** appended every remembered key again each time. A rate alone would have made that slow, and left it unbounded. Now the shard that takes keys is first asked which it lacks,
so flipping back and forth moves only new ones.

**Deletes' conditions** are kept by every shard of the dataset, so their limit in bytes is divided by its width, and a process that follows many shards holds one copy of each long text.

**Stored bytes and keys** grow with every batch, so they can't be asked for each time. A node adds what it has admitted to its last survey, and renews that in the background. A batch waits for a survey only when eight nodes like
this one would pass the limit. The defaults are loose on purpose: the target's largest tenant stores about 12 TB a day, and sends 3.4 million keys an hour, or a hundred times that with small batches. A fixed number of keys that allows
that protects no small cluster, so that default also goes by the log nodes' memory.

## Not bounded

One tenant is bounded in a shard, but enough tenants at their limits could still fill one.
