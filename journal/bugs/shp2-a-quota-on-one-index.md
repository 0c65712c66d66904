# SHP2: a quota on one index made rsyslog's lines for the others count twice

- Status: fixed; the rest is a limit ([checked](../runs/review-of-the-first-redesigns.md#limits)): without ids, a fault after some lines are saved can double them
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestAQuotaFailsASyslogDaemonsRequestOnlyWithNothingSaved`, `TestAQuotaDoesNotFailASyslogDaemonsRequestMidway` and `TestAQuotaDoesNotFailASyslogDaemonsRequestBetweenSlices` in internal/api/elastic, and for the rest `TestLinesWithIDsCountOnceInOtherRequests` there, and `TestRealSyslogDaemonsWithIDsCountExactlyThroughFaults` in test/contract
- Cost: such a shipper's request for several indexes reads each one's home shard first, is not passed to a gathering node, and needs room in `stored_bytes` for its uncompressed text, as does one in slices. Stand-ins and later parts can pass `stored_bytes` and `remembered_keys` by the rest of their request

## How it showed

At the `datasets` quota, 100 lines for one index and one for a new index left up to 199 in the first.

## Cause

The fix of ALR2 failed the request for one index while the others were saved. rsyslog sends the lines of a failed request again in other batches.

## Fix

Room for all indexes is reserved before any is saved: their datasets, bytes and keys. Their blocks are then not judged again. `field_bytes` is known only once a batch is parsed, so in such a request its lines get stand-ins, as at `field_names`.

A request in slices reserves its room in the same way. One for a single index may prove to need stand-ins or parts only once a batch is saved, and those are then let in.

## What remains

A fault can fail a request after some or all is saved, and rsyslog then sends its lines one by one.

**The attempt** gave each line an id: its number among the request's equal lines. The lines of a failed request then counted once, but a burst of equal lines lost those of its later requests, with 201 (2 of 4 in `TestASyslogDaemonsEqualRequestsAreToldFromItsRetries`). rsyslog stamps all lines of one read alike, so nothing in a line tells it from the next. It was taken out.

## The limit

Without ids these two histories give a node the same requests. In one, the daemon sends a request, misses the reply, and sends the same lines again. In the other, it gets the reply, and the same lines are logged again with the same time, or another of its workers has them. Nothing in a request says whether the last reply was read, and a balancer hides the connection. The first wants one copy and the second two. We save both, since that is exact while nothing fails. With ids, as in the documented configurations, both histories come out right.
