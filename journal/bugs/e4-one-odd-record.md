# E4, NP2: One odd record made a shipper throw away its whole request

- Status: fixed
- Kind: lost data
- Test: `TestOneOddRecordCostsOnlyItself` and `TestNoAttributeIsDropped` in internal/api/otlp, `TestAPI/loki` in test/contract
- Cost: none
- Upgrade: A Loki entry that could not be saved as it came now arrives with a field `shardlog.error`.

## How it showed

Beside a map of 40 levels, half a surrogate pair or an `intValue` of 1e19, none of 100 good OTLP records was saved. So too beside a bad id, a negative time or a value past `value_bytes`, and in Loki's protocol beside any entry that ingest refuses. An attribute or a label whose name and fallback name were both taken was dropped without a word.

## Cause

The request was decoded and saved as a whole, and no shipper sends a 400 or a 422 again.

## Fix

OTLP cuts off what is too deep and rejects that record, mends surrogates, reads a huge integer as a double, and if JSON still does not decode, reads each record alone. If ingest refuses the batch for some events, the others are saved. All count in the partial success.
Loki's reply can't say that an entry was left out, so an odd entry is kept, with the reason in `shardlog.error`. Elasticsearch's bulk API already failed such items alone. A name that is taken twice gets a number.

A request that would pass a dataset's quota of field names is still refused whole, with 422, as the contract says.

## Still refused whole

An OTLP or Loki request that would pass the quota `field_names`, and an OTLP request with a resource that can't be read or a `null` record. Each gets a clear error, and nothing of it is saved.
