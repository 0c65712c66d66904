"""Deleted samples come back within the delete's key window, if the delete was repeated by its positions after a restore.

Samples and documents are backed up, and deleted. After a restore the manual's steps are followed in order, and the same bytes come again.
Right: the samples stay gone, as the documents do. With CONTROL=1 the backup is taken after the delete, and all other steps are the same.
"""
from ONC_common import *


def case(s):
    c = s.cluster(flags=[])
    t, then = c.tenant("acme"), int(time.time()) - 600
    samples = lambda: remote_write(t, [({"__name__": "m", "who": u}, [((then + i) * 1000, i) for i in range(20)]) for u in ("u7", "u8")])
    docs = lambda: bulk(t, bulk_body("docs", [(f"{u}-{i}", {"@timestamp": stamp((then + i) * 10**9), "who": u}) for i in range(20) for u in ("u7", "u8")]))
    samples().status == 204 and docs().ok or skip("saving")
    step = lambda *a: (r := sh(s.binary, *a))[0] == 0 or skip(f"{a}: {r[1]}")
    CONTROL or step("backup", "--cluster", c.folder, "--to", s.folder / "b")
    began = time.time()
    positions = {d: must(t.delete(d, "who = 'u7'"), "the delete").body["positions"] for d in ("metrics", "docs")}
    CONTROL and step("backup", "--cluster", c.folder, "--to", s.folder / "b")
    samples().status == 400 and count(t, "metrics", "who = 'u7'") == 0 or skip("not barred before the restore")
    c.shut_down()
    step("restore", "--from", s.folder / "b", "--dir", s.folder / "r")
    up_again(s.binary, s.folder / "r", c.url)
    for d, at in positions.items():
        must(patiently(lambda: t.call("POST", f"/v1/datasets/{d}/deletes", {"where": "who = 'u7'", "positions": at})), "the repeat")
        count(t, d, "who = 'u7'") == 0 or skip("the repeat left events")
    print("in the replay period:", samples(), count(t, "metrics", "who = 'u7'"))
    step("recover", "--cluster", s.folder / "r", "--confirm-retention", "--end-replays")
    time.sleep(2)
    told, told_docs = patiently(samples), statuses(patiently(docs))
    back, back_docs = count(t, "metrics", "who = 'u7'"), count(t, "docs", "who = 'u7'")
    said = f"{time.time() - began:.0f} s after the delete, {back} of 20 deleted samples are back ({told.status}), and {back_docs} documents ({told_docs})"
    require(back + back_docs == 0, said)
    return said


run(case, 150)
