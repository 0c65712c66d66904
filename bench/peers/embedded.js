// Serves an embedded engine over loopback HTTP, so that every system has the same client.
//
//   node embedded.js clickhouse|duckdb DIR PORT THREADS
//
// POST /insert takes NDJSON for the table "events". POST /sql takes a statement,
// and returns its rows with tabs between the values. ClickHouse also takes
// /insert?TABLE, and /json, which returns each row as a JSON array.
const fs = require('fs'), http = require('http');
const [engine, dir, port, threads] = process.argv.slice(2);

const engines = {
  async clickhouse() {
    const { Session } = require('chdb');
    return async () => {
      const session = new Session(dir);
      session.query(`SET max_threads=${threads}, use_query_cache=0, use_query_condition_cache=0, use_uncompressed_cache=0,
        async_insert=0, input_format_parallel_parsing=0, date_time_input_format='best_effort',
        output_format_json_quote_64bit_integers=0`);
      return {
        insert: (body, table) => session.insert({ table, values: body, format: 'JSONEachRow' }),
        sql: async text => (await session.queryAsync(text, { format: 'TabSeparated' })).bytes(),
        json: async text => (await session.queryAsync(`${text} SETTINGS date_time_output_format='iso'`, { format: 'JSONCompactEachRow' })).bytes(),
      };
    };
  },

  async duckdb() {
    const { DuckDBInstance } = require('@duckdb/node-api');
    const db = await DuckDBInstance.create(`${dir}/events.db`,
      { threads, enable_external_file_cache: 'false', storage_compatibility_version: 'latest' });
    const inbox = fs.mkdtempSync('/dev/shm/duckdb-'); // read_json needs a file
    process.on('exit', () => fs.rmSync(inbox, { recursive: true }));
    let files = 0;
    return async () => {
      const connection = await db.connect(), file = `${inbox}/${files++}.json`;
      const sql = async text => (await connection.runAndReadAll(text)).getRows().map(row => row.join('\t') + '\n').join('');
      let columns;
      return {
        sql,
        async insert(body) {
          columns ??= await sql(`SELECT string_agg('"' || column_name || '":''' || column_type || '''', ',') FROM (DESCRIBE events)`);
          fs.writeFileSync(file, body);
          await connection.run(`INSERT INTO events SELECT * FROM read_json('${file}', format='newline_delimited', columns={${columns}})`);
        },
      };
    };
  },
};

process.on('SIGTERM', () => process.exit(0));
engines[engine]().then(connect => {
  const idle = [];
  http.createServer(async (request, response) => {
    let connection;
    try {
      const chunks = [];
      for await (const chunk of request) chunks.push(chunk);
      const body = Buffer.concat(chunks);
      connection = idle.pop() ?? await connect();
      const [path, table = 'events'] = request.url.slice(1).split('?');
      if (path === 'insert') await connection.insert(body, table);
      response.end(path === 'sql' || path === 'json' ? await connection[path](body.toString()) : '');
    } catch (error) {
      response.writeHead(500).end(String(error));
    }
    if (connection) idle.push(connection);
  }).listen(Number(port), '127.0.0.1').keepAliveTimeout = 0;
});
