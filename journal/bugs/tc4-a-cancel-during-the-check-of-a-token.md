# TC4: A PostgreSQL statement that was canceled while its token was checked said "try again"

- Status: fixed
- Kind: test
- Test: `TestAStatementCanBeCanceledWhileItsTokenIsChecked` in internal/api/pgwire
- Cost: none

**How it showed.** `TestPostgres/outage` got 58000, "this node cannot verify the token now", in place of 57014, under `-race` on crowded cores.

**Cause.** A node that is short of processors waits longer before it takes the control log for down, and asks it about each token meanwhile. A cancel ended that wait, which was then reported as a failure of the log.

**Fix.** It is reported as a cancel. A revoked token still ends the session.

The test's last two statements, which are not canceled, can rightly get that refusal on such a node. They are now sent again after it, and after no other answer.
That a node which runs unhindered refuses nothing in an outage is left to the tests of internal/control, in virtual time.
