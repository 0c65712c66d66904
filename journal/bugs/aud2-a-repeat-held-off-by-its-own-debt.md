# AUD2: A repeat was held off by its own debt until it counted twice

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestARepeatIsNotHeldOffByItsOwnDebt` and `TestARepeatedReplacementIsNotHeldOffByADebt` in internal/ingest, and `TestARepeatedRequestIsNotHeldOffByItsOwnDebt` in internal/api/elastic
- Cost: during a debt of over 2 s, each keyed request asks the log before it gets 429, and those with a known key pass the rates uncharged

**How it showed.** Under 100 events a second and a key window of 30 s, a batch of 10,000 was saved. Its retries got 429 for 99 s, and it was then saved again.

**Cause.** The rates refused a batch before its key was looked up, while heartbeats aged the key. A `_bulk` with several indexes, slices or a bad item is charged elsewhere, with the same mistake.

**Fix.** Where the wait would be over 2 s, the key is looked up, and a request that has a receipt goes on. For a shorter wait, see [SND1](snd1-a-repeat-starved-by-other-senders.md).
