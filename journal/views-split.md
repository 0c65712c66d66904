# Splitting views, and one ranking

Follows [views](views.md), [incidents](incidents.md), [cold starts](settling.md) and [waiting for views](waiting-for-views.md). It is no speed work: summaries are to be built on it.

**Problem.** `query/views` was one package of 11,000 lines. Its `maintainer` had 52 fields, and 35 of 55 files read the clock. The code that keeps panes exact sat in the same functions as guesses about load, so only reading all of it could show that no guess changes an answer. Six signals of load were read in some twenty places. And views found new rows by switching on kinds of record, and passed over any kind that they did not know.

## Effects

`shard.Catalog.ReplayEffects` returns what a record did: a block added, rows deleted or expired, a block searched, a reset, or none of these. Views, dictionaries and a backup's cut follow that (f3ad385a).

| Option | Verdict |
| --- | --- |
| A method on each record that says what it does | It is the same list of kinds, spread out, and nothing checks it |
| Compare the dataset before and after each record | It needs a copy at every lookup and a walk over the blocks, and can't tell a compaction from lost rows |
| **The functions that change blocks, deletes and the expiry report it** | Chosen. Removing a block that still had a visible row is a reset by itself. A test reads the package's source, and fails if another function changes those fields |

A backup's cut now takes every effect for a step, and a step in the home for a call if it raised the settings' version or was a delete. That took the place of its three lists of kinds.

**Tails still have a list.** A tail reads a stretch of the log without any state, and effects come from state. Writing them into verdicts would change a format, and the old records would need the list all the same. It refuses a kind that it does not know, as before. What is new is that each record in `shard`'s tests is followed by both, and the tail must hide rows whenever the catalog reports that.

## The split

| Package | Lines | The review's target | May not |
| --- | --: | --: | --- |
| `state` | 3,619 | 2,800 | Read a clock or load, lock, or start a goroutine |
| `build` | 738 | 1,400 | Import the policy |
| `saved` | 1,064 | 1,200 | Import the policy |
| `policy` | 3,216 | 1,000 | Import anything that holds a row or a result, or be impure |
| `views` | 4,194 | 800 | Have a number other than 0 and 1 |
| `grid`, `meta`, `tally` | 481 | | |

`test/layers` enforces the last column. **The whole grew, from 11,000 lines to about 13,000, where the review hoped for 7,200.** Its figures took the guesses for most of the weight. They are a tenth. Choosing cells, segments, rollups and slices is policy too, and was counted under the other packages. Each decision now also needs a description going in and an order coming out. The real cut will come from removing slices and sweeps once summaries serve.

The policy is pure in the way that `log/core` is: what it has learned lives in values that the caller keeps, and passes back by pointer.

An advance needs orders while it runs, since a long backlog closes segments between batches. So `state` asks a `Director`. Letting the caller drive the advance piece by piece was rejected: it could then read rows back before all new blocks were in, and `state` would have had to police the sequence.

`state` checks orders in two ways. It refuses what makes no sense, such as a pane past the cutoff or a rollup over a hole, and counts `order_refused`. And it does unasked what exactness needs: views take in late rows before their table goes, and panes below the floor are dropped.

Writing the orders down showed three things that only the old planner had kept true. A sweep would have lost the rows of any slice in its cell. One scan assumed that all of its views had the same slices. A remnant assumed that a slice's bucket was no narrower than itself. None could happen under the old guesses, and none can now under any.

## Random orders

`TestRandomOrdersGiveThePlainAnswer` runs a node in virtual time under a policy whose every order is random: views, waits, steps, segments of 7 s and a nanosecond, overlapping panes in all three ways, rollups, and slices. Events come late and early, with deletes, retention, compaction, repartitioning, drops and restarts. Each answer is compared with a plain scan, and anything logged as an error fails the test.

Three seeds take about 7 s each. One run of them served 1,670 answers from views, built 22,000 panes, saved 81 slices and refused 42,000 orders. 48 more seeds passed too. **I expected it to find bugs in the old exact code, and it found none.** So I ran it on the 24 bugs that `audit_test.go` plants. It failed for 22. It missed the one in remnants, which random slices seldom use, and the one in a sketch's registers, which its data is too small for. The audit still finds all 24.

`synctest` does not fix the order of goroutines, so a seed does not replay exactly.

## One ranking

A view's worth is the scan work that it is expected to save, over the work that it costs. A query is expected as often again as it has come so far, and not at all once it is overdue. Load is one level for processors (idle, busy, queueing, starved) and one number for memory, read in one function.

