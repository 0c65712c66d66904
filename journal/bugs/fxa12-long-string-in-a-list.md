# FXA12: An oversized string within an OTLP array lost the whole request

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestABadEntryLosesOnlyWhatIsBad` in test/contract
- Cost: none

## How it showed

As [CLI4](cli4-one-line-refuses-a-request.md), whose fix missed it.

## Cause

An array is made JSON before any sifting, and only plain strings were cut.

## Fix

The one function that quotes strings cuts them, or calls the event bad.
