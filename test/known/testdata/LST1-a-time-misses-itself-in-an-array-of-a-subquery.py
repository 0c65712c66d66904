"""On the PostgreSQL port, `time = ANY(ARRAY(SELECT text_field …))` finds nothing, though the field has the same instant. CONTROL=1 has no nanoseconds."""
from PGR_common import *


def case(s):
    cluster = s.cluster()
    tenant, times = cluster.tenant("acme"), [f"2027-01-09T10:00:0{i}.123456{'' if CONTROL else 789}Z" for i in range(5)]
    must(tenant.write("starts", [{"time": t, "id": i} for i, t in enumerate(times)]), "writing")
    must(tenant.write("ends", [{"id": i, "started_at": t} for i, t in enumerate(times)]), "writing")
    db, problems = Postgres(cluster, tenant), []
    for sql, wanted in [("starts WHERE time IN (SELECT started_at FROM ends)", 5),
                        ("starts WHERE time = ANY(ARRAY(SELECT started_at FROM ends))", 5),
                        ("starts WHERE time <> ALL(ARRAY(SELECT started_at FROM ends))", 0),
                        ("starts WHERE time = ANY(ARRAY(SELECT started_at::timestamptz FROM ends))", 5),
                        ("ends WHERE started_at = ANY(ARRAY(SELECT time FROM starts))", 5)]:
        db.warnings.clear()
        rows, http = db.rows(f"SELECT count(*) FROM {sql}"), tenant.query(f"SELECT count(*) FROM {sql}").rows
        if rows is not None and not db.warnings and int(rows[0][0]) != wanted:
            problems.append(f"{sql} counts {rows[0][0]} for {wanted} (HTTP: {http})")
    require_none(problems)
    return "every form finds the events"


run(case, 100)
