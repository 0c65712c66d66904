# CI9: Two long requests timed out under the race detector

- Status: fixed
- Kind: test
- Found by: CI, on 06393fd9
- Test: `TestASmallNodeSavesALargeBulkRequestOnce` and `TestABadEntryLosesOnlyWhatIsBad` in test/contract. `TestABlockOfSnappyThatRefersFarBackIsReadWhole` in internal/api/intake guards the new decoder
- Cost: test/contract takes about 40 s longer under the race detector

## How it showed

A `_bulk` of 60 MiB in snappy got no reply in two minutes. In another run, a query found no dataset after a Loki push of 11 MiB of zeros.

## Cause

Each request is work for one thread: 12 s or more under the race detector, on a core of its own. Both ran beside tests that flood their nodes from many threads, on nine cores, and the kernel shares those by thread.

The node also decoded snappy one byte at a time, which took 9.9 s for that body.

The second test took a request without a reply, status 0, for a success. So it looked like a loss, but nothing says that the push was acknowledged. That run's reply was not kept.

## Fix

The decoder copies runs, in 3.0 s. Both figures are single runs. The two tests run before the parallel ones, with the same bodies and limits, and the second demands 200 or 204.
