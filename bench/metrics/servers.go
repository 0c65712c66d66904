package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"log"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/lanternwatch/shardlog/bench/cluster"
)

// A server is Shardlog or Prometheus, running.
type server struct {
	writeURL, queryURL, token string
	// pids has the processes of each role.
	pids map[string][]int
	// storedBytes is those of one copy.
	storedBytes func(context.Context) (int64, error)
	stop        func()
	// profiled are the nodes that take adminToken for a profile.
	profiled   []cluster.Node
	adminToken string
	// ruleFile is the one that Prometheus loads.
	ruleFile string
}

// profile saves each node's CPU profile of the next seconds, if the flag asks for that. It returns at once.
func (s *server) profile(ctx context.Context, name string, length time.Duration) {
	for i := 0; i < len(s.profiled) && *profiles != ""; i++ {
		go func() {
			n := s.profiled[i]
			url := fmt.Sprintf("%s/debug/pprof/profile?seconds=%.0f", n.HTTP, length.Seconds())
			profile, _, err := s.call(ctx, http.MethodGet, url, nil, "Authorization", "Bearer "+s.adminToken)
			if err == nil {
				err = os.WriteFile(filepath.Join(*profiles, name+"-"+n.Name+".pprof"), profile, 0o644)
			}
			if err != nil {
				log.Print(err)
			}
		}()
	}
}

var web = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 100, DisableCompression: true}}

// call returns the body of a success.
func (s *server) call(ctx context.Context, method, url string, body []byte, headers ...string) (reply []byte, status int, err error) {
	req, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, 0, err
	}
	req.Header.Set("Authorization", "Bearer "+s.token)
	for ; len(headers) > 0; headers = headers[2:] {
		req.Header.Set(headers[0], headers[1])
	}
	resp, err := web.Do(req)
	if err != nil {
		return nil, 0, err
	}
	defer resp.Body.Close()
	reply, err = io.ReadAll(resp.Body)
	if err == nil && resp.StatusCode >= http.StatusMultipleChoices {
		err = fmt.Errorf("%s: %d %.300s", url, resp.StatusCode, reply)
	}
	return reply, resp.StatusCode, err
}

// cpu is the seconds that each role has used. The kernel counts them in hundredths.
func (s *server) cpu() map[string]float64 {
	const userField, systemField = 11, 12
	used := map[string]float64{}
	for role, pids := range s.pids {
		for _, pid := range pids {
			stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid)) // A process that has died fails the run's calls.
			if fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:]); len(fields) > systemField {
				user, _ := strconv.Atoi(string(fields[userField]))
				system, _ := strconv.Atoi(string(fields[systemField]))
				used[role] += float64(user+system) / 100
			}
		}
	}
	return used
}

// startShardlog calls its nodes directly, as it does Prometheus, and not through the proxy of `up`.
func startShardlog(ctx context.Context, dir string, flags []string) (*server, error) {
	c, stop, err := cluster.Start(ctx, cluster.Options{Binary: *binaryPath, Dir: dir, Cores: *cores, Flags: flags})
	if err != nil {
		return nil, err
	}
	api := cluster.NewClient(c)
	s := &server{writeURL: c.Find("ingest")[0].HTTP, queryURL: c.Find("query")[0].HTTP, pids: map[string][]int{}, stop: func() { api.Close(); stop() }}
	s.profiled, s.adminToken = c.Nodes, c.AdminToken
	for _, n := range c.Nodes {
		s.pids[n.Role] = append(s.pids[n.Role], n.PID)
	}
	s.storedBytes = func(ctx context.Context) (int64, error) {
		var described struct{ Bytes, Blocks int64 }
		err := api.JSON(ctx, http.MethodGet, "/v1/datasets/metrics", s.token, nil, &described)
		fmt.Printf("  %d blocks\n", described.Blocks)
		return described.Bytes, err
	}
	s.token, err = api.NewTenant(ctx, "bench")
	if err == nil && *partitions > 0 {
		err = api.JSON(ctx, http.MethodPut, "/v1/datasets/metrics", s.token, map[string]any{"partitions": *partitions, "autoscale": false}, nil)
	}
	if err != nil {
		s.stop()
	}
	return s, err
}

func startPrometheus(ctx context.Context, dir, binary string) (*server, error) {
	free, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	address, config := free.Addr().String(), filepath.Join(dir, "prometheus.yml")
	if err := cmp.Or(free.Close(), os.WriteFile(config, []byte("rule_files: [rules*.yml]"), 0o600)); err != nil {
		return nil, err
	}
	s := &server{writeURL: "http://" + address, queryURL: "http://" + address, ruleFile: filepath.Join(dir, "rules.yml")}
	cmd := cluster.Pinned(*cores, binary, "--config.file", config, "--storage.tsdb.path", dir, "--web.listen-address", address,
		"--web.enable-remote-write-receiver", "--web.enable-admin-api", "--web.enable-lifecycle", "--query.max-samples=500000000")
	s.stop, err = cluster.Background(ctx, cmd, filepath.Join(dir, "log"), func() bool {
		asking, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_, _, err := s.call(asking, http.MethodGet, s.queryURL+"/-/ready", nil)
		return err == nil
	})
	if err != nil {
		return nil, err
	}
	s.pids = map[string][]int{"prometheus": {cmd.Process.Pid}}
	// A snapshot writes all samples as blocks, with their index and without the write-ahead log.
	s.storedBytes = func(ctx context.Context) (bytes int64, err error) {
		if _, _, err := s.call(ctx, http.MethodPost, s.queryURL+"/api/v1/admin/tsdb/snapshot", nil); err != nil {
			return 0, err
		}
		err = filepath.WalkDir(filepath.Join(dir, "snapshots"), func(path string, _ fs.DirEntry, err error) error {
			if info, failure := os.Stat(path); failure == nil && !info.IsDir() {
				bytes += info.Size()
			}
			return err
		})
		return bytes, err
	}
	return s, nil
}
