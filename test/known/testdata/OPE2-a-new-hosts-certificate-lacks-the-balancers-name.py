"""OPE2. `certs --for HOST` leaves out the names that `certs --also` gave all other hosts. With CONTROL=1 `--also` is given again."""
import sys
import socket, ssl
from OPS_common import *

folder = enter(150)
h = Hosts(folder / "c", [1, 2, 3], "--shards", "2", "--tls", memory="256MiB", start=False)
must(cli("certs", "--cluster", h.planned, "--also", "events.example"))
for host in h.hosts:
    h.give_file(host, h.planned)
    must(cli("init", "--cluster", h.file(host), "--host", h.ip(host)))
for host in h.hosts:
    h.start(host)
must(h.await_status())
must(cli("certs", "--cluster", h.planned, "--for", h.ip(4), *["--also", "events.example"] * CONTROL))  # as docs/how-to/add-a-host.md has it
h.give_file(4, h.file(1))
h.start(4, "--join", "blob,ingest,query,compactor", "--dir", folder / "new")
must(eventually(60, lambda: "query-" + h.ip(4) in (ran := h.await_status()).text and ran))


def through_the_balancer(host):
    try:
        ssl.create_default_context(cafile=folder / "c/tls/ca.crt").wrap_socket(socket.create_connection((h.ip(host), 7400), 5), server_hostname="events.example").close()
        return "works"
    except ssl.SSLError as e:
        return e.verify_message


got = {host: through_the_balancer(host) for host in (1, 2, 3, 4)}
verdict("holds" if set(got.values()) == {"works"} else "FAILS", f"status succeeds, and a client of events.example gets, by host: {got}")
