package client

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/google/uuid"
	"github.com/klauspost/compress/zstd"
)

// The formats that a batch may have.
const (
	NDJSON = "application/x-ndjson"
	JSON   = "application/json"
	Arrow  = "application/vnd.apache.arrow.stream"
)

// Batch is events that are saved whole or not at all.
type Batch struct {
	// Body is compressed by Send, unless Compressed says that it is zstd already.
	Body       []byte
	Compressed bool
	// ContentType is NDJSON by default.
	ContentType string
	// Key is a new one by default. Give one to resend a batch across calls.
	Key string
	// Origin is only for Replace, and FileSamples lists it until the next one: up to 6,000 characters of printable ASCII.
	Origin string
}

// Receipt says where a batch was saved.
type Receipt struct {
	Events   int    `json:"events"`
	Shard    int    `json:"shard"`
	Position uint64 `json:"position"`
	// Duplicate says that an earlier try had saved it.
	Duplicate bool `json:"duplicate"`
}

// NewKey returns a UUIDv7. The cluster refuses such a key once it could have
// forgotten it, so even a very late retry cannot count twice.
func NewKey() string { return uuid.Must(uuid.NewV7()).String() }

const compressAboveBytes = 1024

var compressor = sync.OnceValue(func() *zstd.Encoder {
	enc, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithLowerEncoderMem(true))
	if err != nil {
		panic(err) // only bad options cause one
	}
	return enc
})

func datasetPath(dataset string) string { return "/v1/datasets/" + url.PathEscape(dataset) }

// Send saves one batch. See Writer for a stream of events.
func (c *Client) Send(ctx context.Context, dataset string, b Batch) (Receipt, error) {
	isNew := b.Key == ""
	if isNew {
		b.Key = NewKey()
	}
	return c.send(ctx, dataset, b, isNew)
}

// Replace swaps all of a dataset's events for one batch, as for a lookup table. No answer sees
// both, or neither. It needs the manage scope, and creates the dataset if need be.
func (c *Client) Replace(ctx context.Context, dataset string, b Batch) (Receipt, error) {
	header := http.Header{"Idempotency-Key": {cmp.Or(b.Key, NewKey())}}
	if b.Origin != "" {
		header.Set("Shardlog-Origin", b.Origin)
	}
	return c.upload(ctx, call{method: http.MethodPut, header: header, unacknowledged: b.Key == ""}, dataset, b)
}

func (c *Client) send(ctx context.Context, dataset string, b Batch, unacknowledged bool) (Receipt, error) {
	return c.post(ctx, dataset, b, http.Header{"Idempotency-Key": {b.Key}}, unacknowledged)
}

// post sends b's events with the header that identifies them.
func (c *Client) post(ctx context.Context, dataset string, b Batch, header http.Header, unacknowledged bool) (Receipt, error) {
	return c.upload(ctx, call{method: http.MethodPost, header: header, unacknowledged: unacknowledged}, dataset, b)
}

func (c *Client) upload(ctx context.Context, k call, dataset string, b Batch) (Receipt, error) {
	k.path, k.body = datasetPath(dataset)+"/events", b.Body
	k.header.Set("Content-Type", cmp.Or(b.ContentType, NDJSON))
	if b.Compressed {
		k.header.Set("Content-Encoding", "zstd")
	} else if len(b.Body) > compressAboveBytes {
		k.body = compressor().EncodeAll(b.Body, make([]byte, 0, len(b.Body)/4))
		k.header.Set("Content-Encoding", "zstd")
	}
	var r Receipt
	err := c.do(ctx, k, &r)
	return r, err
}

// Query is a question about one dataset.
type Query struct {
	SQL string
	// AllowPartial accepts an answer that lacks shards. Check Answer.Partial.
	AllowPartial bool
	// RefuseUnknownFields makes a field that no event has had an error, and not NULL with a warning.
	RefuseUnknownFields bool
	// AllowMisspeltFields makes such a field NULL even if it is one edit from a known one.
	AllowMisspeltFields bool
	// AlertPriority puts the query ahead of dashboards, as a rule is. Past the tenant's alert_queries_per_minute it only adds a warning.
	AlertPriority bool
	// Unweighted counts each event once in a dataset that has weights.
	Unweighted bool
	// Timeout is 30 s by default.
	Timeout time.Duration
	// Now, if set, is the value of now().
	Now time.Time
}

// Answer is exact over the events at or below Positions.
type Answer struct {
	Columns []Column `json:"columns"`
	// Rows hold nil, bool, string and json.Number, which keeps large sums exact.
	Rows      [][]any        `json:"rows"`
	Positions map[int]uint64 `json:"positions"`
	Expired   map[int]Expiry `json:"expired"`
	// ShardsByDataset is set if the statement read several datasets, and then ExpiredByDataset takes the place of Expired.
	ShardsByDataset  map[string][]int          `json:"shards_by_dataset,omitempty"`
	ExpiredByDataset map[string]map[int]Expiry `json:"expired_by_dataset,omitempty"`
	Now              time.Time                 `json:"now"`
	Partial          bool                      `json:"partial"`
	MissingShards    []int                     `json:"missing_shards"`
	Warnings         []string                  `json:"warnings"`
	Stats            Stats                     `json:"stats"`
	// Weighted says that events were counted by their weights.
	Weighted bool `json:"weighted,omitempty"`
}

