# SV3: A bulk request that was partly saved and partly too large got 503 for ever

- Status: fixed
- Kind: hang
- Test: `TestARepeatThatIsPartlyTooLargeSavesTheRest` in internal/api/elastic
- Cost: A request of several indexes that gets 413 reads each one's receipt twice

**How it showed.** In a model's review of [SS4's fix](ss4-too-large-request-voided-no-other-try.md), which brought it in, and then on fake logs. An earlier try had saved one index and not a second, and a third was too large for the node.
Every repeat got 503, and the second index was never saved.

**Cause.** The tries under way were voided in every index before it was known whether the whole request would be refused. That voids the try that does it too, which then could not save the rest.

**Fix.** The other indexes are voided only once none of them is found saved. If one is saved just then, the try gets 503, and the next one finds it.
