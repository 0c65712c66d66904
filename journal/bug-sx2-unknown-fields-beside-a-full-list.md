# SX2: Beside a full list of fields, an unknown name draws a warning and not an error

- Status: open
- Kind: false comfort
- Test: `TestAnUnknownFieldIsRefusedBesideAFullList` in internal/query, an expected failure
- Cost: None
- Known issue: Once a shard has more than 16,384 fields of a dataset, a misspelt or miscased name is NULL, with a warning that there are too many fields to tell, even with `"unknown_fields": "error"`, as in alert rules. It takes a `field_names` quota above 16,384; the default is 10,000. Keep it at or below that, or check the warnings

**How it showed.** By reading, while fixing [SX1](bug-sx1-names-resolved-by-a-full-list-of-fields.md), and then in the test.

**Cause.** A full shard can't tell a field that it does not list from one that no event has had. The name is read as written, so the rows are right for that name, but the mistake is not refused.

**Why it is open.** Refusing every name that is not listed would leave saved fields unreadable, with no other way to write them. An exact answer needs a list without a bound, or a look at the header of every block. Neither has been tried.
