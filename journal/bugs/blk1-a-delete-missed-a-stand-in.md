# BLK1: A delete by user missed the stand-in of that user's syslog line

- Status: fixed
- Kind: deleted data stays
- Found by: a model's review
- Test: `TestAStandInHasTheFieldsByWhichADeleteWouldFindItsLine` in internal/api/elastic
- Cost: a stand-in is about twice as large, its new names count towards `field_names`, and queries by its fields find it

## Cause

A refused line was saved only as text in `body`, so no condition on its fields matched it.

## Fix

The stand-in also has each field that is good by itself, up to where the line can be read. If a limit refuses that batch, it has those whose names the dataset knows, and failing that none. A field that can't be stored is still only in `body`, as it would be in any message's text.
