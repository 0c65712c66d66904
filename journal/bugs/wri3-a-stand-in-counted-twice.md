# WRI3: A syslog line with an id counted twice if it left a stand-in

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestALineCountsOnceWhateverStandsInForIt` in internal/gateway/elastic
- Cost: a refused line with an id is parsed once more, and a batch of stand-ins is not forwarded. Not measured
- Format: the marks of stand-ins, from cluster version 5

Ten lines that `field_names` refused were sent again in other company, and all ten had two stand-ins. One said that 32 names would pass the limit, and its twin said 35. A line that first left a stand-in, and was later saved whole, had two rows too.

**The cause.** The stand-in's id was a hash of the stand-in, which has the refusal's text and the fields that had room.

**The fix.** A stand-in has the mark that its line would have: see `EventIdentity.AppendOriginal`. A line that can't be read is identified by its JSON, or else by its bytes. The stand-in's time no longer depends on which fields have room, since a mark is sought by its time. The first form to be saved stays, so a line whose stand-in is stored is not saved whole once the limit is raised.
