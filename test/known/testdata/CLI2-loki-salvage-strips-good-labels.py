"""Salvaged Loki entries lose their good labels and metadata, so counts and deletes miss them. CONTROL=1: nothing needs salvage."""
from harness import *
from CLI_common import *


def case(s):
    t, problems, at = s.cluster().tenant("acme"), [], time.time_ns()
    good = [str(at), "ok", {"user_id": 7}]
    requests = {
        "long_line": [good, [str(at), "x" * (100 if CONTROL else 3 * MIB), {"user_id": 7}]],
        "bad_time": [good, [str(at) if CONTROL else "NaN", "signed in", {"user_id": 7}]],
        "wide_entry": [good, [str(at), "wide", {"user_id": "7"} | {f"k{i}": "v" for i in range(10 if CONTROL else 1100)}]],
        "many_names": [[str(at + i), "m", {"user_id": "7", f"k{i % 10 if CONTROL else i}": "v"}] for i in range(9000)],
    }
    for name, values in requests.items():
        reply = t.call("POST", "/loki/api/v1/push", {"streams": [{"stream": {"service": "api"}, "values": values}]}, headers={"Shardlog-Dataset": name})
        if reply.status != 204:
            skip(f"{name}: {reply}")
        answer = must(t.query(f"SELECT count(*) FROM {name} WHERE service = 'api' AND user_id = '7'"), "counting")
        must(t.delete(name, "user_id = '7'", key="k"), "deleting")
        left = must(t.query(f"SELECT count(*) FROM {name}"), "counting").rows[0][0]
        if left or answer.rows != [[len(values)]]:
            problems.append(f"{name}: counted {answer.rows[0][0]} of {len(values)} with {len(answer.body['warnings'])} warnings, and the user's delete left {left}")
    require_none(problems)


run(case)
