package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/lanternwatch/shardlog/bench/cluster"
)

const modulePath = "github.com/lanternwatch/shardlog/internal/"

// nodes calls those of one machine, without TLS.
type nodes struct {
	all   []cluster.Node
	token string
}

func (n nodes) get(ctx context.Context, to cluster.Node, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, to.HTTP+path, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+n.token)
	request.Header.Set("Accept-Encoding", "identity") // Compressing would take the node's time.
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s%s: %s", to.Name, path, reply.Status)
	}
	return io.ReadAll(reply.Body)
}

func (n nodes) ready(ctx context.Context) bool {
	return !slices.ContainsFunc(n.all, func(to cluster.Node) bool {
		_, err := n.get(ctx, to, "/readyz")
		return err != nil
	})
}

// read leaves out what a node does not give in time.
func (n nodes) read(ctx context.Context, to cluster.Node, metrics, stacks bool) (got node) {
	if stacks {
		if text, err := n.get(ctx, to, "/debug/pprof/goroutine?debug=1"); err == nil {
			got.Stacks = parseStacks(string(text))
		}
	}
	if metrics {
		if text, err := n.get(ctx, to, "/metrics"); err == nil {
			got.Metrics = parseSeries(text)
		}
	}
	return got
}

func parseSeries(text []byte) map[string]float64 {
	series := map[string]float64{}
	for line := range bytes.Lines(text) {
		line = bytes.TrimSpace(line)
		split := bytes.LastIndexByte(line, ' ')
		if split <= 0 || line[0] == '#' {
			continue
		}
		if v, err := strconv.ParseFloat(string(line[split+1:]), 64); err == nil && v != 0 {
			series[strings.TrimPrefix(string(line[:split]), "shardlog_")] = v
		}
	}
	return series
}

// parseStacks reads a goroutine profile as text. It keeps the product's own functions.
func parseStacks(text string) map[string]int {
	stacks := map[string]int{}
	_, text, _ = strings.Cut(text, "\n") // the total
	for entry := range strings.SplitSeq(text, "\n\n") {
		var count int
		if _, err := fmt.Sscan(entry, &count); err != nil {
			continue
		}
		var functions []string
		for line := range strings.Lines(entry) {
			if _, function, ok := strings.Cut(line, "\t"+modulePath); ok && strings.Contains(function, "+0x") {
				function, _, _ = strings.Cut(function, "+0x")
				functions = append(functions, function)
			}
		}
		slices.Reverse(functions)
		if len(functions) > 0 {
			stacks[strings.Join(functions, ";")] += count
		}
	}
	return stacks
}
