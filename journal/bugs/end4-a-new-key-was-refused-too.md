# END4: After an accepted loss, a document that got 409 was refused under a new key too

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestNewDocumentsThatEqualSurvivorsAreSaved` in internal/api/elastic, which shows that the first 409 is gone
- Cost: as for END1

**How it showed.** The 409 of [END1](end1-survivors-had-new-documents-refused.md) said to send a new `Idempotency-Key`. That got 409 as well.

**Cause.** The search for survivors ran under any key.

**Fix.** That search was undone.
