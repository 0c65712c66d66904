# THR4: Stand-ins that were taken for a retry were dropped with no report

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestRsyslogIsToldOfStandInsThatAreNotSavedAgain` in internal/api/elastic
- Cost: rsyslog also logs a true retry of such lines, as it does for others

**How it showed.** Four workers of rsyslog sent 1,200 equal lines at a rate limit, and [SHP1](shp1-a-burst-of-equal-lines.md) lost 71 to 199. For the index `cron` rsyslog logged that, and for `CRON` never.

**Cause.** Nothing marked the items whose stand-ins were repeats, and every item that may have a stand-in was taken to have left one.

**Fix.** They get 409, and count as a loss, unless the request has a key or an id, or its lines have several times of which one is fine.

The loss itself is SHP1's, and stays. Since [SND4](snd4-stand-ins-passed-the-rates.md) a rate refuses stand-ins too, so they meet it after a refusal as other lines do.
