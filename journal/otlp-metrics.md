# OTLP's metrics

**Problem.** An OpenTelemetry SDK that was set up as the manual said failed an export every minute. Dashboards for its metrics are written against the names that Prometheus gives them.

| Option | |
| --- | --- |
| Prometheus's whole translator | It is under `storage/remote`, and needs the Collector's `pdata`. It decodes a request whole, outside the memory budget |
| Generated protobuf types | One string that is not UTF-8 fails the whole request, and the memory is not counted |
| **The decoder of logs and spans, and `otlptranslator` for names** | Chosen. Work and memory are bounded as for the other signals, JSON comes by the same transcoder, and a bad point costs only itself |

The options were weighed by reading, and only the last was built. The decoder had assumed that a `oneof` is its whole message and that no list has numbers. Both hold only for logs and spans.

A histogram repeats its labels for each bucket, so a small request can unfold without bound. The samples count against the 64 MiB of a request.

**One difference.** Prometheus writes `target_info` every 150 s from a resource's earliest point to its latest. One point with a wrong clock would make that millions of samples, and the request 413. Only those within a lookback of some point are written. The two differ only where a request's points are over 5 minutes apart.

## Checked once, with real senders

Collector 0.165 (built from its modules) had the receivers `hostmetrics` and `otlp`, the latter fed by an auto-instrumented Node service. It exported at once to Prometheus 3.15 and to Shardlog in protobuf, JSON and gRPC, with the exporters' defaults. **All 240 series and 825 samples were equal in all three.**

The Node SDK (`sdk-node` 0.223) also exported directly, with the two variables of [the manual](../docs/reference/otlp.md). It logged no error, and 101 series arrived. Its detectors for clouds were off, since they call metadata addresses.

CI has the Go SDK over HTTP and gRPC, and the fault checker sends JSON.
