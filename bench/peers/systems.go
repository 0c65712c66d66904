package main

import (
	"context"
	"encoding/json"
	"net/http"
	"strings"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sys/unix"

	"github.com/lanternwatch/shardlog/bench/cluster"
)

// A system is one running contestant.
type system struct {
	dialect dialect
	pids    []int
	// readers are processes that do nothing but serve queries. What they do
	// between two sliding queries counts toward those too.
	readers []int
	// quiet is how long it must idle before its background work counts as done.
	quiet time.Duration

	insert func(ctx context.Context, batch []byte) error
	query  func(ctx context.Context, text string, cached bool) ([]byte, error)
	parse  func(reply []byte) ([][]string, error)
	stop   func()
	// The next four may be nil.
	flush   func(context.Context) error // makes inserts visible; part of ingest
	finish  func(context.Context) error // ends a load; part of ingest
	prepare func(context.Context) error // whatever makes queries fastest; not timed, and after size
	forget  func(context.Context) error // drops the columns that it has in memory
	size    func(context.Context) (int64, error)
}

// cpu returns the CPU time of some processes, from the kernel's clock for each,
// which unlike /proc counts in nanoseconds.
func cpu(pids []int) (total time.Duration) {
	for _, pid := range pids {
		const schedulerClock = 2
		var t unix.Timespec
		if unix.ClockGettime(int32(^pid<<3|schedulerClock), &t) != nil {
			panic("a process that is being measured has ended")
		}
		total += time.Duration(t.Nano())
	}
	return total
}

func (o *options) startShardlog(ctx context.Context, dir string) (*system, error) {
	c, stop, err := cluster.Start(ctx, cluster.Options{Binary: o.Binary, Dir: dir, Cores: o.Cores, Flags: o.UpFlags})
	if err != nil {
		return nil, err
	}
	client := cluster.NewClient(c)
	s := &system{dialect: shardlogSQL, quiet: o.Quiet, parse: parseAnswer, stop: func() { client.Close(); stop() }}
	token, err := client.NewTenant(ctx, "peers")
	if err != nil {
		s.stop()
		return nil, err
	}
	s.watch(c)
	s.insert = func(ctx context.Context, batch []byte) error {
		_, err := client.Insist(ctx, &cluster.Request{
			Method: http.MethodPost, Path: "/v1/datasets/events/events", Token: token,
			Key: uuid.Must(uuid.NewV7()).String(), Type: "application/x-ndjson", Body: batch,
		}, time.Time{})
		return err
	}
	s.query = func(ctx context.Context, text string, cached bool) ([]byte, error) {
		body, _ := json.Marshal(map[string]any{"sql": text, "result_cache": cached}) // these always encode
		reply, err := client.Call(ctx, &cluster.Request{Method: http.MethodPost, Path: "/v1/query", Token: token, Body: body})
		return reply.Body, err
	}
	s.size = func(ctx context.Context) (int64, error) {
		var described struct{ Bytes int64 }
		err := client.JSON(ctx, http.MethodGet, "/v1/datasets/events", token, nil, &described)
		return described.Bytes, err
	}
	s.forget = func(ctx context.Context) error { return s.restartReaders(ctx, c) }
	return s, nil
}

func (s *system) watch(c *cluster.Cluster) {
	s.pids, s.readers = nil, nil
	for _, n := range c.Nodes {
		s.pids = append(s.pids, n.PID)
		if n.Role == "query" {
			s.readers = append(s.readers, n.PID)
		}
	}
}

// restartReaders returns once the new query nodes have the blocks' headers, as a peer has its parts' marks.
func (s *system) restartReaders(ctx context.Context, c *cluster.Cluster) error {
	for _, n := range c.Find("query") {
		process, err := c.Process(n.Name)
		if err == nil {
			err = process.Kill()
		}
		if err != nil {
			return err
		}
	}
	for i, n := range c.Nodes {
		for n.Role == "query" && c.Nodes[i].PID == n.PID { // up starts it again
			if !cluster.Sleep(ctx.Done(), time.Now().Add(100*time.Millisecond)) {
				return ctx.Err()
			}
			if process, err := c.Process(n.Name); err == nil {
				c.Nodes[i].PID = process.Pid
			}
		}
	}
	s.watch(c)
	for answered := 0; answered < 8; time.Sleep(100 * time.Millisecond) {
		if _, err := s.query(ctx, "SELECT count(*) FROM events WHERE service IS NULL", false); err == nil {
			answered++
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return nil
}

func parseAnswer(reply []byte) (rows [][]string, err error) {
	var answer struct{ Rows [][]json.RawMessage }
	err = json.Unmarshal(reply, &answer)
	for _, cells := range answer.Rows {
		var row []string
		for _, cell := range cells {
			row = append(row, strings.Trim(string(cell), `"`))
		}
		rows = append(rows, row)
	}
	return rows, err
}
