# WRI4: A `_bulk` that was saved in parts got 503 at every try after the key window

- Status: fixed
- Kind: outage
- Found by: a model's outside test
- Test: `TestARequestCountsOnceAfterTheKeyWindowWhateverTheLimitsAre` in internal/gateway/elastic
- Cost: as for [WRI1](wri1-a-raised-limit-doubled-a-request.md)

A request with 9,000 field names, or one that `field_names` had refused in part, got "the tenant's limits changed while the request was being saved" at each of 44 tries.

**The cause.** The first part was found by its mark, which leaves no receipt, and the next step needed that receipt's selection.

**The fix.** The marks of the request and of its parts are asked before any part is made, and a request that they show needs no selection. Making the receipt again was not possible, since the rows do not say under which limits they were selected.
