# Right figures on the page

## The problem

Two model-run sessions used the page of ab18a17 as someone on call would, and compared it with SQL. The cluster's answers were right each time. The page had asked another question, or showed an old answer:
`service.name:payments AND severity:ERROR` gave "Nothing matches" beside 707 events, a panel counted 71,284 errors in place of 1,194, and Cluster was 46 s old with no sign. Most of the 14 reports had one of five causes.
Only the chosen options were built. The others fail on a case that is given here, and not on a figure.

## Searches had no grammar

One regular expression picked out filters, and all else became words. So whatever it did not know made the search narrower, in silence.

| Option | Why not |
| --- | --- |
| Operators inside SQL's `search()` | `search('404 NOT FOUND')` in a saved rule would change its meaning. It now draws a warning instead |
| Every `a:b` is a field, as in Lucene | `user=bob`, `error: refused` and `main.run(0x1)` are things that logs say, and are documented searches |
| Decide what is a field when it is typed | A link or a dashboard's JSON is never typed, and typing can be quicker than the list of fields |
| **Parse against the dataset's fields when it runs** | Chosen. A search with `:`, `=`, `<` or `>` in its words first costs one call for the fields, and one every 10 s |

The parser reads all of the text or refuses it. Where it falls back on text that may have been meant otherwise, it says so. It has no test for misspellings: it sends the unknown names in a query over no events, and shows the cluster's message.

## Questions were kept twice

A rule had its SQL and a copy of its search in an annotation. A panel that was opened had the variable's value copied into its filters. The SQL view had a draft and a last run. Each time one copy changed and the other was used.

Now the search behind a rule is read from its SQL. Dropping the annotation at each edit would have been less code, but misses edits through the API, and does nothing for rules kept as files, whose `WHERE` and aliases were lost.
The cluster's own parser is exact, but that would need a public call that returns a syntax tree. The page has an outline instead (`outline.ts`): brackets, clauses and tables, with expressions passed on as text.
It will misjudge some statements, so Investigate shows every condition that it applies and names those that it leaves out. The same outline tells each `$variables` which dataset its `SELECT` reads.

An annotation still wins, since it is documented and may point at another dataset on purpose. The page removes it when an edit changes which events the statement reads.

## Live values had no age

Refreshing stopped for four reasons: selected text, an open event, a slow call, and the rest after one. The rest made a status call of 11 s into a cycle of 46 s. A marker for each reason would miss the next one,
so `<Await>`, which shows every loaded value, marks any that is two refreshes late. Only queries rest now, and only charts and lists of events wait for a reader. A selection on the list of alerts survives a refresh, since unchanged text is not redrawn.

## Edits overwrote each other

Dashboards were read, compared and then written, which leaves a gap. Rules had no check, and comparing them in the page can't see a change to a hidden secret. The shard already refuses a definition whose writer had not seen the last one,
so a revision that is checked against the same reading closes the gap with no new record. Six editors that add to one counter at once lose no addition.
It is not an `ETag`, since a rule's reply also has its state, and a cache that trusted the tag would show a stale "ok". A rule's revision is its log position and no hash, from which a password could be guessed.

## One check covered a whole dashboard

One panel that could not be read failed them all. Each is now read alone, and one that fails is saved again as it was.

## Wrong guesses

- `or` in lower case can be neither always a word nor always an operator: `status:500 or status:503` needs one, and `found or gone` the other. Its neighbours decide.
- Making filters of some terms seemed to leave the others as they were. In 104 of 300,000 random searches the rest then read otherwise, as in `level status:503 =error`. Such a search now stays as typed.
- The warning about arrays in "What differs" seemed to need a cast. It came from `ORDER BY …, 1`, which the engine's own rule for ties makes needless.
