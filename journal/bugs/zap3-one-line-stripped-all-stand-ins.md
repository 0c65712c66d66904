# ZAP3: One line with a name twice cost all stand-ins of its request their fields

- Status: fixed
- Kind: deleted data stays
- Found by: a model's outside test
- Test: `TestANameThatComesTwiceCostsNoStandInItsFields` in internal/api/elastic
- Cost: none

## How it showed

rsyslog sent 20 refused lines of one user, and another's with `level` twice. A delete by that user missed them.

## Cause

Each member was checked alone, so the stand-in had the name twice too. The batch was refused, and saved with no fields at all.

## Fix

A stand-in takes each field's name once, with its first good value. Its own names count too.
