# PAG17: A misspelt key in a panel gave a wrong number

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestAPanelOrVariableWithAnUnknownKeyIsRefused` in internal/alert, `TestThePageShowsTheRightFigures`/keys in test/browser
- Cost: none
- Upgrade: Move keys of your own out of panels and variables, to the top of the dashboard.

**How it showed.** With `filter` for `filters`, a panel showed the unfiltered count as complete.

**Cause.** The API kept any object, and the page passed over what it did not know.

**Fix.** The API refuses such a key, and the page marks a stored one. Both read [one list](../only-what-was-shown.md#keys).
