"""CNX9. Not even one event of an accepted batch of 60 MB can be exported from nodes of 512 MiB, though SELECT * reads it.

Promise: P190, docs/backup.md: an export that is query_too_large can be made in parts, as its error also says.
Cause: an export holds a whole block, and decodes whole columns of it, however few rows its condition picks (export/blocks.go).
CONTROL=1 sends the same events in batches of 6 MB.
"""
from CNX_common import *


def case(s):
    u, events = User(s, flags=()), [{"time": stamp(n), "payload": s.word(1000)} for n in range(60000)]
    size = 6000 if CONTROL else len(events)
    for at in range(0, len(events), size):
        must(u.tenant.write("d", events[at:at + size]), "writing")
    where = f"time = '{stamp(5)}'"
    must(u.ask(f"SELECT * FROM d WHERE {where}"), "reading the event")
    for _ in during(60, 5):
        done = u.cli("export", "d", "--where", where, "--to", "one.parquet")
        if done.returncode == 0:
            return done.stdout
    fail(f"for a minute, an export of one event said: {done.stderr}")


run(case)
