package main

import (
	"bytes"
	"context"
	_ "embed"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"log"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/bench/cluster"
)

const (
	clickhousePackage   = "chdb@3.4.0"
	duckdbPackage       = "@duckdb/node-api@2.0.0-r.1"
	victoriaLogsPackage = "github.com/VictoriaMetrics/VictoriaLogs/app/victoria-logs@v1.52.2"

	peerQuiet = 3 * time.Second
)

//go:embed embedded.js
var embeddedServer []byte

var peerClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256, DisableCompression: true}}

// install runs an installer once, in a folder of the package's own, and returns the folder.
func (o *options) install(ctx context.Context, pkg string, command ...string) (string, error) {
	dir := filepath.Join(o.Tools, url.PathEscape(pkg[strings.LastIndexByte(pkg, '/')+1:]))
	done := filepath.Join(dir, "installed")
	if _, err := os.Stat(done); err == nil {
		return dir, nil
	}
	log.Printf("installing %s in %s", pkg, dir)
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	cmd := exec.CommandContext(ctx, command[0], append(command[1:], pkg)...)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), "GOBIN="+dir)
	if out, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("installing %s: %w\n%s", pkg, err, out)
	}
	return dir, os.WriteFile(done, nil, 0o644)
}

// serve starts a peer on a free port, and returns it with a function that posts to it.
func serve(ctx context.Context, dir string, command func(port string) *exec.Cmd) (*system, poster, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, "", err
	}
	addr := listener.Addr().(*net.TCPAddr)
	listener.Close()
	cmd, server := command(strconv.Itoa(addr.Port)), poster("http://"+addr.String())
	stop, err := cluster.Background(ctx, cmd, filepath.Join(dir, "peer.log"), func() bool {
		_, err := server.post(ctx, "/health", nil)
		return err == nil
	})
	if err != nil {
		return nil, "", err
	}
	return &system{pids: []int{cmd.Process.Pid}, quiet: peerQuiet, stop: stop}, server, nil
}

// A poster is a peer's URL.
type poster string

func (p poster) post(ctx context.Context, path string, body []byte) ([]byte, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, string(p)+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	resp, err := peerClient.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	reply, err := io.ReadAll(resp.Body)
	if err == nil && resp.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %.500s", resp.Status, reply)
	}
	return reply, err
}

// step returns a function that posts each body in turn.
func (p poster) step(path string, bodies ...string) func(context.Context) error {
	return func(ctx context.Context) error {
		for _, body := range bodies {
			if _, err := p.post(ctx, path, []byte(body)); err != nil {
				return err
			}
		}
		return nil
	}
}

func (p poster) inserter(path string) func(context.Context, []byte) error {
	return func(ctx context.Context, batch []byte) error {
		_, err := p.post(ctx, path, batch)
		return err
	}
}

func (o *options) startEmbedded(ctx context.Context, dir, engine, pkg, schema string) (*system, poster, error) {
	home, err := o.install(ctx, pkg, "npm", "install", "--prefix", ".")
	if err != nil {
		return nil, "", err
	}
	script, data := filepath.Join(home, "embedded.js"), filepath.Join(dir, "data")
	if err := os.Mkdir(data, 0o700); err != nil {
		return nil, "", err
	}
	if err := os.WriteFile(script, embeddedServer, 0o644); err != nil {
		return nil, "", err
	}
	s, server, err := serve(ctx, dir, func(port string) *exec.Cmd {
		cmd := cluster.Pinned(o.Cores, "node", script, engine, data, port, strconv.Itoa(cluster.CountCores(o.Cores)))
		cmd.Env = append(os.Environ(), "TZ=UTC", "UV_THREADPOOL_SIZE="+strconv.Itoa(o.Clients))
		return cmd
	})
	if err != nil {
		return nil, "", err
	}
	if err := server.step("/sql", schema)(ctx); err != nil {
		s.stop()
		return nil, "", err
	}
	s.insert = server.inserter("/insert")
	s.query = func(ctx context.Context, text string, _ bool) ([]byte, error) {
		return server.post(ctx, "/sql", []byte(text))
	}
	s.parse = func(reply []byte) (rows [][]string, _ error) {
		for line := range strings.Lines(string(reply)) {
			rows = append(rows, strings.Split(strings.TrimSpace(line), "\t"))
		}
		return rows, nil
	}
	return s, server, nil
}

