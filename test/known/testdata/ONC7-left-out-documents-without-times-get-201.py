"""Documents get 201 and are neither saved nor stored, if their request has just been deleted and they have no time.

A _bulk without ids has 10 documents with times and 10 without. After its key window all are deleted, and the same bytes come again.
Right: each item that gets 201 is there. CONTROL=1 sends it again within the first try's key window.
"""
from ONC_common import *


def case(s):
    c = s.cluster(flags=["--hurry", "--key-window", "20s"])
    t, then = c.tenant("acme"), time.time_ns() - 600 * 10**9
    body = bulk_body("d", [(None, {"n": i, "g": "x", **({"@timestamp": stamp(then + i * 1000123)} if i % 2 else {})}) for i in range(20)])
    statuses(bulk(t, body)) == {201: 20} or skip("saving")
    CONTROL or outlast_keys(t)
    must(t.delete("d", "g = 'x'"), "the delete")
    told = statuses(patiently(lambda: bulk(t, body)))
    said = f"the resend got {told}, and {count(t, 'd')} documents are there"
    require(told.get(201, 0) == count(t, "d"), said)
    return said


run(case, 170)
