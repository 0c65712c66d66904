# Q5: A refused charge of memory left deleted rows in a cached result

- Status: fixed
- Kind: wrong answer
- Test: `TestARefusedChargeGivesAnErrorOrTheExactResult` in internal/engine, `TestWhicheverCallFailsAnswersAreExactOrRefused` in internal/query
- Cost: none

## How it showed

At bc6673b a query ran out of memory while it took deleted rows out of a cached result, and later answers counted 11,871 of them.

## Cause

`Subtract` opened the pages of the deleted rows' partial after its last look at that partial's error. Views have replaced the caches, and they never give it a partial with pages, so the reproduction held. The line itself was still there.

## Fix

`Subtract` looks again. One test refuses each charge in turn through scans, merges, conversions and subtractions, and fails without the fix. The other fails the Nth charge, blob read or log call of a node while it keeps views, saves and restores slices and hides deleted rows, and compares every answer with a plain scan. Some 4,000 faults found nothing more, and nor did the fuzzers Q0 and X0 with new seeds.
