# TG4: Beside slow storage and hasty senders, a patient sender that writes rarely is refused

- Status: fixed
- Kind: hang
- Test: `TestHastySendersDoNotGetRarePatientOnesRefused` in internal/ingest
- Cost: None

**How it showed.** In an attack on [SP1](sp1-a-window-refused-senders-that-were-being-served.md)'s fix, in virtual time. Each batch took 1.5 s. Three a second had a timeout of 1.2 s, and one in 20 s had a minute. Of 30 patient batches 28 got 429, and none without windows.

**Cause.** A patient sender's receipt keeps a window from opening only for `calmAfter`. The window then closes to one batch, and a hasty sender nearly always holds that place.

**Fix.** A window now answers only to a queue (`internal/admit/limit`). If the mean delay has stayed within a factor of 1.5 for 15 to 30 s, and above what the hasty senders wait, they would not be served without a queue either, and no window opens or stays.
Storage that has only just turned slow looks like a queue for that long, and patient senders can be refused meanwhile. The fix was tested in virtual time only.
