# ZAP4: One refused line made rsyslog report its own reports without end

- Status: fixed; the rest is a limit ([checked](../runs/review-of-the-first-redesigns.md#limits)): rsyslog logs the loss, but its `interleaved` errorfile stays empty
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestRsyslogsReportOfALossCausesNoOther` and `TestRsyslogIsToldOfEachLineThatLeavesNothing` in internal/gateway/elastic
- Cost: a lost line with the text `not_all_saved` is only an item's error

## How it showed

With 20 ms of round trip, and rsyslog's own messages going to a forbidden index, its errorfile grew by 49 kB/s. With `interleaved` it stayed empty.

## Cause

[BLK2](blk2-rsyslog-overlooked-a-conflict.md) leaves `items` out to make rsyslog log a loss. That report was refused in turn.

## Fix

A line that quotes such a reply does not count as a loss.

rsyslog logs only a reply without `items`, and `interleaved` needs them. Its requests are the same with and without that setting, so no reply suits both, and none was tried. It does log the loss.
