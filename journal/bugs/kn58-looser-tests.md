# KN58: The checker passed a false notice within 40 s of any fault

- Status: partly fixed: the receiver in test/alerts still passes a notice that comes 2.5 s after its `now`, or after a test's fault. The row's other tests are as they were
- Kind: loose test
- Found by: a model's review of changed tests
- Test: `TestAFaultExcusesOnlyTheNoticesThatItCanCause` in test/check/judge
- Cost: none

## Cause

Any fault or failed request near a notice excused it, whatever the record said of the rule.

## Fix

The judge now reads the rule's reports. A fault's excuse ends 17 s after the first whole answer that follows its repair. If the rule had a whole answer in the 5 s before a notice, neither a kill nor a request that failed at once excuses it.

## What is left

A cut or a pause still excuses a false alarm, as the manual allows. The tests in test/alerts keep no record by which to tell one from a starved machine.
