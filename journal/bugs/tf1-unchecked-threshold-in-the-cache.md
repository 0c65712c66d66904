# TF1: A threshold from a subquery went unchecked, and its cached result was given to a statement that checks

- Status: fixed
- Kind: wrong answer
- Test: `TestAgainstPostgreSQL/heartbeats` in test/reference
- Cost: Cached results and saved views of scans that compare a rounded number, such as a subquery's mean, are computed again once

**How it showed.** A generated `WHERE ns < (SELECT max(x) * 1e9 FROM …)`, with `x` as `ns / 1e9`, lacked a row that was 30 ns from the threshold. With `result_cache: false` it was refused, as it should be.

**Cause.** An earlier statement had the same threshold as a `numeric`. Its float64 was whole, so the scan took it for an exact integer and did not check for a near tie.
The two scans had one fingerprint, which held the declared types of operands only for arithmetic with fractions.

**Fix.** A subquery's number that may share its float64 with its neighbours stays approximate in a scan, even if it is whole. A fingerprint has the declared types in every decision on an approximate number.
