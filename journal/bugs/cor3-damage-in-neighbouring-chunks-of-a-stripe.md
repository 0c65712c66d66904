# COR3: A stripe with damage in neighbouring chunks was never read

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestFragmentsThatAreDamagedInNeighbouringChunksAreReadAndRebuilt` in internal/blob/blobserver
- Cost: none, unless a read meets two damaged fragments

**How it showed.** Three fragments of a 4+2 stripe had one damaged byte each, two in one chunk and one in the next. Every chunk could have been rebuilt, but queries failed for good, and no fragment was mended. One host that is down and two such bytes did the same.

**Cause.** A read that meets damage is halved down to the chunks of the object. Fragments have chunks of their own, which after the first fragment are not in step with those. So the least piece still needed four fragments that were intact in two chunks.

**Fix.** A piece that fails for two damaged fragments is cut where their chunks end. Mending reads through the same client.
