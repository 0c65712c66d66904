"""Uses Python's PostgreSQL clients as they come. The arguments are a client's name and a URL."""
import asyncio
import datetime
import sys

client, url = sys.argv[1:]


def expect(got, want):
    assert got == want, f"got {got!r}, want {want!r}"


def sqlalchemy():
    import sqlalchemy as sa

    engine = sa.create_engine(url.replace("postgres:", "postgresql:"), pool_pre_ping=True)
    inspector = sa.inspect(engine)
    expect("requests" in inspector.get_table_names(), True)
    expect(inspector.get_view_names(), [])
    expect("public" in inspector.get_schema_names(), True)
    expect((inspector.has_table("requests"), inspector.has_table("nothing")), (True, False))
    requests = sa.Table("requests", sa.MetaData(), autoload_with=engine)
    expect([(c.name, str(c.type)) for c in requests.columns][:3], [("time", "TIMESTAMP"), ("big", "NUMERIC"), ("code", "TEXT")])
    counts = sa.select(requests.c.service, sa.func.count().label("n")).where(requests.c.status.in_([200, 503])).group_by(requests.c.service).cte()
    ranked = sa.select(counts.c.service, sa.func.rank().over(order_by=counts.c.n.desc())).order_by(counts.c.service)
    with engine.begin() as connection, connection.begin_nested():
        expect(connection.execute(ranked).all(), [("200", 2), ("cart", 1)])
        expect(len(connection.execution_options(stream_results=True).execute(sa.select(requests)).all()), 3)


def psycopg2():
    import psycopg2

    with psycopg2.connect(url) as connection, connection.cursor("named") as cursor:
        cursor.itersize = 2
        cursor.execute("SELECT status, time::date FROM requests WHERE service = ANY(%s) ORDER BY time", (["cart", "200"],))
        expect(list(cursor), [(status, datetime.date(2026, 1, 1)) for status in (200, 503, 200)])


def psycopg():
    import psycopg

    with psycopg.connect(url) as connection:
        for binary in (False, True):
            with connection.cursor("named", binary=binary) as cursor:
                cursor.execute("SELECT service FROM requests WHERE status = ANY(%s) AND service <> ALL(%s) ORDER BY time", ([200, 503], ["x"]))
                expect((cursor.fetchone(), cursor.fetchmany(5)), (("cart",), [("cart",), ("200",)]))
            got = connection.execute("SELECT array_agg(status ORDER BY time), jsonb_agg(ok ORDER BY time) FROM requests", binary=binary).fetchone()
            expect(([int(status) for status in got[0]], got[1]), ([200, 503, 200], [True, False, None]))
        with connection.cursor().copy("COPY (SELECT status FROM requests ORDER BY time) TO STDOUT") as copy:
            expect(list(copy.rows()), [("200",), ("503",), ("200",)])


async def pooled():
    import asyncpg

    async with asyncpg.create_pool(url, min_size=1, max_size=2) as pool:
        for _ in range(3):  # A connection is reset each time that it goes back.
            expect(await pool.fetchval("SELECT count(*) FROM requests WHERE service = ANY($1)", ["cart"]), 2)
            expect(await pool.fetchval("SELECT count(*) FROM requests WHERE code = $1", "200"), 2)
            expect(await pool.fetchval("SELECT array_agg(ok ORDER BY time) FROM requests"), [True, False, None])
            expect(await pool.fetchval("SELECT count(*) FROM requests WHERE status = ANY($1)", [503]), 1)
            expect(await pool.fetchval("WITH r AS (SELECT * FROM requests WHERE status = ANY($1::int[])) SELECT count(*) FROM r WHERE ms < $2", [200], 0), 1)
        async with pool.acquire() as connection, connection.transaction():
            expect([row["status"] async for row in connection.cursor("SELECT status FROM requests ORDER BY time", prefetch=2)], [200, 503, 200])


def asyncpg():
    asyncio.run(pooled())


globals()[client]()