// clickhouse returns a starter for one of its configurations.
func (t *trial) clickhouse(codec, settings string) starter {
	schema := strings.ReplaceAll(`CREATE TABLE events (time DateTime64(3, 'UTC') CODEC(Delta, ?),
		service LowCardinality(String) CODEC(?), host LowCardinality(String) CODEC(?), region LowCardinality(String) CODEC(?),
		endpoint LowCardinality(String) CODEC(?), method LowCardinality(String) CODEC(?), status UInt16 CODEC(?),
		level LowCardinality(String) CODEC(?), duration_ms Float64 CODEC(?), bytes UInt32 CODEC(?),
		user_id String CODEC(?), trace_id String CODEC(?)) ENGINE = MergeTree ORDER BY (service, time) `, "?", codec) + settings
	indexes := []string{"by_trace trace_id TYPE bloom_filter(0.001)"}
	if t.logs != nil {
		schema, indexes = t.logs.schema(codec), t.logs.indexes()
	}
	return func(ctx context.Context, dir string) (*system, error) {
		s, server, err := t.startEmbedded(ctx, dir, "clickhouse", clickhousePackage, schema)
		if err != nil {
			return nil, err
		}
		s.dialect = clickhouseSQL
		// An index makes Q7 ten times faster. Adding it late keeps it out of ingest and size.
		var steps []string
		for _, index := range indexes {
			steps = append(steps, "ALTER TABLE events ADD INDEX "+index+" GRANULARITY 1")
		}
		s.prepare = server.step("/sql", append(steps, "OPTIMIZE TABLE events FINAL")...)
		if t.logs != nil { // only size and searches are compared, so it may have its best size
			s.finish = server.step("/sql", "OPTIMIZE TABLE events FINAL")
		}
		s.size = func(ctx context.Context) (int64, error) {
			reply, err := s.query(ctx, "SELECT sum(bytes_on_disk) FROM system.parts WHERE active AND table = 'events'", false)
			if err != nil {
				return 0, err
			}
			return strconv.ParseInt(strings.TrimSpace(string(reply)), 10, 64)
		}
		return s, nil
	}
}

func (o *options) startDuckDB(ctx context.Context, dir string) (*system, error) {
	s, server, err := o.startEmbedded(ctx, dir, "duckdb", duckdbPackage, `CREATE TABLE events (time TIMESTAMP, service VARCHAR,
		host VARCHAR, region VARCHAR, endpoint VARCHAR, method VARCHAR, status USMALLINT, level VARCHAR, duration_ms DOUBLE,
		bytes UINTEGER, user_id VARCHAR, trace_id VARCHAR)`)
	if err != nil {
		return nil, err
	}
	s.dialect, s.finish, s.size = duckdbSQL, server.step("/sql", "CHECKPOINT"), folderSize(filepath.Join(dir, "data"))
	return s, nil
}

func (o *options) startVictoriaLogs(ctx context.Context, dir string) (*system, error) {
	home, err := o.install(ctx, victoriaLogsPackage, "go", "install")
	if err != nil {
		return nil, err
	}
	data := filepath.Join(dir, "data")
	s, server, err := serve(ctx, dir, func(port string) *exec.Cmd {
		return cluster.Pinned(o.Cores, filepath.Join(home, "victoria-logs"), "-storageDataPath="+data, "-httpListenAddr=127.0.0.1:"+port, "-defaultMsgValue=-")
	})
	if err != nil {
		return nil, err
	}
	s.dialect, s.parse, s.size = logsQL, parseLogs, folderSize(data)
	s.quiet = 8 * time.Second // past its flush to disk, which comes after five
	s.insert = server.inserter("/insert/jsonline?_time_field=time&_stream_fields=service")
	s.flush, s.prepare = server.step("/internal/force_flush", ""), server.step("/internal/force_merge", "")
	s.query = func(ctx context.Context, text string, _ bool) ([]byte, error) {
		return server.post(ctx, "/select/logsql/query?query="+url.QueryEscape(text), nil)
	}
	return s, nil
}

func parseLogs(reply []byte) (rows [][]string, _ error) {
	for line := range bytes.Lines(reply) {
		var fields map[string]string
		if err := json.Unmarshal(line, &fields); err != nil {
			return nil, err
		}
		var row []string
		for _, name := range []string{"_time", "service", "endpoint", "region", "user_id", "hits", "n", "v"} {
			if value, ok := fields[name]; ok {
				row = append(row, value)
			}
		}
		rows = append(rows, row)
	}
	return rows, nil
}

func folderSize(dir string) func(context.Context) (int64, error) {
	return func(context.Context) (size int64, err error) {
		err = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
			if err == nil && !info.IsDir() {
				size += info.Size()
			}
			return err
		})
		return size, err
	}
}
