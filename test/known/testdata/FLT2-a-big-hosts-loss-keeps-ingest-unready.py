"""FLT2. Three hosts, of which one has five disks and so five blob nodes. That one host loses power.

Another blob node then restarts, so that a put fails. Afterwards every block has two of its three copies, and writes succeed. Yet the ingest
nodes say that "the blob store cannot be read", and stay unready until the host is back. CONTROL=1 leaves the power on. Needs root, and P_common.py on PYTHONPATH.
"""
from P_common import *

CONTROL = os.environ.get("CONTROL") == "1"
c = Hosts(sys.argv[1], enter(), 3, [f"--{role}={7 if role == 'blob' else 3}" for role in ROLES] + ["--shards", "4"], memory="256MiB", disk="900M",
          edit=lambda spec: place(spec, lambda role, n: min(n, 3)))
if not eventually(60, lambda: not c.not_whole()):
    verdict("UNSURE", f"the cluster did not start: {c.not_whole()}")
token, ids = c.tenant("acme"), itertools.count()
write = lambda: c.call("ingest-1", "POST", "/v1/datasets/d/events", token, [{"s": os.urandom(40).hex()} for _ in range(5000)], {"Idempotency-Key": f"k{next(ids)}"}, timeout=8)
if not eventually(20, lambda: write().ok):
    verdict("UNSURE", "no write before the fault")
dead = 3
CONTROL or c.power_off(dead)
time.sleep(3)
c.kill("blob-2")
write(), c.call("ingest-2", "POST", "/v1/datasets/d/events", token, [{"s": os.urandom(40).hex()} for _ in range(5000)], timeout=3)
c.start("blob-2")
time.sleep(15)
names, unready, said, served = [n for role in ("ingest", "query") for n in c.named(role) if c.host_of(n) != dead], collections.Counter(), set(), collections.Counter()
for _ in range(10):
    for name in names:
        if not (reply := c.call(name, "GET", "/readyz")).ok:
            unready[name] += 1
            said.add(str(reply.body).strip()[:200])
    served["write", write().status] += 1
    served["export", c.call("query-1", "POST", "/v1/export", token, {"dataset": "d"}).status] += 1
    time.sleep(1)
verdict("FAILS" if unready else "holds", f"from 15 s after blob-2 was started again, of 10 probes each, these failed: {dict(unready)} {said}. Direct calls: {dict(served)}")
