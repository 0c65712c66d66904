# ZAP6: After a lost reply, rsyslog's retry in the same bytes counted twice

- Status: fixed; the rest is a limit ([checked](../runs/review-of-the-first-redesigns.md#limits)): without ids, a lost reply can double a daemon's request
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestLinesWithIDsCountOnceInOtherRequests` in internal/gateway/elastic, and `TestRealSyslogDaemonsWithIDsCountExactlyThroughFaults` in test/contract

## How it showed

A relay ended the connection in place of one reply. Of 128 lines, 192 were saved.

## Cause

A request that [looked like an earlier one](shp1-a-burst-of-equal-lines.md) was saved only under its turn's key. Its retry came on a new connection, with the plain key.

## Fix

Once it is saved, it takes the plain key too, from cluster version 3. It does not while a request of its look is under way unmarked, since that one may be equal, and would be lost. Stand-ins have keys of their own, which it does not take.

## The limit

Without ids these two histories give a node the same requests. In one, the daemon sends a request, misses the reply, and sends the same lines again. In the other, it gets the reply, and the same lines are logged again with the same time, or another of its workers has them. Nothing in a request says whether the last reply was read, and a balancer hides the connection. The first wants one copy and the second two. We save both, since that is exact while nothing fails. With ids, as in the documented configurations, both histories come out right. The fix above went with the tracking of connections, and a stand-in now has its line's id.
