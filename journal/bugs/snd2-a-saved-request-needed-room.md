# SND2: At a full quota, the repeat of a syslog daemon's saved request was refused

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestASyslogDaemonsSavedRequestIsAnsweredAtAFullQuota` and `TestAnEqualRequestThatIsNewWaitsForRoom` in internal/api/elastic
- Cost: such a refusal first looks the request's keys up. One that a fault left partly saved is finished past `stored_bytes` and `remembered_keys`

**How it showed.** A request for two indexes was saved, and `stored_bytes` then filled. Its repeat got 503 for as long as that lasted. No release has this.

**Cause.** The fix of [SHP2](shp2-a-quota-on-one-index.md) reserves room before anything looks the key up. So did a request in slices.

**Fix.** If room is refused, a request whose key any of its indexes knows goes on. As in [END2](end2-equal-requests-passed-the-rates.md), it keeps the refusal, and gets it wherever it would be saved as new.
