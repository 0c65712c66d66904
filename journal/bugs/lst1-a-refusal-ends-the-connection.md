# LST1: At a rate limit, rsyslog's equal lines are still mostly lost

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestASyslogDaemonsEqualRequestsAreToldFromItsRetries` in internal/api/elastic, `TestRsyslogsEqualLinesOutlastARefusal` in test/contract
- Cost: a proxy or a node keeps the lists of up to 1,024 ended connections

## How it shows

With `events_per_second` at 200, 720 of 2,000 equal lines were saved. Numbered lines hold, as do equal ones without the limit.

## Cause

rsyslog keeps a batch only if the transfer fails, so a 429 or 503 is cut short. The retry comes on a new connection, which lacks what [SHP1's fix](shp1-a-burst-of-equal-lines.md) remembered.

## Fix

A connection that ends with a failure leaves its list and its turn to one successor: the next connection with the same address, token, agent and path. Every success in the list has been read, since a request followed it. A try that failed after it was saved keeps its key, so it counts once.

Another sender that shares all four can take the list. The first is then treated as before. The other's retry counts twice only if it has the very bytes of one of the first's requests.

With rsyslog 8.2302 and a burst over TCP, 383 of 2,000 lines were saved before, and 2,000 after.
