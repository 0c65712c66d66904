"""A tail can't pass one accepted batch of 60 MB. CONTROL=1: the same events in 30 batches."""
from harness import *
from CLI_common import *


def case(s):
    from CON_common import Command
    c = s.cluster(flags=())
    t = c.tenant("acme")
    must(t.write("logs", [{"n": -1, "body": "first"}]), "writing")
    tail = Command(s, c, t, "tail", "logs", "--where", "n = 7")
    if not eventually(15, lambda: "following" in tail.said()):
        skip(tail.said())
    events = [{"n": i, "body": s.word(32) * 187} for i in range(10200)]
    step = 340 if CONTROL else len(events)
    for at in range(0, len(events), step):
        must(t.write("logs", events[at:at + step], compress=True), "writing")
    must(t.write("logs", [{"n": 7, "body": "last"}]), "writing")
    eventually(15, lambda: len(tail.events()) == 2 or tail.status is not None)
    require(len(tail.events()) == 2, f"the tail printed {len(tail.events())} of 2 events, and has the exit status {tail.status}: {tail.said()[-160:]}")


run(case)
