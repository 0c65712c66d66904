# KN4: A second report with the same events was skipped with exit 0

- Status: fixed as far as is possible: an equal report under the same path is the same in every way as a second run, and a long one that is no CSV still passes for a copy
- Kind: lost data
- Found by: the project's own records
- Test: `TestSendNeitherSkipsNorDoublesAFileInSilence/equal_reports` in test/contract. `TestFilesThatSendCannotTellApart/KN4` in test/contract is expected to fail
- Cost: none
- Upgrade: `send` fails for a moved or copied file without times, if it is a CSV or short and all of it is saved. Give `--allow-overlap` to skip it, or `--again` to send it.

## How it showed

Of two days' reports without times that said the same, the second was never saved.

## Cause

A file is known by its events, so nothing tells such a file from a copy.

## Fix

Where equal files are likely, as with a CSV or under 100 events and no times, one under another path now fails and names the two flags. Failing for all files without times would stop every rotation of such a log.

## What no fix can reach

A job writes a report and sends it. In one history the job is retried, and in the other it is the next day's and finds the same rows. Both write the same bytes anew under the same path, so the file's time and inode change in both. The first must count once.
Likewise a long log under a second name is either a rotated one or a twin. In both cases `send` says that it skipped the file, and names `--again`.
