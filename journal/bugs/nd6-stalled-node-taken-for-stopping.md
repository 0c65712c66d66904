# ND6: A node that had just stalled was taken for one that is stopping

- Status: fixed
- Kind: test
- Test: `TestANodeThatHangsUpAfterAStallIsDialedAgain` in internal/api
- Cost: a node that really is stopping is given up on 0.6 s later at most

## How it showed

`TestAPI/commands` failed once in about 50 loaded runs under `-race`: `status` said "ingest-1 is stopping" of a node that had stalled for 1.2 s.

## Cause

Two changes met. A node closes a connection that may have waited through a stall, once it has answered on it. And whoever dials a node first asks it for a proof, and took a close after that for a shutdown.

## Fix

The dialer tries a new connection, up to five in all. No request has been sent by then.
