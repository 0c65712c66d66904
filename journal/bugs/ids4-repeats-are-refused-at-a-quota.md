# IDS4: At a quota, saved documents and spans that came in another request were told 422

- Status: partly fixed: open for repeats that share a batch with a new event
- Kind: false refusal
- Found by: a model's outside test
- Test: `TestRepeatsSucceedAtAQuota` in internal/api/elastic. Expected to fail: `TestRepeatsBesideANewDocumentSucceedAtAQuota`
- Cost: a refused batch whose events all have ids asks the home for their claims

## Cause

Quotas are checked before claims, and a refusal looked only for the request's own key.

## Fix

A refused batch succeeds if others have saved all of its events.

## What remains

A batch has one verdict, so with a new event in it the repeats are told 422 too. They stay saved, once. A fix needs a verdict for each item, and was not tried.
