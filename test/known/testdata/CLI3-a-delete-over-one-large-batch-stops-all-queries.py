"""One batch of 54 MB of text, and a delete that reads that field. CONTROL=1: the same events in 30 batches."""
from harness import *
from CLI_common import *


def case(s):
    c = s.cluster(int(os.environ.get("MEMORY", 512)), flags=())
    t = c.tenant("acme")
    events = [{"n": i, "body": f"user{i} " + s.word(32) * 187} for i in range(9000)]
    step = 300 if CONTROL else len(events)
    for at in range(0, len(events), step):
        must(t.write("logs", events[at:at + step], compress=True), "writing")
    must(t.query("SELECT count(*), sum(n) FROM logs"), "the first query")
    must(t.delete("logs", "body LIKE 'user7 %'", key="k"), "deleting")
    for _ in during(30, 2):
        reply = t.query("SELECT count(*), sum(n) FROM logs")
        if reply.ok:
            require(reply.rows[0][0] == 8999, f"counted {reply.rows}")
            return str(t.query("SELECT * FROM logs ORDER BY time DESC LIMIT 1"))
    fail(f"30 s after the delete, count(*) still gets {reply}")


run(case)
