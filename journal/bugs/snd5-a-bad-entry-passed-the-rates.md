# SND5: An equal push with one bad entry passed the rates uncharged

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestAnEqualSiftedRequestThatIsKeptIsChargedOnce` in internal/api/elastic
- Cost: none known

**How it showed.** With `equal_requests` set to `keep` and 100 events a second, the same Loki push saved 35,451 events in 10 s.

**Cause.** A batch is charged once it is parsed, which the bad entry prevented. Its key was known, so it was saved under a new one, as if it had paid. OTLP shares that code.

**Fix.** Such a request is charged when it is saved under the new key.
