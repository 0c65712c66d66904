# PAG6: An alert can't be silenced for an hour on the page

- Status: open: it is a feature, and waits
- Kind: missing feature
- Found by: a model's outside test
- Test: `TestAnAlertCanBeSilencedForAnHour` in test/browser is expected to fail
- Cost: none

The dialog has a fixed list: 30m, 2h, 12h, 1d and 7d. `shardlog silence add --for 1h` and the API take any length.
