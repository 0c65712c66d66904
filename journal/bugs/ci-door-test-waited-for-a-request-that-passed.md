# A test of the door waited for ever for a request that had passed it

- Status: fixed
- Kind: test
- Found by: CI, where it hung for 45 minutes
- Test: `TestTheDoorDatesARequestFromBeforeAStallAndKeepsItsConnection` in internal/httpserver
- Cost: none

net/http keeps a read of one byte open until just after it has sent a reply. A next request that comes within that moment goes to the handler, and not to the door, which is right. The test sent one at once, and then waited for the door to have it. With eight copies on five cores, six of eight runs of 300 hung. The rig now waits until the connection is idle, and the test fails if the door did not take the request.

One of the next 8,000 runs then failed, with a connection that was closed or taken for old. By reading, two flaws could do that, and both are mended. A `poll` that a signal interrupted counted as a socket with data. And the listener's watch could date a connection back to a stretch that had ended meanwhile. Neither could take an old request for new. After that, 32,000 runs passed.
