# KN58: The checker passed a false notice within 40 s of any fault

- Status: partly fixed: the tests under "What is left" follow rules that promise less
- Kind: loose test
- Found by: a model's review of changed tests
- Test: `TestAFaultExcusesOnlyTheNoticesThatItCanCause` in test/check/judge
- Cost: none

## Cause

Any fault or failed request near a notice excused it, whatever the record said of the rule.

## Fix

The judge now reads the rule's reports. A fault's excuse ends 17 s after the first whole answer that follows its repair. If the rule had a whole answer in the 5 s before a notice, neither a kill nor a request that failed at once excuses it.

The receiver in test/alerts passes a notice only once the test has taken the rule's log down, or if the log records that outage afterwards, as on a starved machine. Before any fault, it must also have waited 2.5 s.

## What is left

A cut or a pause still excuses a false alarm, as the manual allows. The tests of K3, NZ2, RQ1 and erased labels follow rules that promise less, and the bound on a host's budgets rose with the product. `TestARequestForSeveralIndexesIsTooLargeAsAWhole` still lacks an earlier build's key, and the balancer may still make one late move (KN59). Nothing was tried for these.

## The other loosened tests

| Commit | What it did | Now |
| --- | --- | --- |
| fd1b69f7 | Cut the flow's fuzzers to a fifth under `-race` | Undone by e23c6eb9 |
| 765755a0 | Passed SQLSTATE 54000 | As strict as over HTTP: it passes only for the tenant that is limited to 1 MiB. Since bad7d3a5 the port's own three limits fail a run |
| 47dc1a58 | Took all digits out of the checker's rare fields | They have two, the most that the manual promises to remember. A name with three may be data, which erasure must forget |
| fea96460 | Has the checker's ordinary reads send `"unknown_fields": "null"` | Undone: reads over HTTP and tails use the default. The PostgreSQL port's default refuses every unknown field, so reads there keep the setting that they had before |
