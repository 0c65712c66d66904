# KN29: Deleted values outlasted `erase_within` in field names, and in a stopped query node's file

- Status: partly fixed: the file is. No fix is possible for a plain word in a field's name
- Kind: security
- Found by: the manual admitted it
- Test: `TestOnlyARulesQueryGoesToTheDisk` in internal/query. `TestAPlainWordThatOnlyDeletedEventsHadIsForgotten` in internal/retention is expected to fail
- Cost: after all query nodes restart, each panel's view is built when its query next comes, and not in one pass with the others. Not measured

## How it showed

Someone looked a user up before deleting them. A query node that stopped within a minute or so kept that query in `repeating-queries` for good.

## Cause

The file had the queries that had come once, too.

## Fix

A first fix kept only those that repeat, but a lookup may. Now it has the text of only those with the priority of alerts. They are rules', here or in an outside system, and no delete reaches a rule's text anyway. A node that restarts alone still gets all from its stand-ins.

## What is left, and why

One dataset's only events with `seen.ada` are deleted by `id = 7`, and so are another's only events with `error.code`. Up to the spelling, the two have the same events and requests. The first name must go. The second must stay known, or every rule and panel on it fails.
Keeping only a hash does not part them: a name that is known can be asked for, and plain words are few.
