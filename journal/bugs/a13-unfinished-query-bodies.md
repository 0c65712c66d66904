# A13: One tenant's unfinished query bodies killed a query node

- Status: fixed
- Kind: crash
- Test: `TestUnfinishedBodiesCountAgainstTheirTenant` in internal/api
- Cost: none

## How it showed

500 queries with bodies of 2 MiB, each lacking its last byte, took a node past 1 GiB.

## Cause

Bodies were read before the tenant's gate, and charged to nobody.

## Fix

Mended by later work: a tenant's JSON bodies are counted as they arrive, and past its share are 429. It had no test of its own. The reproduction peaks at 152 MiB. PostgreSQL sessions could still hold their messages, which is [NA3](na3-postgres-sessions-hold-uncounted-memory.md).
