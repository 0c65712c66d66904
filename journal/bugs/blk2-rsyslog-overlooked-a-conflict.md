# BLK2: rsyslog overlooked a 409 for a line that may be new

- Status: fixed
- Kind: lost data
- Found by: a model's review
- Test: `TestRsyslogIsToldOfEachLineThatLeavesNothing` in internal/api/elastic
- Cost: such a reply writes nothing to an `errorfile` with `erroronly` or `interleaved` ([ZAP4](zap4-rsyslog-reported-its-own-reports.md)), and `retryfailures` does not see its lines

## Cause

rsyslog passes over an item's error in silence, unless it has an `errorfile`. So it did not report the 409 that KN8 and SHP1 give to a line that may be new.

## Fix

If any line has left nothing, not even a stand-in, the reply has no `items`. These were tried on rsyslog 8.2302:

| Reply | What it did |
| --- | --- |
| Items with errors | Logged nothing |
| Text that is not JSON | Logged that, and sent the batch again once for each line |
| **JSON without `items`** | Logged the reply, wrote the request to its `errorfile`, and went on |

syslog-ng can't be told without harm, which is what remains of [PRB6](prb6-lines-for-an-index-of-no-allowed-name.md).
