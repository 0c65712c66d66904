# PRB7: With `"equal_requests": "keep"`, a refused syslog line that recurred had one stand-in

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestARefusedLineThatRecursIsKeptAsOftenAsAGoodOne` in internal/api/elastic
- Cost: under `keep`, a retry doubles a stand-in as it does a good line. Without it, a repeated batch of stand-ins adds to the count of duplicates

## How it showed

Three equal requests had a good line and one past `value_bytes`. The first was saved three times, and the other's stand-in once.

## Cause and fix

Stand-ins always went under a key made from the request's. Where that is used already, and nothing identifies the request, they now pass `JudgeRepeat` as its other lines do.
