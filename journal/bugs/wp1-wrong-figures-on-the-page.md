# WP1: The web page showed wrong figures, stale states and false all-clears

- Status: fixed
- Kind: wrong answer
- Test: `TestThePageShowsTheRightFigures` and `TestTheClusterScreenSaysWhenItsFiguresAreOld` in test/browser, `TestEditsOfARuleOrADashboardAreNotLost` in test/contract
- Cost: a search that names fields first reads the dataset's fields
- Upgrade: the annotation `explore` no longer replaces a rule's chart and Investigate. Its search is under the link *Annotated search*

## How it showed

`a AND b` found nothing. A panel was saved with an earlier statement, or with a variable's value as a filter. A rule stayed "ok" while text was selected. Investigate opened events that were not the alert's.
Two editors of a rule overwrote each other.

## The cause and the fix

[Right figures on the page](../right-figures-on-the-page.md) has each cause, and the options. All 12 parts of the two browser tests fail on ab18a17.

A rule that an earlier page made has the annotation `explore`, which can't be told from one that its owner wrote. The chart and Investigate followed it even after the SQL had changed.
Now both always follow the SQL, and the annotation has a link of its own. The part `annotation` of the first test shows it.
