# Silences and paging

**Problem.** A silence must hold back a page without losing it, while the nodes that evaluate and deliver come and go.

| Option | |
| --- | --- |
| The sender drops what is silenced | It needs a clock and a fresh list, so two senders can disagree. And what still fires afterwards was "delivered", and is never sent |
| **The rule's log decides as it records a change** | Every replica agrees, and the history says what was silenced. The end of a silence is a new change, with the reason `silence_ended`, and is delivered as any other |

**PagerDuty's key names one firing,** and not the alert. Delivery is at least once, so with one key a late repeat of a `resolve` would close the next incident.
A `trigger` that the network holds up past its `resolve` still opens one, so [resolves are repeated](bugs/kn15-pagerduty-alerts-stayed-open.md).

Both services were tested only against stand-ins, written from their documents.
