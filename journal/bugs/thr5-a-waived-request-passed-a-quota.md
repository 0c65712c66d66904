# THR5: At a full quota, an equal request that was new was saved as its equal's key expired

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestANewRequestIsRefusedWholeThoughAnIndexHasForgottenItsEqual` in internal/api/elastic
- Cost: see THR3

**How it showed.** A syslog daemon's equal request for 8 indexes got 503 each second at a full `stored_bytes`, until after 405 s one try was saved. The fix of [SND2](snd2-a-saved-request-needed-room.md) caused this, so no release has it.

**Cause and fix.** As in [THR3](thr3-a-waived-request-was-partly-saved.md): the key was known when room was refused, and forgotten when the lines were saved. A request that is new is now refused in between.
