# TG4: Beside slow storage and hasty senders, a patient sender that writes rarely is refused

- Status: open
- Kind: hang
- Test: `TestHastySendersDoNotGetRarePatientOnesRefused` in internal/ingest, which is expected to fail
- Cost: None
- Known issue: If storage takes over a second for a batch whatever the load, and most of a tenant's senders give up sooner, its patient senders can get 429 for most of their batches although those would have been saved. It takes patient batches that reach an ingest node more than about 5 s apart. Nothing that was acknowledged is lost. Give all of a tenant's senders long timeouts, and send a refused batch again.

**How it showed.** In an attack on [SP1](sp1-a-window-refused-senders-that-were-being-served.md)'s fix, in virtual time. Each batch took 1.5 s. Three a second had a timeout of 1.2 s, and one in 20 s had a minute. Of 30 patient batches 28 got 429, and none without windows.

**Cause.** A patient sender's receipt keeps a window from opening only for `calmAfter`. The window then closes to one batch, and a hasty sender nearly always holds that place.

**What is left to try.** No fix has been tried. To remember the receipt for longer would let one slow receipt, as after a stall, switch off the shedding of a true overload for as long, which [K9](k9-collapse-of-a-starved-fleet.md) needs. That must be measured on real processes.
