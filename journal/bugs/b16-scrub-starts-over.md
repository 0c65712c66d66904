# B16: The scrub started over at each restart

- Status: fixed
- Kind: lost data
- Test: `TestTheScrubGetsThroughANodeThatRestarts` in internal/blob/blobserver
- Cost: one small unsynced write every 10 s during a pass

## How it showed

A node that restarted more often than a pass takes never checked its last names.

## Cause

The place was only in memory. Version 0.1.0 keeps it in the file `SCRUB`, but saved it only every 10 minutes and between pages, so a node with shorter lives still never got on.

## Fix

The place is saved as often as copies are compared, after any copy, and over the old one, so that a power cut does not leave an empty file.
