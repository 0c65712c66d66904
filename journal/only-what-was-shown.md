# The page shows only the present, and changes only what it showed

## The problem

A model that used the page at c1638c7 with failed and hung requests found two kinds of fault, in six places.

- **Old figures passed for new ones.** After a change of range, the old figure stayed, dimmed and "complete". Refresh took away the mark "not current". A failed read of the silences was drawn as no silences.
- **Changes took versions that nobody had seen.** Add to dashboard read the newest revision just before it saved, so its check could never fail. A rule's delete had no check at all.

A third was in the document: `filter` for `filters` gave the unfiltered count.

[The earlier design](right-figures-on-the-page.md) had both an age and revisions. Each screen had to remember to use them, and several did not.

## Old figures

`useLoad` used to hand out the last value with a flag, `outdated`, that its caller had to check. Now `value` is only ever the answer to the present inputs, so a caller that forgets gets nothing. `useLoad` also says when a newer value is due, and `Await` alone marks what is late.

| For the answer to an earlier question | For | Against |
| --- | --- | --- |
| Keep it, dimmed, with a mark | No flicker | It stands under the new heading and filters. A screenshot misleads |
| Remove it | Simple | Each click collapses the page, and "Show more" loses its scroll position |
| **Hide it, and keep its room** | Neither fault | It is still drawn for 150 ms, so that a quick answer does not flicker |

A refresh asks the same question, so its old figure stays, with its time. The mistake was to count a refresh among the inputs, which made the two cases one.

Going through the other screens found more of the kind. A hung live tail said "following" for 45 seconds. The lists of dashboards, tokens and groups were read once, and so was an open dashboard's definition. Usage and the audit log had no time. A variable offered the choices of the range before. Any failure to read derived fields drew their columns empty.

## Changes

`saved.ts` has one function for puts and deletes. It takes the revision that was on the screen, and asks before it takes another. `DELETE` of a rule or a dashboard now honours `Shardlog-If-Revision`, so the check and the change are one step.

Silences and groups have no revisions in the API. The page reads them again just before the change, which leaves one round trip in which a change is not noticed. Revisions for both would close that, at the cost of changes to the control log's records. They were not built.

Add to dashboard compares the panel, not the dashboard. A question for each change to any other panel was the simpler rule, but nothing of those is lost, and a question that is usually needless gets a habitual yes.

## Keys

The list is one JSON file, which Go embeds and the page imports. It has each value's type too, since `"not": "true"` was passed over just as a misspelt key was. The API refuses only unknown keys, as promised; the page also refuses to draw a mistyped value.

**A wrong guess.** The comment on `Search.fields` said that they are never saved. They were, in every panel that the page of c1638c7 made from a search. A list drawn from the docs would have marked all of those, and refused their dashboards. `fields` and `variableOf` are accepted as unused.

A stored panel with an unknown key shows no figure until the viewer asks. The page can't tell `note` from `filter`, and a wrong answer is worse than none.
