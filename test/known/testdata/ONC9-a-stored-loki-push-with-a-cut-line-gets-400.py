"""A Loki push that is stored whole gets 400 after the key window, if one of its lines was cut to value_bytes. Nothing was ever deleted.

Limits are the defaults, and the line has 3 MB. CONTROL=1 has no long line.
"""
from ONC_common import *


def case(s):
    c = s.cluster(flags=["--hurry", "--key-window", "10s"])
    t, then = c.tenant("acme"), time.time_ns() - 600 * 10**9
    send = lambda: patiently(lambda: loki(t, "d", [(then + i * 1000123, "y" * (3000000 if i == 10 and not CONTROL else 1)) for i in range(20)]))
    send().status == send().status == 204 and count(t, "d") == 20 or skip("saving")
    outlast_keys(t)
    told = send()
    said = f"the repeat got {told}, and {count(t, 'd')} of 20 are stored"
    require(told.status == 204 and count(t, "d") == 20, said)
    return said


run(case, 170)
