# IDS4: At a quota, saved documents and spans that came in another request were told 422

- Status: fixed
- Kind: false refusal
- Found by: a model's outside test
- Test: `TestRepeatsSucceedAtAQuota` and `TestRepeatsBesideANewDocumentSucceedAtAQuota` in internal/api/elastic
- Cost: refused documents with ids are parsed again, and the home is asked for their claims

## Cause

Quotas are checked before claims, and a refusal looked only for the request's own key.

## Fix

A refused batch succeeds if others have saved all of its events. Otherwise each refused item of a `_bulk` is looked up by itself.

An OTLP request with a new span is still refused whole, which is true: it saved nothing, and has no verdict for each span.
