# INP2: `time_bucket` in a zone started buckets after their events

- Status: fixed
- Kind: wrong answer
- Test: `TestTimeBucketInAZoneFollowsItsClocks` and `TestTimeBucketTakesAZoneOrAnOrigin` in internal/sql

**How it showed.** When Paris's clocks went back, one hour was missing and the next had twice the events. A zone from a field gave NULL, and a misspelt one was called an invalid time.

**Cause.** The local start of the bucket was converted back without its offset. Any third argument but a known constant zone was an origin.

**Fix.** A bucket starts at the latest instant at which the local clock reached or skipped a bucket's start. Keeping the event's own offset, as `date_trunc` does within a day, is wrong for a bucket of six hours that spans the change. A third argument that is not constant is judged for each event.
