//go:build linux

package nemesis

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/version"
)

// A Topology is a cluster file, as docs/reference/cluster-file.md describes it.
type Topology struct {
	Version        int             `json:"version"`
	ID             string          `json:"id"`
	Secret         string          `json:"secret"`
	AdminToken     string          `json:"admin_token"`
	ClusterVersion version.Cluster `json:"cluster_version"`
	Shards         int             `json:"shards"`
	Replicas       int             `json:"replicas"`
	KeyWindow      Duration        `json:"key_window"`
	Hurry          bool            `json:"hurry"`
	PartitionRate  float64         `json:"partition_rate,omitzero"`
	ErasureCoding  *bool           `json:"erasure_coding,omitzero"`
	BlobStore      string          `json:"blob_store,omitzero"`
	TLSDir         string          `json:"tls_dir,omitzero"`
	Nodes          []Member        `json:"nodes"`

	// Authority is the file that clients must trust, and Trust the same for HTTP. Both are empty without TLS.
	Authority string      `json:"-"`
	Trust     *tls.Config `json:"-"`
}

// A Duration is written as "1h".
type Duration time.Duration

func (d Duration) MarshalText() ([]byte, error) { return []byte(time.Duration(d).String()), nil }

func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	*d = Duration(parsed)
	return err
}

// A Member is a node in a cluster file.
type Member struct {
	Name      string `json:"name"`
	Role      string `json:"role"`
	Host      string `json:"host"`
	RPC       string `json:"rpc,omitzero"`
	RPCListen string `json:"rpc_listen,omitzero"`
	HTTP      string `json:"http"`
	Postgres  string `json:"postgres,omitzero"`
	Dir       string `json:"dir,omitzero"`
	Joins     bool   `json:"joins,omitzero"`
	Retired   bool   `json:"retired,omitzero"`
}

// LoadTopology reads a cluster file.
func LoadTopology(path string) (*Topology, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	t := new(Topology)
	if err := json.Unmarshal(text, t); err != nil {
		return nil, err
	}
	t.Nodes = slices.DeleteFunc(t.Nodes, func(m Member) bool { return m.Retired })
	return t, t.loadAuthority(filepath.Dir(path))
}

// loadAuthority takes the folder that the cluster file is in.
func (t *Topology) loadAuthority(dir string) error {
	if t.TLSDir == "" {
		return nil
	}
	t.Authority = filepath.Join(t.TLSDir, "ca.crt")
	if !filepath.IsAbs(t.Authority) {
		t.Authority = filepath.Join(dir, t.Authority)
	}
	pem, err := os.ReadFile(t.Authority)
	t.Trust = &tls.Config{RootCAs: x509.NewCertPool()}
	t.Trust.RootCAs.AppendCertsFromPEM(pem)
	return err
}

// URL returns where a node takes HTTP calls.
func (t *Topology) URL(m Member) string {
	if t.Trust != nil {
		return "https://" + m.HTTP
	}
	return "http://" + m.HTTP
}

// replyTimeout is how long a node may take over one of the operator's calls.
const replyTimeout = 5 * time.Second

func (t *Topology) get(m Member, path string) ([]byte, error) {
	return t.callWithin(replyTimeout, m, "GET", path, nil)
}

func (t *Topology) callWithin(limit time.Duration, m Member, method, path string, body []byte) ([]byte, error) {
	req, err := http.NewRequest(method, t.URL(m)+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	req.Header.Set("Authorization", "Bearer "+t.AdminToken)
	probe := http.Client{Timeout: limit, Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: t.Trust}}
	resp, err := probe.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	if err == nil && resp.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s says %s: %s", m.Name, resp.Status, text)
	}
	return text, err
}

// status is the part of GET /v1/node that tells whether a node is whole.
type status struct {
	Ready  bool
	Detail struct {
		Objects, Sequencers, Waiting, Leaderless, Moving, Damaged int
		Short                                                     int            `json:"short_of_copies"`
		Unreachable                                               []string       // of a log node
		InSync                                                    *bool          `json:"in_sync"`
		Drained                                                   bool           // of a blob node
		Replicas                                                  *int           // of a log node
		Coding, Unsafe                                            string         // of a blob node
		Fragments                                                 map[string]int // likewise
		DiskFull                                                  bool           `json:"disk_full"`
	}
}