// Column has the type "time", "string", "number", "boolean" or "mixed".
type Column struct {
	Name string `json:"name"`
	Type string `json:"type"`
	// Interval says that its strings are intervals.
	Interval bool `json:"interval,omitempty"`
}

// Expiry is a shard's latest retention delete.
type Expiry struct {
	Position uint64    `json:"position"`
	Before   time.Time `json:"before"`
}

// Stats says what a query cost.
type Stats struct {
	RowsScanned   int64   `json:"rows_scanned"`
	BlocksScanned int64   `json:"blocks_scanned"`
	BlocksCached  int64   `json:"blocks_cached"`
	ElapsedMS     float64 `json:"elapsed_ms"`
}

// Query runs a query.
func (c *Client) Query(ctx context.Context, q Query) (*Answer, error) {
	timeout := cmp.Or(q.Timeout, defaultTimeout)
	k := call{method: http.MethodPost, path: "/v1/query", isRead: true, extraTime: timeout}
	request := map[string]any{"sql": q.SQL, "allow_partial": q.AllowPartial, "timeout": timeout.String()}
	if !q.Now.IsZero() {
		request["now"] = q.Now
	}
	if q.AlertPriority {
		request["priority"] = "alert"
	}
	if q.Unweighted {
		request["weighted"] = false
	}
	if q.RefuseUnknownFields {
		request["unknown_fields"] = "error"
	} else if q.AllowMisspeltFields {
		request["unknown_fields"] = "null"
	}
	var a Answer
	if err := c.callJSON(ctx, k, request, &a); err != nil {
		return nil, err
	}
	return &a, nil
}

// defaultTimeout is the cluster's, for a query or a delete that gives none.
const defaultTimeout = 30 * time.Second

// Settings of a dataset. In a change, a zero field keeps its value.
type Settings struct {
	Partitions int `json:"partitions,omitempty"`
	// Retention is a duration such as "336h", or "forever".
	Retention string `json:"retention,omitempty"`
	Autoscale *bool  `json:"autoscale,omitempty"`
	// EraseWithin is how long deleted events may stay on the disks, such as "168h".
	EraseWithin string `json:"erase_within,omitempty"`
	// EqualRequests is "refuse" or "keep", for a shipper's request that may or may not be the retry of one with the same bytes.
	EqualRequests string `json:"equal_requests,omitempty"`
	// Derived has names and their SQL expressions. In a change it replaces them all.
	Derived *map[string]string `json:"derived,omitempty"`
	// Weight is the field that says how many times each event counts. In a change, "" ends that.
	Weight *string `json:"weight,omitempty"`
	// Warning is only in replies. It says why a setting gains nothing.
	Warning string `json:"-"`
}

// Dataset describes a dataset.
type Dataset struct {
	Name string `json:"name"`
	Settings
	Shards []int   `json:"shards"`
	Fields []Field `json:"fields"`
	Blocks int64   `json:"blocks"`
	Bytes  int64   `json:"bytes"`
}

// Field is a name that events have used, with every type that they gave it.
type Field struct {
	Name  string   `json:"name"`
	Types []string `json:"types"`
}

// Configure creates a dataset if need be, and returns its settings once they are in force.
func (c *Client) Configure(ctx context.Context, dataset string, change Settings) (Settings, error) {
	return c.putSettings(ctx, dataset, change)
}

func (c *Client) putSettings(ctx context.Context, dataset string, request any) (Settings, error) {
	var reply struct {
		Settings
		Warning string `json:"warning"`
	}
	err := c.callJSON(ctx, call{method: http.MethodPut, path: datasetPath(dataset), extraTime: time.Minute}, request, &reply)
	reply.Settings.Warning = reply.Warning
	return reply.Settings, err
}

// Reconfigure is Configure for a dataset that must exist already.
func (c *Client) Reconfigure(ctx context.Context, dataset string, change Settings) (Settings, error) {
	request := struct {
		Settings
		Create bool `json:"create"`
	}{Settings: change}
	return c.putSettings(ctx, dataset, request)
}

// Describe returns a dataset's settings, fields and size.
func (c *Client) Describe(ctx context.Context, dataset string) (Dataset, error) {
	var d Dataset
	err := c.callJSON(ctx, call{method: http.MethodGet, path: datasetPath(dataset)}, nil, &d)
	return d, err
}

// Datasets lists the names of the tenant's datasets.
func (c *Client) Datasets(ctx context.Context) ([]string, error) {
	var reply struct{ Datasets []string }
	err := c.callJSON(ctx, call{method: http.MethodGet, path: "/v1/datasets"}, nil, &reply)
	return reply.Datasets, err
}

// DropDataset deletes a dataset and all of its events.
func (c *Client) DropDataset(ctx context.Context, dataset string) error {
	return c.callJSON(ctx, call{method: http.MethodDelete, path: datasetPath(dataset), unacknowledged: true}, nil, nil)
}
