# RCV6: two kinds of small excerpt were still saved twice

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestSendRefusesASmallExcerptOfASavedFile/RCV6` in test/contract
- Cost: none

## How it showed

A row outside the excerpt had made a column text, or the excerpt's lines occurred twice in their second.

## Cause

FS1's query wanted equal types, and counted only events that were saved once.

## Fix

A table's value also equals text that spells it, and a dated event counts if it is saved up to three times.