func (t *Topology) status(m Member) (s status, err error) {
	text, err := t.get(m, "/v1/node")
	if err == nil {
		err = json.Unmarshal(text, &s)
	}
	d := s.Detail
	if err == nil && (!s.Ready || d.Waiting+d.Leaderless+d.Moving+d.Damaged+d.Short > 0 || d.DiskFull || d.InSync != nil && !*d.InSync) {
		err = fmt.Errorf("%s says %s", m.Name, text)
	}
	return s, err
}

// metrics returns a node's series, less the prefix, each summed over its labels.
// A series with one label is also there as "name:value". Of compactions it counts those that were committed.
func (t *Topology) metrics(m Member, limit time.Duration) map[string]float64 {
	text, _ := t.callWithin(limit, m, "GET", "/metrics", nil) // a node that is down has none
	sums := map[string]float64{}
	for line := range strings.Lines(string(text)) {
		line, ok := strings.CutPrefix(line, "shardlog_")
		if !ok || strings.HasPrefix(line, "compactions_total") && !strings.Contains(line, `"committed"`) {
			continue
		}
		value, _ := strconv.ParseFloat(strings.TrimSpace(line[strings.LastIndexByte(line, ' '):]), 64)
		name := line[:strings.IndexAny(line, "{ ")]
		sums[name] += value
		if parts := strings.Split(line, `"`); len(parts) == 3 {
			sums[name+":"+parts[1]] += value
		}
	}
	return sums
}

var counted = []string{
	"compactions_total", "compaction_delete_races_total", "compaction_searched_blocks_total", "compaction_helped_blocks_total",
	"compaction_clustered_blocks_total", "compaction_regrouped_blocks_total", "compaction_missed_blocks_total",
	"summaries_total", "compaction_corrected_summaries_total", "compaction_removed_rows_total", "query_summaries_read_total",
	"compaction_shared_rows_total", "compaction_overtaken_corrections_total", "query_summaries_searched_blocks_total",
	"checkpoints_total", "receipt_files_total", "log_trimmed_records_total", "blobs_collected_total",
	"query_summaries_removed_rows_total", "query_summary_answers_total",
	"readers_evicted_total", "log_elections_total", "log_damage_total", "blob_repaired_copies_total", "query_blocks_cached_total",
	"query_view_events_total", "log_disagreements_total", "query_shortcuts_total", "query_pruning_retries_total",
	"compaction_sample_blocks_total", "query_repeated_samples_total", "query_reused_steps_total", "query_recalled_series_total",
	"ingest_lookups_total", "ingest_ticked_batches_total", "ingest_door_refusals_total", "ingest_door_batches_total", "ingest_paced_refusals_total", "shards_moved_total", "query_dictionary_compactions_total", "query_passes_total", "query_spread_chunks_total", "query_restarts_total",
	"log_client_witnessed_reads_total", "ingest_tombstone_matches_total", "tombstones_stripped_total",
	"ingest_skipped_ticks_total", "ingest_narrowed_refusals_total", "ingest_routed_sample_batches_total", "query_polled_shards_total", "blob_doubtful_found_total",
	"blob_supplied_fragments_total", "blob_coded_copies_total", "blob_damaged_fragments_total", "blob_client_degraded_reads_total",
}

// countTimeout is how long a node may take to give its counters. They are lost with it, and one of them reports wrong answers.
const countTimeout = 30 * time.Second

// Count adds to sums how much background work the nodes have done since they started.
func (t *Topology) Count(sums map[string]float64) { t.count(sums, t.Nodes) }

// count asks the nodes side by side. One after another, 300 starved ones took minutes.
func (t *Topology) count(sums map[string]float64, nodes []Member) {
	each := make([]map[string]float64, len(nodes))
	var asking sync.WaitGroup
	for i, m := range nodes {
		asking.Go(func() { each[i] = t.metrics(m, countTimeout) })
	}
	asking.Wait()
	for _, metrics := range each {
		for series, value := range metrics {
			if name, _, _ := strings.Cut(series, ":"); slices.Contains(counted, name) {
				sums[series] += value
			}
		}
	}
}
