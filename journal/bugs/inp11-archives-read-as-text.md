# INP11: A tar.gz was saved as text, and xz and bzip2 were refused for a wrong cause

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestArchivesAreNotReadAsText` in internal/eventfile
- Cost: none

## How it showed

A tar.gz of 50 lines gave 51 events. xz was told to name its encoding, and then saved as two events.

## Cause

Only zip was known by its first bytes.

## Fix

One table names the usual archives, compressions and binary tables before any text is read.
