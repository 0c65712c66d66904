# A newcomer's reading of the manual

**The test.** A model that had never seen the project got the manual and the code of 5a4393db, but not the journal. It followed an event and a query, and said where a new record, aggregate and protocol would go. It wrote down what the manual let it predict, and then checked that in the code. It ran nothing.

**The result.** The manual led it to the right packages each time, but not through them.

| Where it got lost | Mend |
| --- | --- |
| The architecture put the search for marks before the save. Both searches are inside it. | The event's path is rewritten, and names the three files of `ingest` that it had left out. |
| No page told the catalog from the machine, or said how a query node learns of a block. | The architecture does. |
| The manual said "a view, and summaries for the rest". The choice is made first, for each group of shards. It also left out kept plans and relays. | The query's path is rewritten. |
| It missed most of the steps for a record, and one of the two routes for an aggregate. | [A page of checklists](../docs/internals/extending.md), from its tracing of existing examples. Nobody has followed them to add something. |
| "Claim" had four meanings, and was also a verb for taking memory, ports and permits. | It is now a lock on event ids, or a store claim, whose name is on disks. The log's is an assertion. |
| Ten comments and names that it could not read | Reworded. |

**What is left.** "Hold", "table", "epoch", "mark" and "pace" still have several meanings, and the glossary tells only some apart. Comments away from those two paths were not read.

**`Hurry` stays where it is.** The plan was to turn it into timers in one place. About half of its uses are no timers: they lower thresholds, so that small tests reach spilling, summaries and small panes. A table of all of them would move each constant away from the code that explains it, and tests would still run values that production does not. The lane `features` runs the checker with the default timers for that reason.
