"""docs/log.md: a log moves "never so as to weaken it", and two that replace each other in a zone "may be lost together" (STO3).

Seven hosts in zones x, x, y, y, z, x and x, with --replicas 5. Two log nodes of zone x are drained, and zone x loses power while the logs move.
Every log has three of its five replicas in y and z, and must go on without an operator.

Cause: replacedBy marks the first voter of the zone that does not belong as the one that leaves, even if that is the sequencer. But removeVoter prefers any other
victim to itself. That one is among `staying`, so it calls endJoint, and the log has six voters by plain majority, of which zone x has three.
CONTROL=1: only one node is drained.
"""
import sys, time
from P_common import Hosts, enter, eventually, place, verdict
from STO_common import CONTROL, Tenant, await_status, need, say


def edit(spec):
    place(spec, lambda role, n: n if role in ("log", "blob") else n + 3)
    for node in spec["nodes"]:
        node["zone"] = "xxyyzxx"[int(node["host"].rpartition(".")[2]) - 11]


h = Hosts(sys.argv[1], enter(), 7, "--replicas 5 --shards 1024 --log 7 --blob 5 --ingest 2 --query 2 --compactor 2 --retention 2".split(), memory="512MiB", disk="600M", edit=edit)
await_status(h)
t, SQL = Tenant(h), "SELECT count(*) FROM d"
need(h.insist("ingest", "PUT", "/v1/datasets/d", t.token, {"partitions": h.spec["shards"]}).ok, "the PUT was refused")
need(t.write("d", [{"n": i} for i in range(100)], "k").ok and eventually(20, lambda: t.query("query-1", SQL).ok), "the dataset does not serve")

replicas = lambda: sum(h.call(name, "GET", "/v1/node", h.admin).body["detail"]["replicas"] for name in ("log-1", "log-2")[:2 - CONTROL])
for name in ("log-1", "log-2")[:2 - CONTROL]:
    need(h.cli("node", "drain", name).returncode == 0, "the drain was refused")
before = replicas()
need(eventually(60, lambda: replicas() < before * 0.85, 0.02), "nothing moved")
h.power_off(1, 2, 6, 7)
say("zone x is off")

if eventually(40, lambda: t.query("query-1", SQL, 6).ok and not h.metric("log-3", "log_leaderless_replicas"), 1):
    verdict("holds", "every log serves without zone x")
say(h.cli("recover", "--vouch", timeout=60).stdout)
verdict("FAILS", f"40 s after one zone of three was lost, {h.metric('log-3', 'log_leaderless_replicas'):.0f} of {h.spec['shards']} logs have no sequencer, "
                 f"even after recover --vouch: {t.query('query-1', SQL, 6)}")
