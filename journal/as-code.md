# Named targets and `shardlog apply`

**These features are not in the product.** They are in commit 36845d6e, and the next commit took them out, since the round that followed was for bugs. The hashes below are of commits that never landed.

## The problem

A trial as a team's monitoring stack found that each rule repeated its targets and their secrets, that dashboards had no command, and that Slack showed `40.73898626243486499`. Commits 4589da1c and 0cce58df answer that. `keep_firing_for` was there already ([Rules in PromQL](promql-rules.md)).

## Where a name becomes an address

The options were weighed on paper, and only the last was built.

| Option | Why not, or why |
| --- | --- |
| The command copies the address into each rule | Nothing new is stored, but `PUT /v1/targets` could not exist, and a rotated secret would reach only the rules in one folder. |
| The API stores the target, and then puts each of its rules again | A node that dies halfway leaves some rules on the old address, and nobody to finish. |
| Senders look the name up at each call | A target's cursor and its owed resolves belong to an address. A changed name would send PagerDuty's resolve to a service that never had the trigger. |
| **The record that changes the target retargets its rules** | It is one step in the log that already holds the rules, and it runs the code of a rule's edit. So the new address is told, and the old one keeps its ends, with no new logic for either. |

The same machine refuses a rule that names a missing target, and the delete of one that a rule names. Whichever record comes second is void, so there is no state in which a rule has lost its target.

Headers are part of the address, as a password in a URL is. A rotated header is therefore a new target, and the old one is still tried for its ends.

Three things followed that the first sketch had missed:

- **Pages of rules went on by position,** since no record had ever touched two rules. A page that ended among one record's rules would have lost the others, and their evaluator would not have heard of the change. To keep such a page whole could make it as large as `alert_state_bytes`. So it is cut, and the rest is asked for by name.
- **A change is no edit of the rule,** so that it restarts no `keep_firing_for`. But only an edit had a rule evaluated at once, and an hourly rule would have told the new address an hour later.
- **A token that is limited to datasets may not change named targets.** To allow it while all of a target's rules are the token's own is not enough: it could point an unused `oncall` at itself, and wait for someone's rule to name that.

## A run with faults

One cluster of 11 processes ran on two shared cores, with 686,000 events sent meanwhile. 300 firing rules of 5 KB each, which is more than a page, named one webhook. Its URL and header were changed 8 times, each within 0.2 s of killing a query, log or ingest node. It was run once.

| | |
| --- | --- |
| From the `PUT`'s reply until the new address had all 300 alerts | 1.0 to 1.6 s, and 4.0 s when the ingest node was killed |
| What each of the 9 addresses got of each rule, without repeats | `firing`, `resolved`, in all 2,700 cases |
| Calls, and those with another address's header | 5,415 and 0 |
| A rule's `PUT` racing its target's `DELETE` | 222 times. The rule won 169 and the delete 53, and never both |
| `apply` of the 300 rules | 5.5 s, and 1.1 s when nothing had changed |

## What `apply` can know beforehand

The cluster's own dry runs do the checking, so the command repeats none of its rules. But a dry run sees today's settings, and a folder may bring a derived field together with the rule that reads it.

- To refuse that would make the most natural commit take two runs.
- To plan queries against imagined settings would reach into every query node.
- **So settings change in two steps.** What only adds comes first, and the statements that waited for it are checked then. A shorter retention and the removal of derived fields come last.

The first version put off any statement that named a new derived field. Its test then changed two datasets before it noticed a misspelt field in the same rule, since an error names only the first unknown field. The other fields are now checked at once. A rule's window can still be known only once its query runs.

`--prune` first meant every kind. But `shardlog apply monitoring/dashboards --prune` is an easy slip, and would delete every rule. So a kind is pruned only if some file has its key. A shorter retention needs a flag only if it would delete events at once, so that a new dataset's first retention asks for nothing.

Only the page writes a panel's real query, in TypeScript. A second expansion in Go was considered and dropped: it would have needed the grammar of the search box too. The command runs a probe, which names the same dataset, fields and conditions.

Of 33 variants of a file as people save it, 21 gave the same result, 2 had text changed on purpose and kept it, and 10 were refused. The messages for a tab, a no-break space and a quoted number did not name the cause, and now do.

## Slack's digits

The long number came from the message's first line, which lists the values, and from `{{ $value }}`. The template must keep its text, so only the first line rounds.

## What an independent review found

- **A longer retention could delete events unasked.** The guard looked only at shorter ones, but a restore holds expiry until a retention is set. It now counts for any new retention.
- **A short token in a URL's path showed in the diff,** although it came from the environment. To replace the variable's value would still show the old token after a rotation, so diffs then hide paths whole.
