# SX2: Beside a full list of fields, an unknown name drew a warning and not an error

- Status: fixed
- Kind: false comfort
- Test: `TestAnUnknownFieldIsRefusedBesideAFullList` in internal/query
- Cost: Only once a shard has more than 16,384 fields of a dataset, which takes a `field_names` quota above the default. A statement with a name that no shard lists then fetches the lists. With `"unknown_fields": "error"`, as in alert rules, or if the name differs from a listed one only in case, it also searches the whole dataset for one event that has it. Such a field is refused as unknown as soon as its last event has gone, and not 30 days later

**How it showed.** By reading, while fixing [SX1](sx1-names-resolved-by-a-full-list-of-fields.md), and then in the test. A misspelt or miscased name was NULL, with a warning that there were too many fields to tell, even in an alert rule.

**Cause.** A full shard can't tell a field that it does not list from one that no event has had. Refusing every such name would have left saved fields unreadable.

**Fix.** The events can tell. Where an unknown name would be an error, `refuseUnknown` makes a second scan, without the statement's conditions, for one event that has the field. If there is none, the name is refused.
A partial answer calls no field unknown, as before.
