# What a query costs before it reads a row

**Problem.** With 1,000 rules a tenant and few events, a polled alert cost query nodes 1.8 to 2.7 ms and log nodes about 0.35 ms. About half of that was not the answer.
Shares of query nodes' CPU: the collector 17%, planning and parsing 9% (once on the coordinator and again on the owner), HTTP and JSON 7%, the scheduler 7%, the hop between nodes 5%, and growing stacks 2%.
An empty Go request with one round trip to the log takes 0.7 ms on these machines, or 1.1 ms through a second node, so that is the floor for a query that comes alone.

All figures are from a Xeon that other work kept busy. Two runs of one build differed by up to half, so only microbenchmarks and shares of a profile are firm.

| Change | By itself |
| --- | --- |
| Keep the plan (`sql.Sliding`) | 44 to 48 µs and 232 allocations became 0.81 to 0.86 µs and one. In one pair of cluster runs planning fell from 9% of the profile to 4%, the rest being queries that a node saw for the second time. The total did not fall (49.3 and 54.0 µs an event), but unchanged roles rose 14% in that pair. |
| One `now()` and one question to each log for rules that are due together | `bench/alerts --tenants 8 --rate 4000 --rules 500 --every 15s`, µs an evaluation, alternately. Log nodes: 152, 138 and 141 became 117, 93 and 126. Query nodes: 600, 371 and 395 against 325, 331 and 453, which is within the noise. |
| Name the owner in the answer | Not measured alone. With two query nodes it spares half of all queries the hop. |
| Grow a try's stack once | Not measured alone. It can save at most the 2%. |

## Keeping a plan

| Option | |
| --- | --- |
| Leave `now()` as a slot in the plan | Not built. Ranges, folding and fingerprints all rest on its being a constant. |
| Bind twice, and take equal fingerprints as proof | Not built. Two values of `now()` that fold alike prove nothing of a third. |
| Take the bounds out of the parse tree, and keep the plan only if the rest never read `now()` | **Chosen.** It misses `date_trunc('hour', now())`, months and parameters, which are planned each time as before. |

A first version refused any other quoted time. That left out every panel, since `date_bin`'s origin is one. Such times are now part of the key.

## Sharing the log's answer

[Reusing a position for a few milliseconds](fresh-reads.md) misses batches, so no time decides here. A round is drawn after each of its rules fell due and last changed, and its `now()` is read before any log is asked.
So an evaluation still has every batch that was acknowledged before its `now()`, and no position below its last one. Polled queries can't share so, since each must be fresh as of its own arrival.
The gain is smaller than expected because twelve evaluations at a time already shared most of their questions in the log's client.
