# OTLP in, PostgreSQL out

Since then, [quoted literals](quoted-literals-and-dialects.md) have replaced the rules for parameters, and [the catalog](../docs/reference/postgres.md#the-system-catalog) has become real tables.

Both are adapters: one ends in `ingest.Node.Ingest`, the other in `query.Node.Query`. All figures are from a shared, overloaded machine.

## What the libraries may cost

An idle query node must stay under 60 MB, and every role is the same binary. So we took only codecs: pgx's `pgproto3` and `pgtype`, and OTLP's
generated messages. With both protocols the binary grew from 36.8 to 41.6 MB, and an idle query node from 29.1–29.6 to 32.8–33.1 MB resident (four nodes
each; the two builds are 15 minutes of other changes apart). Nearly all of that is shared file pages: private memory went from 5.6–5.9 to 5.8–6.0 MB.
The new packages' `init` takes 0.2–0.3 ms.

gRPC is served by `net/http`, not by grpc-go, which we did not build to compare. A unary call is a five-byte frame and two trailers. This way it has the
same port, tokens, TLS, pacing and memory accounting as everything else, and passes through `up`'s proxy. The real grpc-go client tests it.

## OTLP

**The key** is a hash of the decompressed request. Hashing each record would also catch a resend that was batched anew, but it would merge equal log
lines, and the log would have to remember a key per event. The test pauses the log, kills an ingest node and resumes the log, so that appends commit
with nobody to acknowledge them; it fails unless it has seen a duplicate. With the time planted in the key, each of its four exporters counted 150 events twice.

**Hostile requests amplify in three ways,** each with its own bound: compression; two bytes that decode to a whole message, so messages are counted
before decoding; and a resource that every record repeats, so the bytes written are counted, rejected records included.

**Invalid UTF-8 is mended.** The protobuf decoder refuses the whole request for one bad byte, and a 400 is never sent again.

**It is not cheap.** A log record with 17 attributes takes 25–28 µs to convert, against about 4 µs for a native event's whole write path on a quiet machine.
Two fifths of the profile is `proto.Unmarshal`, a fifth is writing JSON. Going from the wire format straight to columns should save most of both; it was not tried.

## PostgreSQL

**Numbers are `numeric`.** `float8` would round integers past 2^53, and `bigint` can't hold sums. Choosing by the values would change a column's type from
one run of a prepared statement to the next.

**Parameter types.** Taking every untyped parameter as text is simplest, but then `status = $1` with 200 matches nothing. Reading whatever looks like a
number as one breaks `service = '200'`. So the type comes from the statement and the dataset's fields, and a field with several types is an error and not a
guess. A field with no events yet leaves a race: its first events may arrive between the look and the run. The run looks again afterwards, and fails if so.

**A wrong guess:** that the simple protocol, having no parameters, was safe from this. pgx's `simple_protocol` mode writes the integer 500 as `'500'`, and the first
test got a count of 0 for 1. The API says that such a comparison is NULL with a warning, so it stays, and docs/postgres.md warns of it.

**The catalog is recognized, not run,** and only after the SQL front end has refused the text, so no string literal can turn a real query into a listing.

**Another wrong guess:** the test that a sliding Grafana panel reuses results first used three events, and none was cached. With 200,000 the fifth refresh scans no rows.

Besides the tests' psql and pgx, JDBC 42.5.5 (server-side statements, a fetch size of 1) and node-postgres were each tried once, and worked.

## Loki: a retry need not have the same bytes

The key was the request's hash, as for OTLP, and our own sender counted once through killed ingest nodes. The OpenTelemetry Collector's Loki exporter (0.129) did not: through 22 kills,
with four streams in a request, 423,280 events were saved of 422,400. With one stream the count was right. It keeps a batch's streams in a Go map, and so sends them in a new order at each try.
The key of a protobuf request now ignores the streams' order, and the same run saved 201,120 of 201,120. That was a one-off run, since the exporter brings most of Prometheus with it; the contract test permutes a request.
