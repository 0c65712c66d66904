# KN29: Deleted values outlasted `erase_within` in field names, and in a stopped query node's file

- Status: partly fixed. No fix is possible for a plain word in a field's name
- Kind: security
- Found by: the manual admitted it
- Test: `TestAQueryThatCameOnceStaysOffTheDisk` in internal/query. `TestAPlainWordThatOnlyDeletedEventsHadIsForgotten` in internal/retention is expected to fail
- Cost: a restarted node does not know of a query that had come only once

## How it showed

Someone looked a user up before deleting them. A query node that stopped within a minute or so kept that query in `repeating-queries` for good.

## Cause

The file had the queries that had come once, too.

## Fix

It has only those that repeat. They are rules' and dashboards', whose text no delete reaches anyway. A stopped node still keeps those until it starts again.

## What is left, and why

One dataset's only events with `seen.ada` are deleted by `id = 7`, and so are another's only events with `error.code`. Up to the spelling, the two have the same events and requests. The first name must go. The second must stay known, or every rule and panel on it fails.
Keeping only a hash does not part them: a name that is known can be asked for, and plain words are few.
