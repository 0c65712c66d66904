# A14: `status` and other commands did not fail over from a silent node

- Status: fixed
- Kind: false comfort
- Test: `TestACallFailsOverFromASilentAddress` in client
- Cost: a command may take 15 s for each silent address

**How it showed.** With one of two query nodes paused, half of the runs of `status` printed only "context deadline exceeded".

**Cause.** One try may take 15 s, and commands retried for only 5.

**Fix.** Every call but a batch tries each address once, whatever `RetryFor` says. A batch keeps to `RetryFor`, since it must stay within the key window.
