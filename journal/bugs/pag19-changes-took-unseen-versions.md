# PAG19: The page replaced and deleted versions that it had not shown

- Status: fixed
- Kind: loss
- Found by: a model's outside test
- Test: `TestThePageShowsTheRightFigures`/panel, /unseen and /forms in test/browser
- Cost: none

**How it showed.** Of two tabs that changed one panel, the second undid the first with only the usual question. A rule that had just been changed was deleted. A rule's form was lost on Escape.

**Cause.** Add to dashboard took its revision when it saved, and deletes had no condition.

**Fix.** Every save and delete [names the version that was on the screen](../only-what-was-shown.md#changes), and a changed form asks before it closes.
