# ZAP6: After a lost reply, rsyslog's retry in the same bytes counted twice

- Status: partly fixed: not while a like request is under way on another connection, nor for stand-ins
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestASyslogDaemonsEqualRequestsAreToldFromItsRetries` (`a lost reply`) in internal/api/elastic, where `TestTheStandInsOfAMarkedRequestCountOnce` is expected to fail
- Cost: such a request takes one more append for each index, and a key if its bytes are new
- Format: the word `alone` in `Shardlog-Answered`, which older builds ignore

## How it showed

A relay ended the connection in place of one reply. Of 128 lines, 192 were saved.

## Cause

A request that [looked like an earlier one](shp1-a-burst-of-equal-lines.md) was saved only under its turn's key. Its retry came on a new connection, with the plain key.

## Fix

Once it is saved, it takes the plain key too, from cluster version 3. It does not while a request of its look is under way unmarked, since that one may be equal, and would be lost. Stand-ins have keys of their own, which it does not take.
