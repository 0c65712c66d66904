# USR1: Ordinary lag kept a rule in PromQL from firing

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestARuleInPromQLAllowsForLateSamplesUnlessItSaysOtherwise` in internal/alert
- Cost: a page in PromQL comes 15 s later: 15.5 s after its sample where it took 0.5 s, with `every: 1s`

**How it showed.** Beside a real Prometheus, 5 or 6 of 59 alerts on `rate(…[1m])` never fired, and always for the same targets.

**Cause.** The rule was evaluated at now, while remote write still held a target's second sample.

**Fix.** `query_offset` is 15 s unless a rule gives one. A definition stays as it was written, so stored rules get the default too, and an explicit `0s` is now kept. fe104f07 stored `0s` as nothing, so such a rule must be put again. The default does not count against the retention, and shrinks for as long as it would take a window past an expiry. Without that, `TestRulesInPromQL` failed in 20 of 21 runs on busy cores, for a rule over exactly the retention.
