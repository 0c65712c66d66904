# FS2: a CSV of only text with no header lost its first row in silence

- Status: fixed; the rest is a limit ([checked](../runs/review-of-the-first-redesigns.md#limits)): a file of just one row of text sends nothing, with a warning. **Since then,** this counts as [an open bug](../open-bugs.md#limits-that-became-bugs-again)
- Kind: lost data
- Test: `TestARowOfTextIsNotTakenForAHeaderInSilence` in internal/eventfile. `TestFilesThatSendCannotTellApart/FS2` in test/contract is expected to fail
- Cost: a CSV of only text, under unusual names, needs `--header`
- Upgrade: `send` refuses a CSV whose first row can't be told from an event, where it used to warn. Give `--header` or `--columns`.

**How it showed.** `alice,paris` and `bob,rome` became the one event `{"alice": "bob", "paris": "rome"}`, with no message.

**Cause.** Only a number or a time made a first row suspect. Anything else was a header without proof.

**Fix.** The first row is compared with the rest. It is refused if its cells recur in their columns, or if it has an address, a path, a date, a UUID or a boolean above another. If nothing shows either way, the file is refused too, unless most of the names are usual ones. At first [that case got only a warning](../ordinary-inputs.md#a-header-or-a-row-of-text), and the row was still lost.

**What no fix can reach.** `sku,depot` alone is a report with no rows, and `alice,paris` alone is an event. Only the meaning of the words differs. To fail for both would stop every script on a day with no rows. `send` confirms nothing: it says that it saved 0 events, and why.
