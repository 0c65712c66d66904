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

## Three more tries

**Problem.** Parsing was a quarter of the write path's CPU, and half of it for wide events. `BenchmarkShared` parses and encodes four bodies of 600 events. These are ns an event, the best (and median) of six alternating runs on one core.

| | Narrow | Standard | Log lines |
| --- | --- | --- | --- |
| Before | 302 (308) | 572 (582) | 262 (267) |
| A cache of whole members (d78ad78, removed in 01a4909) | 338 (343) | 641 (647) | 308 (309) |
| First members, nested objects and times in the hot loop (01a4909) | 285 (289) | 550 (558) | 267 (275) |
| Stages, the hot loop in assembly, and cheaper bitmaps and ids in the encoder | 245 (252) | 498 (514) | 251 (254) |
| And four guesses for each key, where there were two (c4dc4d1, kept) | 246 (251) | 478 (494) | 244 (255) |

**The cache** cut the text at commas and braces with AVX2, and looked each piece up by its bytes, so that `"region":"eu-west-1"` was neither parsed nor interned again. I expected half the time. But the scan cost 6 ns for every piece,
hit or miss, and 8 of an event's 20 members still missed: times, ids, measurements and users. Those are the dear ones anyway.

**The assembly** takes about 55 instructions for a short string, where the compiler's loop took about 190, so I expected a third of the time. It gave much less, because each member's start depends on the last one's end, a chain of some 25 cycles that
no instruction count shortens. Under the standard load, side by side with 01a4909's parser, ingest took 4% less CPU, and 9% less with wide events. It is kept for the wide ones, narrowly. The same loop in Go serves other processors, and the tests compare both with the reference.

Nor did these pay: looking up a stage's strings in two passes without branches (490 against 478), and libzstd through cgo in place of the Go decoder (325 against 321 ns an event in batches of 1,000, and 448 against 455 in batches of 100). Neither was committed.

## Windows

**Problem.** Parsing was still 40% of ingest. The hot loop took about 45 cycles for a member: each waits for the last one's end, and each change of shape is a mispredicted branch.

Lines are independent, so `window.go` reads the same member of up to 256 of them in one loop, and sorts them by the text that follows without a branch. Any error drops the window, so messages and line numbers still come from the general code.
These are ns an event for parsing alone, of standard events just decompressed, four bodies to a block. Both ways alternated within one process, and each figure is a median.

| Events in a body | 30 | 130 | 600 | 5,000 |
| --- | --: | --: | --: | --: |
| Line by line | 935 | 653 | 539 | 526 |
| By windows | 1,119 | 579 | 432 | 373 |

Interning short strings in assembly then took off another eighth. Windows break even at about 60 lines, so a parser stops trying sizes that yield few values for each pass. JSON arrays, short bodies and processors without AVX2 keep the old loop.
Wide, nested and long events gained nothing clear in `bench/protocols`.

**Wrong guess.** I expected 60% off the loop, from running several instructions a cycle. But the core's other hyperthread was busy, and each loop ran at about two whatever its dependencies. So only the count of instructions helped: 33 for a short string, against 55.
Windows of 128 lines, and string tables that start four times as large, changed nothing.
