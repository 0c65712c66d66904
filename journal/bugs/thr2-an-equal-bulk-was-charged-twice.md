# THR2: With `keep`, an equal `_bulk` with an item past `field_names` got 429 at every try

- Status: fixed
- Kind: needless refusal
- Found by: a model's outside test
- Test: `TestAnEqualBulkThatIsKeptIsChargedOnce` in internal/api/elastic
- Cost: none known

**How it showed.** Under 100 events a second, an idle tenant sent 200 good items and one with too many names. The same again got 429 eight times of eight, each time with a full bucket.

**Cause.** The batch was parsed and charged, and came back with no receipt and no error, since its key had another selection of the items. That was taken for a batch that had not been sent, so it was charged again, and met its own debt.

**Fix.** It is charged there only if it was not sent, for an item's length, or if a bad event ended its parsing.
