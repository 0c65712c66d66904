# NH1: `DateStyle = ISO, DMY` was accepted and ignored

- Status: fixed
- Kind: wrong answer
- Test: `TestALoginIsRefusedIfItsSettingsCannotBeMet` in internal/api/pgwire
- Cost: a client that asks for DMY or YMD is refused

**How it showed.** A session that asked for days first still had `'1/2/2027'` read as January 2.

**Cause.** Any value that began with ISO was taken to mean the one style that there is. This is E9's class.

**Fix.** Only ISO with the order MDY is accepted.
