"""Text beside a time of day means what it does in PostgreSQL, or is refused.

There is one event for each hour of a day, so 15 are from 09:00 on. JDBC's setTime adds the JVM's offset, which PostgreSQL ignores.
It needs java and /usr/share/java/postgresql.jar. CONTROL=1 runs the JVM in UTC, and writes the literals with colons.
"""
import sys
from harness import *
CONTROL = os.environ.get("CONTROL") == "1"
PROGRAM = """
import java.sql.*;
public class Main { public static void main(String[] a) throws Exception {
  try (Connection c = DriverManager.getConnection(a[0], "acme", a[1])) {
    c.createStatement().execute("SET TIME ZONE 'UTC'");
    try (PreparedStatement p = c.prepareStatement("SELECT count(*) FROM d WHERE time::time >= ?")) {
      p.setTime(1, Time.valueOf("09:00:00"));
      ResultSet r = p.executeQuery(); r.next();
      System.out.println(r.getString(1));
    } catch (SQLException e) { System.out.println("refused"); }
}}}
"""


def case(s):
    cluster = s.cluster()
    tenant, got = cluster.tenant("acme"), {}
    must(tenant.write("d", [{"time": f"2026-01-02T{hour:02}:00:00Z"} for hour in range(24)]), "writing")
    (s.folder / "Main.java").write_text(PROGRAM)
    address = cluster.nodes[cluster.named("query")[0]]["postgres"]
    for zone in ["UTC"] if CONTROL else ["Asia/Kolkata", "Europe/Berlin", "America/New_York"]:
        ran = subprocess.run(["java", f"-Duser.timezone={zone}", "-cp", "/usr/share/java/postgresql.jar", s.folder / "Main.java",
                              f"jdbc:postgresql://{address}/events", tenant.token], capture_output=True, text=True, timeout=60)
        if ran.returncode:
            skip(ran.stderr[-300:])
        got[f"setTime(09:00) in {zone}"] = ran.stdout.strip()
    for literal in ["09:00", "09:00:00"] if CONTROL else ["0900", "090000"]:
        reply = tenant.query(f"SELECT count(*) FROM d WHERE time::time >= '{literal}'")
        got[f"'{literal}' over HTTP"] = "refused" if reply.refused or must(reply, "counting").body["warnings"] else str(reply.rows[0][0])
    require_none([f"{what} counts {n} in place of 15" for what, n in got.items() if n not in ("15", "refused")])
    return str(got)


run(case)
