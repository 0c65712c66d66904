# END1: After an accepted loss, new documents that equalled a survivor got 409

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestNewDocumentsThatEqualSurvivorsAreSaved` in internal/api/elastic
- Cost: [RUN3](run3-survivors-of-a-loss-counted-twice.md) is open again

**How it showed.** After `recover --accept-loss`, 720 documents came with unused ids and the values of earlier ones. In two runs 290 and 320 got 409, which shippers drop.

**Cause.** d3c0d912, an attempt at RUN3 that was never released, let each surviving row stand for one equal document of every request. Without a time, that hit live traffic for the whole replay period.

**Fix.** It was undone. To spare only documents without a time, or to spend each row once, would still lose some new ones.
