# NA6: The largest bodies passed a small budget, and OTLP and batches were counted apart

- Status: fixed
- Kind: crash
- Test: `TestLargestBodyOnSmallNode` in internal/ingest, `TestTwoBudgetsDoNotEachAdmitAHugeRequest` in internal/ingest/memory
- Cost: a node with a small budget refuses a body that it has no room for

## How it showed

It was admitted in the documents, with no id: a body of 64 MiB could pass any budget under 512 MiB, and a huge OTLP request had never been tried beside a huge batch.

## Cause

One request could pass its budget so that the largest body was served, and conversion and ingest each allowed one.

## Fix

Mended by later work: both share one ceiling ([small-budgets.md](../small-budgets.md)). Eight bodies of 64 MiB at once peak at 409 MiB on a budget of 512. What the shippers' decoders still took uncounted is [NA5](na5-shippers-requests-decode-uncounted.md).
