# Taking over from a query node

**Problem.** Short runs at 200,000 events/s were back within the limits at once when a query node was killed. With full windows at 400,000 they were not back in a minute:

    go run ./bench/standard --rate 400k --warmup 5m --duration 130s --disturb pause:query@10s+20s --disturb kill:query@70s \
        --cores 0-6 --gen-cores 7 --check-for 3s

The second node was told only of queries over 3M rows, and did nothing for them above 65% load, which is where this run sits. So it met each of
the dead node's queries cold, one at a time as they fell due, and a third of the alerts fall due together.

**Options.** Keeping a second copy of all results would nearly double the largest cost of query nodes, all the time; it was not built. Instead (b5557f0) every repeating query
is mentioned to the second node, which only remembers it. When it takes over it rehearses all of them together, so that columns are decoded once, and before most are due.

It learns of the takeover from its traffic: three queries over a second, with no word of any served elsewhere. I first meant to use the health of peers, but in a
large fleet the second node may never have called the first, and a restart can be over before it pings. A false alarm costs one dataset's catching up.

One run each, with two query nodes. The host was busy, and the generator's one core was too: its own lag was 84 and 96 ms at p99, and counts in the waits.
The second run also has 38b7d86, which mended standing by for datasets of several shards, so the gain is not this change's alone.

| | Before (7c986b3) | After |
| --- | --- | --- |
| Back after the pause | not before the kill | 3 s |
| Alerts over 100 ms in the first rush after the kill, of about 1,030 | 280 | 15 |
| The slowest of those | 2.3 s | 255 ms |
| Alert p99 outside the faults' first 10 s (ten largest) | 660 (1,080) ms | 93 (108) ms |
| Back after the kill | **no** | **no** |

**The kill is still a miss at this rate.** The catching up took about 15 s, and after it single seconds still passed the limits. With two nodes one takes all the
work, with its own half of the processors for working ahead, and the restarted one catches up on the same cores. A larger fleet spreads that; it was not run.

At 300,000 events/s (0f339dc, one run, `--duration 135s --disturb kill:query@5s`) it was back in 4 s and every limit held, also when the restarted node took its shards back.

The test of this failed 5 times in 40 on busy cores. A standby that had not yet loaded a shard forgot what it had just been told of it, until it was told again.

## Building in the order that rules are due

All of a dataset's alerts were built in one pass, so each waited for all, and panels waited behind them. But a rule comes once a minute, and the standby knows when it last did. Now only those due within about six seconds go first, then
panels, and then the rest, unless their time comes sooner. Builds also use the cube.

`bench/standard --rate 200k --dense 5m --history 2M --seed 11 -- --replicas 1 --log 1 --blob 1`, on a busy Xeon, one run each. Other changes landed between the runs, and the last had [huge pages](cache-by-need.md).

| Cores | Killed | Before: alerts back | After |
| --- | --- | --- | --- |
| 2 | One query node | 14 s; panels waited up to 8.6 s | 4 s; panels up to 0.4 s |
| 2 | Both | 36 s, and out again later; alerts waited up to 13 s | 63 s; up to 10.6 s |
| 3 | Both | not run | 10 s for everything |

Two cores are about half busy beforehand, and the rebuild takes 45 to 55 processor-seconds, so there no order helps: alerts stay near 150 ms for as long as the cores are full.
At half of `steady` on four cores, one killed node cost 2 s. After a 30 s outage of three hosts at 140,000 events/s on three cores, with real rules, alerts were back in 20 s and everything in 34. Each was run once.
A rule with a shorter period may come before its turn. It then goes first at once, and may scan for itself.
