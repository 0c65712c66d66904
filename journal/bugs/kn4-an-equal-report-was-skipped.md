# KN4: A second report with the same events was skipped with exit 0

- Status: fixed; the rest is a limit ([checked](../runs/review-of-the-first-redesigns.md#limits)): a long twin that is no CSV passes for a copy, and `send` says that it skipped it
- Kind: lost data
- Found by: the project's own records
- Test: `TestSendNeitherSkipsNorDoublesAFileInSilence/equal_reports` and `TestSendAsksAboutAReportThatIsWrittenAnewWithTheSameRows` in test/contract. `TestFilesThatSendCannotTellApart/KN4` in test/contract is expected to fail
- Cost: none
- Upgrade: `send` fails for a moved, copied or rewritten file without times, if it is a CSV or short and all of it is saved. Give `--allow-overlap` to skip it, or `--again` to send it.

## How it showed

Of two days' reports without times that said the same, the second was never saved.

## Cause

A file is known by its events, so nothing tells such a file from a copy.

## Fix

Where equal files are likely, as with a CSV or under 100 events and no times, one under another path, or with another modification time, now fails and names the two flags. Failing for all files without times would stop every rotation of such a log.

## What no fix can reach

A file with the same events, path and modification time is taken for the same, and is skipped. So is a log that keeps its inode under a new name. Only a file that was written anew is in doubt.

A retried job and the next day's job write the same bytes anew under the same path. So do `copytruncate` or `gzip` and a second log with the same events, under another. In each pair the time and the inode are new in both, and the first must count once. `send` fails where the second is likely. For 100 equal events in the same order that are no table, it says that it skipped the file, and names `--again`. No answer is right for both, but to exit 0 there is a choice, made for the sake of rotated logs.
