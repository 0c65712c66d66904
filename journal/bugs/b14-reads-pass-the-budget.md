# B14: Ordinary queries took a blob node past twice its memory budget

- Status: fixed
- Kind: crash
- Test: `TestReadsKeepToTheMemoryBudget` in internal/blob/blobserver
- Cost: on a small budget, reads above 64 KiB wait for each other

## How it showed

18 queries at once, each over one block of 20 MB, took blob nodes with 128 MiB to 280 MiB.

## Cause

The bounds on large reads and on repair were fixed, whatever the budget, and reads of up to 1 MiB had none.

## Fix

Large reads get a fifth of the budget, reads above 64 KiB a sixteenth, and repair an eighth. One that is larger than its share goes alone.
