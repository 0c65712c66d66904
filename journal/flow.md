# The flow: one dataset's recent rows, shared by all of its views

**Problem.** With [views](views.md) alone, every step ran every view over the new rows and over a trickle of late ones, and re-encoded the panes that they touched. An alert read its window's
edge from blocks, a new one read its whole window from them, and after a delete every alert waited for a search of them. A profile of ab18a17 gave folding and answering 1,400 of an event's 2,640 ns.

**Roofline.** A tenant's 120 views select each event about 20 times. At 1 to 3 ns for each, with 30 ns to decode and number it, that is near 100 ns.
A prototype with purpose-built states, known types and no locks folded at 275 to 350 ns.

**Result.** Waits fell, and CPU fell little. The goal of 0.4 of ab18a17's CPU is **missed**, and so is that of 1,000 rules for twice the CPU of 100.

All figures are single runs of `bench/standard --dense 5m --history 2M --seed 5 -- --replicas 1 --log 1 --blob 1`, on four to six cores of a Xeon whose load average was 70 to 300.
Only runs that were made side by side can be compared, and those within about 10%.

## What was decided

**States.** The prototype's mutable panes need a second implementation of each aggregate, and locks. They only pay because each pane is written many times. So instead a pane is written once:
rows wait in an open segment, which queries scan, and are folded when its time is over. Panes stay the engine's encoded results, any SQL has them, and states stay immutable, which held snapshots need.

**Late rows.** An alert's window holds about 0.2% of late rows, and its panes are gone in five minutes. So panes *owe* late rows by number, and queries scan what is owed. Longer views catch up once in about six minutes.
Runs of under six minutes never pay for that, which I estimate at 10 ns an event.

**Tables that grow.** `block.Appender` adds rows in place, and gives out immutable prefixes. A step then costs nothing for each view, and the tail is one table where it would be ten.
I expected it to be cheaper than gathering too, since it does not sort. It is not: 81 ns a row against 63 to 78, a third of that for one field with a million values.

**The cube** is made for each segment, and dropped after the fold. It has one real row of each class, so the engine's own filters and keys run on it, warnings included.
A cube that lasted for hours would answer 42% of new panels. Those are the cheap ones, though, and the others need the same pass over the blocks. A delete would also spoil its extremes in nearly every pane. It was not built.

| Folding one table, in ns a row, best of three | 150 views | With the cube | 1,050 views | With the cube |
| --- | --: | --: | --: | --: |
| 64,000 rows | 321 | 290 | 1,379 | 1,242 |
| 256,000 rows | 230 | 186 | 1,281 | 973 |
| 64,000 rows, merging classes through their encoding | 242 | **270** | 1,252 | 1,134 |

The last row is "Fold counts, sums and extremes of many views from one cube", which lost to adding states directly. The cube answers half of the views, but I was wrong to think that they were half of the cost.
What is left is sorting for exact percentiles (18%), filters (18%) and numbering (23%).

**Segment size** is rows times seconds. I guessed that merging panes was dear and scanning kept rows cheap, and it is the other way round.

| Limit | Folds and rollups, ns an event | Queries' scans of kept rows | Their merges |
| --- | --: | --: | --: |
| 3e5 | 445 | 69 | 29 |
| 2e6 | 310 | 88 | 12 |
| 2e7, another run, without the cube | 280 | 190 | 14 |

The runs differ in their rates too. It is now 6e6, which was not measured by itself.

**Borrowing.** A sketch is a function of its values, so the one that is made from an exact pane is the one that a scan would make. A switch to `approx_*` therefore reads no rows.

**Deletes** are applied to the kept rows, which finds the alerts' share of them without a block. A build under way is interrupted for that. Panes that can't subtract are folded again from memory.

**Backfill.** A flow reads its alerts' windows once, a minute after it starts. Doing so whenever a rule brought a new field read them twice, for 200 ns an event in the second minute.

**Free text** makes a row four times as large. It is the first thing that a flow gives up, and a backfill leaves it out. Patterns then read their edges from blocks, and all other alerts keep their rows.

**Crowds.** Builds took the latest hole of any view first, so each new panel stopped all earlier ones until it had caught up. Now the oldest leads and the others join its pass. A node that is short of processors no longer drops views.

**The audit** drew a pane of one view at random, and so seldom met the few that came from slices. Now each way of making a pane has its turn.
It finds all 13 bugs of `TestTheAuditFindsPlantedBugs`, within 39 and 53 audits in two runs.

## What it gained

| | ab18a17 | With the flow |
| --- | --: | --: |
| Intake, folding and answering at 200,000 events/s, side by side, ns an event | 1,050 | 920 |
| Query nodes with 1,000 rules, against 100 | about 6 times (in [views](views.md)) | 3.4 times, and every limit held |
| One tenant at 300,000 events/s with a delete each minute: alert p99, two runs | not run | 51 and 87 ms |
| Its panels' p99, which is that of the new dashboards | not run | **1.6 and 1.3 s** |
| `varied` at 200,000 events/s on four cores: alerts' and panels' p99 | not run | **360 ms and 25 s** |

In the first row ab18a17 still had its alerts' edges in a cache that grows without end, and the flow's one backfill is left out. A rule costs 3 ms a minute, of which 1.2 is its request, so 1,000 polled rules would cost twice as much even if views were free.
Kept rows take 35 bytes an event, or about 130 with a message of free text.

## What failed

- **Planning outliers for each gap.** A waiting query planned again at every step, and a delete leaves hundreds of gaps. That took 163 of 351 CPU-seconds for one large tenant. They are now worked out once, for the reading that is chosen.
- **Keeping segments open for lagging producers,** up to 4M rows. Every query then scanned them. It is 0.5M now, and the rest are late rows that all views take in every 0.5M.
- **Folding at every step when memory is short.** On 1 GiB nodes that, and rows that did not give way to queries, left panels refused where ab18a17 answered them.
- **Huge pages:** 4% of the node's CPU.

## What is left

A new panel still reads from blocks whatever is older than the alerts' windows. A delete spoils most narrow panes of `approx_count_distinct`, and those too are then built from blocks.
In `varied`, each new pattern decodes its window's text again, so the first builds outlast the warm-up, and a view whose query timed out is dropped and begun again. Leaving free text out came after that run, and was not measured.
[Later work](flow-cost.md) traced the rest of the cost.
