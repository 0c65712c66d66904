# LST1: At a rate limit, rsyslog's equal lines are still mostly lost

- Status: open
- Kind: lost data
- Found by: a model's outside test
- Test: `TestASyslogDaemonsEqualRequestOnAnotherConnectionIsSaved` in internal/api/elastic is expected to fail. It has no refusal in between
- Cost: none

## How it shows

With `events_per_second` at 200, 720 of 2,000 equal lines were saved. Numbered lines hold, as do equal ones without the limit.

## Cause

rsyslog keeps a batch only if the transfer fails, so a 429 or 503 is cut short. The retry comes on a new connection, which lacks what [SHP1's fix](shp1-a-burst-of-equal-lines.md) remembered.

## Fix

None was tried. The cluster knows that it has just refused those bytes as new. Whoever holds the connection could keep its list for the sender's next one, but must not give it to another sender at that address.
