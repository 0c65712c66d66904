# SND4: A syslog daemon's stand-ins passed the rates uncharged

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestStandInsAreChargedBeforeAnythingIsSaved` and `TestEqualStandInsThatAreNewWaitOutADebt` in internal/api/elastic
- Cost: none known

**How it showed.** Under 100 events a second, rsyslog saved 50,000 lines for the index `CRON` in 10 s. No release has this.

**Cause.** Items that are refused on being read are in no batch, so nothing counted them, and their stand-ins were saved as if paid for.

**Fix.** They are charged with their whole request, before any of it is saved: a later refusal would have rsyslog send the saved lines again. A repeat is also known by its stand-ins' key, or their own debt would hold it off as in [AUD2](aud2-a-repeat-held-off-by-its-own-debt.md). Stand-ins that would be saved as new get the refusal that their request was spared, as other lines do.
