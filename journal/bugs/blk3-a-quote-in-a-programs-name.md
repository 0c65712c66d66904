# BLK3: A quote in one program's name lost rsyslog's whole batch

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestRsyslogIsToldOfEachLineThatLeavesNothing` in internal/api/elastic
- Cost: none

## How it showed

With the index named after the program, one line from `a"b` lost the 19 others of its batch.

## Cause and fix

rsyslog does not escape the name, so the action was no JSON, and the request got 400. A document always follows its actions, so one in its form is now read leniently. The line gets a stand-in, as for any name that is not allowed.
