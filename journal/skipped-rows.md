# Rows that were passed over in silence

**Problem.** Fields have no declared type, and shippers send numbers as strings. At ab18a17 a rule on `status >= 500` stayed `ok` beside `"503"`, deleting `user_id = 7` left `"7"`, and `max` of `"9"`, `"80"` and `"1200"` was `"9"`.
A misspelt field counted 0, and a backtest left out a lookup table's rows as later events. `test/contract/skipped_rows_test.go` has the cases.

## Rules

| Option | Why not, or why |
| --- | --- |
| Read `"503"` as 503 | It changes what stored deletes and working queries mean. |
| `unknown` on any wrong-type warning | Access logs write `"-"` for no value. Skipping that is right, and such rules would never work. |
| `unknown` if the field has ever had a string | One stray event would stop a rule until it expired, long after it left the window. |
| **One more warning bit, raised where a string that holds a number meets a number** | Chosen. It travels with partial results and panes like the other bits, so it ends when the event leaves the window. It is tested only on paths that already handle a wrong type or a string. |

The advice "quote the number" leads to a second trap: `ms > '500'` compares two strings, and misses `"1200"`. So the bit is also raised when numbers would have given the opposite result. A cast to text silences it.

## `min` and `max` over several types

The first idea was a bit for each type seen. That fails: a pane whose removed rows raised any bit can't be subtracted from, so every `max` would have been scanned again after each delete.
Raising the bit while merging fails too, since a top N merges pages lazily, after the warnings are encoded. So each group has one byte that says that it was mixed, and its result raises the warning.

## Deletes

Refusing whenever the field has had a string would stop `user_id = 8` for the sake of a `"7"`. So the events are counted, with `(quoted OR cast) AND original IS NOT TRUE`. The cast form is there because quoting alone does not find `"1200"` for `ms > 500`.
A delete that compares a field with a number now asks every shard for the field's types, where the home shard used to settle it. With a shard down it is 503 before it has begun, not after.

## Lookup tables

Nothing in the data says that a time is only the time of loading. The statement does: it bounds the time of its events, and never names that of its lookup table. A second dataset of real events that is read without any bound is
taken for one too, and so shows the backtest its future. Hence the warning. A statement that reads no time at all is bounded as before.
