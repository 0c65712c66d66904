# Parsing events

**Problem.** Parsing is the largest cost of ingest, and the API's rules (exact integers, names given twice after flattening, times to
the nanosecond) are ones that JSON libraries do not check. Figures are from `bench/writepath` on one core of a busy shared machine.

**One scanner, no fallback.** The prototype read flat events itself and left the rest to a library. Two parsers would have to agree
on every rule, and standard events are nested anyway. So the scanner reads all of JSON, and the library is the test's reference instead
(`TestAgreesWithReference`, `FuzzJSON`; 600,000 fuzzed inputs gave no difference).

**Guessing keys.** Each key remembers the last two that followed it, and a guess is checked with two masked word comparisons.

| ns/event, batches of 1,000 | Hashing every key | Guessing |
| --- | --- | --- |
| Narrow, one layout | 624, 587, 590 | 720, 411, 393 |
| Standard, several layouts interleaved | 976, 1066, 1052 | 805, 679, 686 |

The loser is the same code with the guess turned off, so it has no commit. What is left is mostly looking up string values in their
dictionaries: a fifth of the whole role's profile, against a fifth for zstd.

**A loop for the usual members** (22f627d) takes a guessed key and a plain value with no calls or bounds checks, and leaves all else to the
general code. By itself it gained less than I hoped, because the time was in cache misses: each string waited for its field's table. Setting short
strings aside and looking up 64 of one field at a time helped as much again. Parsing and encoding four bodies of 600 events, best (median) of ten alternating runs:

| ns/event | Before | The loop | And grouped look-ups |
| --- | --- | --- | --- |
| Narrow | 441 (832) | 391 (698) | 350 (602) |
| Standard | 806 (1,464) | 704 (1,260) | 595 (1,099) |

**Nothing is remembered between blocks.** I planned a schema for each dataset, expecting that learning 60 keys anew would dominate a
batch of 130. It did not: 1,124 ns an event at 130 rows, and 1,071 at 1,000, in one run. So there is no state to bound, evict or leak between tenants.
Parsing allocates nothing once its builder has grown.

**Arrow has a reader of our own**, against the rule of preferring libraries. `arrow-go` 18.9 sizes slices by counts in the schema and
recurses through it without a bound. Running out of memory or stack cannot be recovered from, so one request could stop a node. (That is from
reading its source; I did not build the attack.) A guard in front would have had to parse the same structures, and ours reads in place. The tests write their streams
with `arrow-go`; no other writer has been tried. 640,000 fuzzed streams gave no finding.

**What went wrong.** Decoding zstd straight into a bounded buffer, I took `ErrDecoderSizeExceeded` to be the only sign that the buffer was too
small. The library's assembly reports it as a corrupt block instead, so a valid body that shrank more than 12 times could get a 400. The first test with
repetitive events caught it. Any error within one block of the buffer's end now means "try a larger one".
