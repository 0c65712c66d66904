# RJ2: One tenant's large request had every other tenant's requests refused

- Status: fixed
- Kind: hang
- Test: `TestAConvertedRequestLeavesRoomForOtherTenants` and `TestAMisjudgedRequestLeavesRoomForOtherTenants` in internal/ingest/memory
- Cost: While one request holds an ingest node past its ceiling, tenants that hold little may add a sixteenth of the ceiling to that

**How it showed.** In a model's review of [NA9](na9-attacks-at-once-pass-the-budget.md)'s fix, which brought it in. One tenant sent one request at a time to an ingest node, while another sent single events.

| The large request | Budget | Single events that got 429 | With the fix |
| --- | --: | --: | --: |
| `_bulk` of 20 MiB | 128 MiB | 110 of 253 | 0 of 243 |
| 26 MiB of `{}` | 256 MiB | 13 of 244 | 0 of 247 |
| 63 MiB of `{}` | 512 MiB | 11 of 245 | 0 of 238 |

Each is one run of 6 s. Before NA9's fix, none was refused.

**Cause.** Small requests and their connections are now charged to the ceiling, whose last sixteenth is kept for them. But two things can pass the ceiling: a shipper's batch, which does not pay for its conversion, and a block that turns out larger than was reserved.
Nothing at all then fitted, not even a connection.

**Fix.** What such a request holds in or beyond the last sixteenth does not count against those that it is kept for (`Ceiling.overdrawn`). It still counts against all others.
