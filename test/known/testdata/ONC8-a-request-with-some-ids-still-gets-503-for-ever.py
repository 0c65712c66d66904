"""A _bulk of which field_names refused a part gets 503 at every try after the key window, if a refused document has an id and a stored one has none.

CONTROL=1 gives no document an id.
"""
from ONC_common import *


def case(s):
    c = s.cluster(flags=["--hurry", "--key-window", "10s"])
    t, then = c.tenant("acme"), time.time_ns() - 600 * 10**9
    set_limits(c, t, field_names=20)
    body = bulk_body("d", [("last" if i == 29 and not CONTROL else None, {"@timestamp": stamp(then + i * 1000123), **({f"f{i}": 1} if i >= 5 else {})}) for i in range(30)])
    set(first := statuses(bulk(t, body))) == {201, 422} or skip(f"not saved in part: {first}")
    outlast_keys(t)
    tries = [bulk(t, body) for _ in during(35, 1)]
    require(tries[-1].ok, f"the first try got {first}; {sum(r.status == 503 for r in tries)} of {len(tries)} tries in 35 s got 503: {str(tries[-1].body)[200:400]}")
    return f"it got {statuses(tries[-1])}"


run(case, 170)
