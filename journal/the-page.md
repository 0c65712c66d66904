# A page that carries an investigation

The first page drew a spike and ended there: no absolute range, no zoom, no way to the events but SQL, nothing saved. Its links drifted with the clock, and "by user"
downloaded every user's rows to draw 8 lines. [docs/page.md](../docs/reference/page.md) describes what replaced it.

## Libraries, under the same policy

[The first page had none](tls-and-the-page.md), so that its policy could forbid markup from strings. That turned out not to be the price. Preact and uPlot make elements, and
run under the policy as it was, with a font added. CodeMirror writes a `<style>` element, which the policy refuses. In a shadow root it uses constructed style sheets, so no nonce and
no `unsafe-inline` is needed. It is also 376 KB beside the rest's 136 KB, so it is a second bundle that only the SQL view loads. No other libraries were tried.

The built files are committed, so that `go build` stays the only step. CI builds them again from the lock file and compares the bytes.

## Cutting series on the server

A count by `user_id` over the demo's 15 minutes: 107,000 events, 9,000 users, 180 buckets. Four rounds of each in turn, without the result cache, on three shared cores.

| Statements | Rows | Bytes | ms |
| --- | --- | --- | --- |
| Every group, as before | 99,000 | 3,420,000 | 197, 109, 116, 139 |
| The top 8, then `CASE WHEN f = 'a' THEN 0 …` | 633 | 19,900 | 74, 61, 55, 50 |
| **The top 8, then `CASE WHEN f IN (…) THEN f END`** | 633 | 25,500 | 60, 31, 33, 30 |
| One, with `WITH top AS (…)` | 625 | 21,300 | 34, 33, 22, 22 |

The last is the fastest, and was not chosen. A statement with a subquery is never partial, so one missing shard would blank every chart just when it is wanted. The second was
built first (54be8f1), on the guess that small numbers would group fastest. The values are written in a fixed order, so that a refresh finds its cached results
unless the top 8 itself changes. Empty buckets are filled in the browser, since only there is it known whether to write a zero or "unknown".

## Never looking whole

Asking each panel to check `partial` would fail at the first new panel. So a panel gets a function to ask with, which records every answer, and its result can only be
drawn inside the component that shows what was missing. A failed refresh removes the old answer: a dimmed chart still reads as a chart.

## Other choices

- **A rule is tried against the past on the server,** with `"now"` and the new `"until_now"`. With `"now"` alone, `time > now() - interval '5 minutes'` counts everything since then.
- **A tenant's token is in `localStorage`,** so a link from an alert opens signed in. It therefore stays on the disk until one signs out. The admin's does not.
- **What differs takes one plain statement for each field,** ordered by the difference in shares, so a field with a million values still returns four rows.

## What went wrong

The tests passed while the screenshots showed three false things. Lines plunged at the last bucket, which was only half over. "What differs" named a region at +4 points
that the demo picks at random, so a value must now also stand 3 standard errors out. And with a shard missing the chart worked, but there was no field to chart by, since that list needs every shard.

The test found that after a damaged link the page went on showing the search before it.

## Beside others

VictoriaLogs 1.52's page was run on the demo's events. From it came `status:>=500`, which ours had taken for a text to match. HyperDX and Honeycomb were not run: their columns are from
what they document (HyperDX's README and ClickStack's guides; Honeycomb's pages on BubbleUp, heat maps, query results, boards and triggers), and we read only parts of that.
A dash means that we did not come across it, and not that it is absent.

| | VictoriaLogs | HyperDX | Honeycomb | Ours |
| --- | --- | --- | --- | --- |
| Search | LogsQL; a histogram, rows that open, a side bar of fields | Words and `level:err`, with SQL optional | A query builder, and a tab with the events | Words, `field>=value`, and SQL; a histogram, rows that open, top values |
| What differs in a selection | – | Event deltas, described for traces | BubbleUp | For any dataset, counted over all matching events |
| Heat map | – | Of spans' durations | Of any field, with a histogram of the whole range | Of any number, with no such histogram |
| Traces | – | Yes, with logs, metrics and session replays | A waterfall | A waterfall |
| Dashboards | Left to Grafana | Yes | Boards | Yes, with variables, and as JSON |
| Alerts | – | On a saved search or a chart, to Slack, PagerDuty and others | Triggers, made from a query, with a test button | From a chart or any SQL, tried against the last day; to webhooks and Alertmanager |
| Live tail | Yes | Yes | – | No: a range that ends now refreshes every 5 s |
| Events grouped into patterns | – | Yes | – | No |
| Download | Of the results | – | – | No: `shardlog export` |

BubbleUp is the model for "What differs". Both hosted tools make an alert from the query on the screen, which is why ours starts from a chart. What we came across in none of the three is what
the page is built around: each panel says whether its answer is whole, and each alert's change has the positions that prove it.

What they have and ours lacks, by how much it would help an investigation: patterns, which turn a thousand messages into ten; a true live tail; and a choice of bucket width, which VictoriaLogs has.