| Was | What it had won | Now |
| --- | --- | --- |
| `worth` | [Small views cost more than scans on a strained node](queueing-delay.md) | A frugal node keeps a worth of one or more. Admitting and dropping had four rules with different signals, and now share this one |
| `dashboards` | [One build for a dashboard's panels](builds.md) | Coming with others is evidence of one more run |
| `crowd` | [An advance that runs away, and regulars that are refused](incidents.md) | The ranking picks which panels go. How many go is still halved and raised as before |
| `turn` | [Alerts built in the order that they are due](taking-over.md) | The model of demand says when a query is next expected. Builds go by that and by window, not by worth |
| `rush` | [Upkeep out of the minute's rush](builds.md) | The meter of arrivals is gone. Upkeep avoids the first seconds of each minute, and longer on a busy node |
| `forecast` | [Early refusals](waiting-for-views.md) | Kept, as part of the pure decision to wait. It is about time to a deadline, which no ranking of views gives |

So the ranking replaces three of the six, and the others became functions of the same inputs. Their tests were kept as tests of `policy`, with the same cases, but for `rush`'s two.

What behaves differently:

- A node whose threads wait for cores, or that lacks memory, now drops unearned small views. Only a queueing one did. A queueing node now also counts as having no time to spare.
- On a frugal node a middling window earns its view between its second and sixth run, by its size. It was one or the other.
- Of a crowd, small windows go before large ones. Their queries are not refused, so they lose least.
- A rush at another time than the minute's start gets no way from upkeep.

### Tried on paper, and rejected

- **Shedding as a level of load.** No order of the levels keeps today's behaviour. Below "queueing", a cold start on full cores would halve its panels. Above it, a surge would drop every unearned view. It stays a fact about the occasion: admission has ordered room to be made.
- **A rush as a spell of "busy".** A machine that is always busy would see no rush, and one that flaps around the limit would always close its segments late.
- **Ranking a crowd by plain runs.** People in an incident refresh faster than the regulars, and would outrank them within a minute. A crowd's panel counts one run.

## Faults

The fault checker passed with the new seed 73519 (`--rate 1000 --shards 6 --watch-rate 2000 --ease 2 --also tails,replacements,backups`, all usual faults).

**Only five of its eight planted bugs in views were shown to be caught.** Most were run two or three at a time on four cores, under a load of 100 to 200, where they need a quiet machine. "A slice is taken to have the blocks that came after it" was **not caught**: only 7 answers came from slices. The random policy's test catches it in 4 s. The other two in slices had not ended after 18 minutes, and why was not found. One of them, run alone, had not ended after about three. The audit catches both. c1638c7 was not run beside them, so it is not known whether the ranking leaves a starved node fewer slices to serve. The five runs that ended beside others also had one to three violations of `fresh`. The one that was read was an answer that took over 5 s.

## Cost

`steady`, with `--seed 7301`, in turn on a quiet AMD EPYC machine of 32 cores. 0517db52 has other work of the same day too, so the difference is not the split's alone. No checked answer was wrong.

| Run | Events per CPU-second | Query nodes, µs an event | Alert p99 | Panel p99 | Long panel p99 | Limits missed |
| --- | --: | --: | --: | --: | --: | --- |
| c1638c7, 1 | 199k | 2.46 | 28 ms | refused | refused | **Three: 89 panels got no answer** |
| 0517db52, 1 | 243k | 1.59 | 20 ms | 110 ms | 108 ms | None |
| c1638c7, 2 | 248k | 1.64 | 19 ms | 68 ms | 87 ms | None |
| 0517db52, 2 | 258k | 1.49 | 19 ms | 108 ms | 122 ms | **One: the ten largest tenants' panels, at 295 ms** |
| c1638c7, 3 | 227k | 1.79 | 22 ms | 112 ms | 112 ms | None |
| 0517db52, 3 | 237k | 1.65 | 23 ms | 130 ms | 116 ms | None |

An event is no dearer. Panels' p99 may be a little worse, at 108 to 130 ms against 68 and 112. Three runs can't tell, and neither miss was traced.

Before that, a small run: `bench/standard --rate 150k --warmup 65s --duration 60s --dense 5m --history 2M --seed 11 -- --replicas 1 --log 1 --blob 1`, on three cores of a machine whose other work had a load of 60 to 80. **One run each.** Every limit held in both, and no checked answer was wrong.

| | Query nodes, µs an event | Their share of all CPU | Alert p50, p99 | Panel p50, p99 | Largest query node |
| --- | --: | --: | --- | --- | --: |
| c1638c7 | 2.95 | 43.6% | 6.9, 28 ms | 16, 104 ms | 3.96 GB |
| 99b74213 | 2.53 | 44.0% | 7.7, 46 ms | 20, 102 ms | 3.67 GB |

All roles were a seventh cheaper in the second run, so that is the machine, and the share is the figure to trust. Its slowest alerts came as the generator itself lagged by 87 ms. This shows no large loss, and could not show a small one.

**Not run:** `whale`, `crowd`, `incident` and the takeovers, which need quiet cores for minutes. Only the tests guard what those won.
