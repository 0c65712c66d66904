# Partial answers without the home shard

**Problem.** With the log of a dataset's home shard down, `allow_partial` got 503, so one shard's outage cost all of the dataset's ([KN38](bugs/kn38-partial-answers-needed-the-home-shard.md)).
The home's reply tells a query which shards there are, whether the dataset exists, and its definitions. A partial answer must still read or name every shard that may hold events, and go by every acknowledged change.

**Options.** These were argued, not measured.

| Option | Verdict |
| --- | --- |
| Go by the span and definitions that the node last saw | Silently wrong after a growth or a change through another node. A node that has just started has none. |
| Go by the route in the shards that were guessed | The first idea, and wrong. In a growth the home hands keys to a new shard at once, and that takes batches before the other old shards have heard of the change. If the home then dies, only the new shard knows. |
| Probe at offsets 1, 2, 4 and so on, until a shard has never heard of the dataset | It needs a new question, which tells "was told the name" from "never heard", and so a cluster version. It also trusts that every growth of every earlier build, and every rollback, left those names. |
| Name every shard that was not read as missing | True, but useless: thousands of names for one outage. |
| Keep the span in the control log too | A second log in every change of width, and a second outage to depend on. |
| **Ask every shard for its metadata** | Chosen. It needs no new record or question, so it works before `finalize`, and rests on no history. |

**Why the survey is enough.** It is made after the query has arrived, as the home's snapshot is, and each reply is confirmed by its log's majority.

- **Repartitioning.** A shard that answers, has no block and is not in its own route has no event that was acknowledged before the query. All others are read, and those that don't answer are named. Events that a shrink left behind are found by their blocks.
- **Definitions and retention.** A change is acknowledged once the whole read set has it. A shard that has blocks, or that its own route includes, is in the read set, since it would have been told before it left. So if one such shard answers, the highest version among the replies has every acknowledged change. If none does, the query is refused: the rest may hold the settings of a dropped namesake.
- **Deletes.** Each shard applies its own copy, and the answer has each shard's position. A delete that is under way shows in some shards only, just as in a complete answer.
- **Replacements and drops.** Both take effect in the home, after the other shards have been told that they have begun. If any shard's settings are the latest and say so, only the home knows the outcome, and the query is refused. Generations are compared as in any answer.

**What it gives up.** A complete answer may show a change that is in the home only, and so unacknowledged. If the home then fails, a later partial answer goes by the settings before it. No other shard can know of that change.
Names that need every shard's fields are still refused, as with any missing shard.

**Cost.** Only a query that allows a partial answer, and has failed to read the home, pays: one small question to each shard of the cluster, for at most the read timeout. A quarter of that was tried first, and on overloaded cores named a healthy shard as missing. At thousands of shards that was not measured.
Queries that come together could share a survey that begins after both, which was not built.
