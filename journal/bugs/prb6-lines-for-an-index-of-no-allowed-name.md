# PRB6: A syslog daemon's lines for an index of no allowed name were dropped unnoticed

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestALineForAnIndexOfNoAllowedNameIsKeptAsText`, `TestRsyslogIsToldOfEachLineThatLeavesNothing` and `TestSyslogNGIsRefusedWholeForAForbiddenIndex` in internal/gateway/elastic
- Cost: such lines now make datasets, which count towards the quota `datasets`. At that quota their requests get 503, as for any new index
- Upgrade: where rsyslog or syslog-ng names indexes after programs, leave room in `datasets` for those like `CRON`.

## How it showed

With the index named after the program, rsyslog's lines from `CRON` and `NetworkManager` got an item's 400 inside a 200, which it overlooks.

## Cause and fix

A stand-in went to its line's own index, so these had none. It now goes to the nearest name that is allowed, if the token may write that.

A line for an index that the token may not write has no dataset to go to. rsyslog is now [made to report it](blk2-rsyslog-overlooked-a-conflict.md).

## What remains

syslog-ng reads only the status. It retries most failures for ever, which would hold up its other lines. A reply of 422 was tried on 3.38, from a mock. It logged the batch as dropped, but its worker then slept for `time-reopen`, a minute by default. That would cut a daemon with one forbidden program to 100 lines a minute for each worker, so it still gets 200.

## The rest

syslog-ng now gets 403, with nothing saved, if its token may not write the index of a line or of its stand-in. It keeps such a request and tries again. It no longer gets 409 for equal requests. A 409 remains only for the repeat of a line that was saved and then deleted or dropped, and that loses nothing.
