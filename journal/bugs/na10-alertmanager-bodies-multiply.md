# NA10: One rule's call to an Alertmanager could take gigabytes

- Status: fixed
- Kind: crash
- Test: `TestAnAlertmanagersBodyIsNeverHeldWholeAndItsNamesStayShort` in internal/alert/notify
- Cost: such a body is encoded twice, the first time for its length

## How it showed

It was found by reading. 16 KiB of annotations can have over a thousand names that all become `_`, which made about 10 MB for each of a rule's 1,000 alerts. Even without that, a body could be 16 MB for each of 16 targets of each rule.

## Cause

Each name that was taken got one more `exported_`. Every alert repeats the annotations, and the body was built whole before its call had a slot.

## Fix

After four prefixes a name gets a number. The body is encoded an alert at a time as it is sent, once the call has its slot, and stops when the call times out.
