"""One oversized record, in a request far under 64 MiB, gets the good ones refused with it. CONTROL=1: letters in place of control bytes."""
from harness import *
from CLI_common import *


def case(s):
    t, problems, at = s.cluster().tenant("acme"), [], time.time_ns()
    line = ("x" if CONTROL else "\0") * (11 * MIB)  # as a log has after copytruncate
    for name, path, body in [("loki", "/loki/api/v1/push", snappy(stream('{job="a"}', entry(at, "good") * 100 + entry(at, line)))),
                             ("otlp", "/v1/logs", logs(record(at, {}, "good") * 100 + record(at, {}, line)))]:
        reply = t.call("POST", path, body, headers=PB | {"Shardlog-Dataset": name})
        saved = (t.query(f"SELECT count(*) FROM {name} WHERE body = 'good'").rows or [[0]])[0][0]
        if saved != 100:
            problems.append(f"{name}: {len(body) // MIB} MiB got {reply.status}, and {saved} of 100 good entries were saved")
    require_none(problems)


run(case)
