# PAG6: An alert can't be silenced for an hour on the page

- Status: fixed
- Kind: missing feature
- Found by: a model's outside test
- Test: `TestThePageShowsTheRightFigures`/hour in test/browser
- Cost: none

**How it showed.** The dialog offered 30m, 2h, 12h, 1d and 7d, and typing 1h picked 12h.

**Cause.** The length was a fixed list.

**Fix.** It is typed, as in 1h30m, and the list only suggests.
