# EXT7: distinct OTLP streams of one request became one sample

- Status: fixed
- Kind: loss
- Found by: a model's outside test of fe104f07
- Test: `TestASeriesGoesToOneStreamInAnyOrder` and `TestOneStreamMayComeTwice` in internal/event/otel

**How it showed.** Two scopes, or two resources without an instance id, sent 500 and 900. The sum was 900, and the reply was a full success.

**Cause.** Labels keep less than a stream's identity, and nothing noticed that two streams met.

**Fix.** Each series of a request goes to one stream, and the partial success counts the others' points. The check goes by series and not by time, since two libraries' points are often a millisecond apart, and would then take turns in one counter. The stream with the least hash wins, because SDKs list scopes in the order of a map. If a series changes hands, the request is translated once more.

Labels for the scope were considered. On every series they would rename all that users have. Only where streams meet, they would depend on how a Collector cuts its batches, and a stream with two names counts twice. Streams in separate requests still can't be told from a retry.

**Cost.** A hash of each point's labels, and a map entry for each sample. Not measured.
