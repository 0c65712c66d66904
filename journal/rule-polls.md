# Who reads a shard's rules, and who is willing to evaluate them

## The polls

So that any node could give notice when the log was lost with the ranked ones, every query node polled every tenant's rules: every 10 s, and every second once that failed. That costs nodes times tenants. It was 5,500 questions a second in a quarter of `fleet`, and half of `fleet` never finished making its tenants.

Now only a shard's four ranked nodes and its first three reserves poll it, and a change is announced to those alone. A stand-in that is further down reads the log when it is needed. A failure doubles the wait: to 4 s where there are rules, and to 20 s elsewhere. A ranked node that has never read a shard starts from 2 s, since after a cold start 20 s would make its rules unknown.

300 idle tenants on `up --shards 1024 --query 32 --memory 256MiB`, on four cores of a shared machine. The figures are the log nodes' `confirmed_reads_total` and `process_cpu_seconds_total` over 30 s, in three runs each, alternately.

| | Questions a second | With one tenant | Log nodes' cores | With one tenant |
| --- | --- | --- | --- | --- |
| c1638c7 | 964, 971, 959 | 43, 43, 44 | 0.18, 0.18, 0.11 | 0.09, 0.08, 0.05 |
| After | 311, 294, 293 | 41, 43, 41 | 0.09, 0.06, 0.08 | 0.08, 0.07, 0.10 |

300 tenants hash to about 260 shards. So the polls should be about 830 a second before and 180 after. The remaining 120 or so are the same in both, and were not traced. The saving grows with the number of query nodes, and the cost no longer does: 1,024 idle shards take about 720 questions a second. Query nodes' own time was lost in the machine's noise. A shard that has rules still takes four questions a second from its ranked nodes.

**One question for each log node** would need a new operation in the log's protocol, which c1638c7's log nodes lack. Instead a node's polls all fall on one tick and are marked as a burst, so they travel in one frame to each log node. Its gain was not measured apart.

**What it gives up.** If all seven readers are lost together with the log, no notice is given. Before, any query node would have given it.

## A stuck evaluator

A node was willing until a poll failed, and a poll that is blocked never fails ([RUL5](bugs/rul5-a-stuck-node-kept-its-rules.md)). A timer now marks the shard as unreadable after 3 s, whether or not the call returns. That leaves a node whose log works and whose queries hang. These designs were thought through, and only the last was built.

| Design | Fault |
| --- | --- |
| Unwilling while any evaluation is 3 s late, and go on evaluating | Under a dead shard or overload all four nodes evaluate, so load grows just when it hurts. The stuck node also records `unknown` against its standby's answers |
| Hand over, and return after 30 s | A rule that takes 40 s is killed by each return, and never finishes |
| Hand over, and return when a trial query finishes | The trial of a slow rule finishes just before the standby's evaluation, for ever |
| **The same, but only a rule that this node has seen to be quick counts, and only if the node finishes nothing else** | Chosen. The standby has no such evidence, so rules move once at most |

A query that outlives its own timeout counts for any rule. A node that finishes some evaluations and hangs on others keeps its rules, and those say `unknown` after two periods.

**Later.** While a shard has no rules, only its first two ranked nodes poll it every 10 s, and the other five every 20 s: see [upkeep in a fleet](fleet-upkeep.md).
