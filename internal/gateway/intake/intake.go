// Package intake is what OTLP, Elasticsearch's bulk API and Loki's push API have in common.
// Each reads a whole request, and saves it as it was sent under a key made from its bytes, since none of these
// protocols has a key of its own. Only a request with a bad event is turned into lines of JSON, to save the others.
package intake

import (
	"bytes"
	"context"
	"iter"
	"net/http"
	"runtime"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/ingest/memory"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// maxConvertWait is how long a request may wait for a processor. Shippers give up about then.
const maxConvertWait = 30 * time.Second

// Protocol names a protocol in keys and metrics.
type Protocol string

// The protocols.
const (
	OTLP          Protocol = "otlp"
	Elasticsearch Protocol = "elasticsearch"
	Loki          Protocol = "loki"
)

// Ingester saves a batch.
type Ingester interface {
	ClusterVersion() version.Cluster
	Ingest(context.Context, ingest.Tenant, ingest.Request) (ingest.Receipt, error)
	Confirm(context.Context, ingest.Tenant, ingest.Repeat) ([]writer.Fate, error)
	Prepay(tenant ingest.Tenant, batches, events int) error
	MayLookUp(id shard.DatasetID, key string, times int, refusal error) bool
	Recall(ctx context.Context, tenant ingest.Tenant, dataset, key string) (ingest.Recalled, error)
	RecallByMarks(ctx context.Context, tenant ingest.Tenant, dataset, key string, events []ingest.OwnTime) (ingest.Receipt, error)
	HasEarlierReceipts(ctx context.Context, tenant ingest.Tenant, dataset string) (bool, error)
	AbortKey(ctx context.Context, tenant ingest.Tenant, dataset, key string, selection uint64) (first bool, err error)
	ReserveKey(ctx context.Context, tenant ingest.Tenant, dataset, key string, selection uint64) error
	ReserveForSlices(ctx context.Context, tenant ingest.Tenant, dataset, key string, way writer.Way) error
	ReserveRoom(ctx context.Context, tenant ingest.Tenant, datasets []string, key string, bytes int) (end func(), err error)
	ProlongKey(ctx context.Context, tenant ingest.Tenant, datasets []string, key string)
	Age(ctx context.Context, tenant ingest.Tenant, dataset string) (writer.Age, error)
	FieldNames(ctx context.Context, tenant ingest.Tenant, dataset string) (map[shard.FieldHash]bool, error)
	KeepsEqualRequests(ctx context.Context, tenant ingest.Tenant, dataset string) (bool, error)
}

// Intake shares memory and processors among requests while they are converted, which is
// before ingest counts them. It is safe for concurrent use.
type Intake struct {
	to         Ingester
	memory     *memory.Budget
	processors ingest.Processors
	duplicates *prometheus.CounterVec
	odd        oddDatasets

	requestBytes int
}

// New returns an intake whose requests share about memoryBytes. ceiling may be nil.
func New(to Ingester, memoryBytes int64, ceiling *memory.Ceiling, registry prometheus.Registerer) *Intake {
	limits := limitsFor(int(memoryBytes), ceiling)
	in := &Intake{
		to: to, memory: memory.NewBudget(limits), requestBytes: limits.Request, processors: ingest.NewProcessors(max(2, runtime.GOMAXPROCS(0))),
		duplicates: promauto.With(registry).NewCounterVec(prometheus.CounterOpts{
			Name: "shardlog_shipper_duplicates_total", Help: "Batches that were not saved again, because a request with the same bytes had been.",
		}, []string{"protocol"}),
	}
	for _, protocol := range []Protocol{OTLP, Elasticsearch, Loki} {
		in.duplicates.WithLabelValues(string(protocol))
	}
	return in
}

// Reserve returns an empty reservation for one request. Release it.
func (in *Intake) Reserve(tenant ingest.Tenant) *Reservation {
	return &Reservation{Reservation: in.memory.Reserve(tenant.ID)}
}

// Reserved returns the bytes that all requests hold.
func (in *Intake) Reserved() int { return in.memory.InUse() }

// Convert runs work once the tenant has a processor free.
func (in *Intake) Convert(ctx context.Context, tenant ingest.Tenant, work func() error) error {
	release, err := in.processors.Acquire(ctx, tenant.ID, maxConvertWait)
	if err != nil {
		return err
	}
	defer release()
	return work()
}

// Prepay charges the tenant's rates for batches that will be saved as Prepaid.
func (in *Intake) Prepay(tenant ingest.Tenant, batches, events int) error {
	return in.to.Prepay(tenant, batches, events)
}

// MayLookUp is as in ingest.Node.
func (in *Intake) MayLookUp(tenant ingest.Tenant, key string, times int, refusal error) bool {
	return in.to.MayLookUp(shard.DatasetID{Tenant: tenant.ID}, key, times, refusal)
}

// ReserveRoom is as in ingest.Node.
func (in *Intake) ReserveRoom(ctx context.Context, tenant ingest.Tenant, datasets []string, key string, bytes int) (end func(), err error) {
	return in.to.ReserveRoom(ctx, tenant, datasets, key, bytes)
}

// ExpectRetry must follow a request of any protocol. If that gets 503, it keeps the key from ageing where an earlier try was saved.
func (in *Intake) ExpectRetry(ctx context.Context, tenant ingest.Tenant, datasets iter.Seq[string], key string, failure error) {
	if failure == nil {
		return
	}
	if status, _ := Status(apierr.From(failure)); status == http.StatusServiceUnavailable {
		in.to.ProlongKey(ctx, tenant, slices.Collect(datasets), key)
	}
}

// Save saves one batch. The receipt is empty if the request was saved before with
// another Selection, or by a version that wrote its events differently.
func (in *Intake) Save(ctx context.Context, b Batch) (ingest.Receipt, error) {
	body := Plain(event.NDJSON, b.Lines)
	if b.Whole != nil {
		body, b.Selection = *b.Whole, All
	}
	receipt, err := in.to.Ingest(ctx, b.Tenant, ingest.Request{
		Dataset: b.Dataset, Key: b.Key, Format: body.Format, Encoding: body.Encoding, Body: bytes.NewBuffer(body.Sent), Text: body.Text, Length: int64(len(body.Sent)),
		Prepaid: b.Prepaid, Waiver: b.Waiver, Selection: uint64(b.Selection), ConversionBytes: b.Memory.Bytes(), HasRoom: b.HasRoom, HomeOnly: b.HomeOnly,
		KeyIsHash: true, LeftOutTime: b.LeftOutTime, SliceKeys: b.SliceKeys, InSlices: uint64(InSlices), Identity: b.Identity,
	})
	if apierr.Is(err, apierr.EpochRequired) { // a shipper drops a batch on 409, and keeps it on 503
		return receipt, apierr.New(apierr.Unavailable, "%s", apierr.From(err).Message).After(5 * time.Second)
	}
	reused := apierr.Is(err, apierr.KeyReused)
	if apierr.Is(err, apierr.TooLarge) { // which is final, and a node with more memory may have saved an earlier try
		first, failure := in.Recall(ctx, b)
		if failure != nil {
			return receipt, failure
		}
		reused = first.Known()
		if reused && (b.Selection == All && Selection(first.Selection()) == All || b.Selection == 0 && first.IsOf(b.Lines)) {
			receipt, err, reused = first.Receipt, nil, false
		}
	}
	if reused {
		return ingest.Receipt{}, nil
	}
	return receipt, err
}

// SetReceipt puts a receipt, unless it is empty, in a reply's header.
func SetReceipt(h http.Header, receipt ingest.Receipt) {
	if receipt.Position != 0 {
		h.Set("Shardlog-Shard", strconv.Itoa(int(receipt.Shard)))
		h.Set("Shardlog-Position", strconv.FormatUint(uint64(receipt.Position), 10))
		h.Set("Shardlog-Duplicate", strconv.FormatBool(receipt.Duplicate))
	}
}

var statuses = map[apierr.Code]int{
	apierr.BadRequest:           http.StatusBadRequest,
	apierr.BadEvent:             http.StatusBadRequest,
	apierr.Unauthorized:         http.StatusUnauthorized,
	apierr.Forbidden:            http.StatusForbidden,
	apierr.TooLarge:             http.StatusRequestEntityTooLarge,
	apierr.UnsupportedMediaType: http.StatusUnsupportedMediaType,
	apierr.QuotaExceeded:        http.StatusUnprocessableEntity,
	apierr.OverLimit:            http.StatusTooManyRequests,
}

// Status returns a failure's HTTP status, and whether the same request may yet succeed. All
// that may pass is 429 or 503. Clients retry those, whereas a 500 or 408 would lose the batch.
func Status(f *apierr.Error) (status int, passing bool) {
	status, listed := statuses[f.Code]
	if !listed {
		return http.StatusServiceUnavailable, true
	}
	return status, status == http.StatusTooManyRequests
}

// PrepareFailure sets the headers that go with a failure, and returns its status.
func PrepareFailure(h http.Header, f *apierr.Error) int {
	status, passing := Status(f)
	if passing {
		h.Set("Retry-After", strconv.Itoa(int(max(1, (f.RetryAfter+time.Second-1)/time.Second))))
	}
	return status
}
