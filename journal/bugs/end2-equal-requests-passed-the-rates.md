# END2: Equal requests that were saved as new passed the rates uncharged

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestAnEqualRequestThatIsNewWaitsOutADebt` in internal/api/elastic
- Cost: a syslog daemon's retry of such a request, on the same connection, waits out the debt too

**How it showed.** Under 100 events a second, rsyslog saved 100,000 equal lines in 10 s. So did a repeated `_bulk` with `equal_requests` set to `keep`.

**Cause.** The fix of [AUD2](aud2-a-repeat-held-off-by-its-own-debt.md) lets a known key pass a long debt. The request was then saved under another key, as if it had paid. No release has this.

**Fix.** A request keeps the refusal that it was spared, and gets it wherever it would get a new key.
