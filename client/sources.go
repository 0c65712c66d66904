package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"
)

// Source is how much of a numbered stream, such as a Kafka partition, a dataset has.
// The zero Source is one that does not exist.
type Source struct {
	// The offsets from First up to but not including Next are saved. Those below First must not be taken for saved.
	First uint64 `json:"first"`
	Next  uint64 `json:"next"`
	// Metadata is that of the last batch.
	Metadata string `json:"metadata"`
	// Gap, unless it is zero, is the lowest that an accepted loss has left below First. SendSource fills it, from its start.
	Gap Gap `json:"gap,omitzero"`
}

// A Gap is the offsets from From up to but not including To.
type Gap struct {
	From uint64 `json:"from"`
	To   uint64 `json:"to"`
}

// Exists reports whether the source has had a batch.
func (s Source) Exists() bool { return s.Next > 0 }

// SourceBatch is the events of some offsets of a source. They are saved whole or not at all, and only once.
type SourceBatch struct {
	// Body, Compressed and ContentType are as in Batch. An empty Body only moves the offset.
	Body        []byte
	Compressed  bool
	ContentType string
	// From must be the source's next offset, unless the source is new. To is the first offset after the batch.
	From, To uint64
	// Metadata is kept with To: up to 256 characters of printable ASCII.
	Metadata string
	// Follows, if set, keeps the batch from starting the source. It is the Metadata that the source must have, or "*" for any.
	Follows string
}

func sourcePath(dataset, source string) string {
	return datasetPath(dataset) + "/sources/" + url.PathEscape(source)
}

// Source returns a source's offsets, or the zero Source if the dataset has none of that name.
func (c *Client) Source(ctx context.Context, dataset, source string) (Source, error) {
	var s Source
	err := c.callJSON(ctx, call{method: http.MethodGet, path: sourcePath(dataset, source)}, nil, &s)
	if refusal, ok := errors.AsType[*Error](err); ok && refusal.Code == "not_found" {
		return Source{}, nil
	}
	return s, err
}

// FileSamples returns what `shardlog send` keeps of each file that it sent to a dataset, by which it knows an edited copy.
func (c *Client) FileSamples(ctx context.Context, dataset string) ([]string, error) {
	var reply struct{ Samples []string }
	err := c.callJSON(ctx, call{method: http.MethodGet, path: datasetPath(dataset) + "/file-samples"}, nil, &reply)
	return reply.Samples, err
}

// ForgetSource forgets a source's offsets, so that its next batch starts it anew. Its events stay.
func (c *Client) ForgetSource(ctx context.Context, dataset, source string) error {
	return c.callJSON(ctx, call{method: http.MethodDelete, path: sourcePath(dataset, source), unacknowledged: true}, nil, nil)
}

// SendSource saves one batch of a source. If that is not the source's next, the
// error is one that OffsetMismatch reads. See SourceWriter for a stream of batches.
func (c *Client) SendSource(ctx context.Context, dataset, source string, b SourceBatch) (Receipt, error) {
	s := sourceSend{client: c, dataset: dataset, source: source, batch: b}
	s.try(ctx)
	s.retryWhileCurrent(ctx, func(now Source) bool {
		return now.Metadata != "" && (now.Next == b.From && now.Metadata == b.Follows || now.Next == b.To && now.Metadata == b.Metadata)
	})
	return s.receipt, s.err
}

// sourceSend is a batch of a source, and the outcome of its tries so far.
type sourceSend struct {
	client          *Client
	dataset, source string
	batch           SourceBatch
	receipt         Receipt
	err             error
}

// retryWhileCurrent follows a refusal without offsets. A node that has stalled can't tell whether a try came before the
// end of an earlier source of that name, and refuses it. So it goes again if it builds on nothing, or on the source that is there.
func (s *sourceSend) retryWhileCurrent(ctx context.Context, isItsSource func(Source) bool) {
	const pause = 250 * time.Millisecond
	isFirst := s.batch.From == 0 && s.batch.To > 0 && s.batch.Follows == ""
	for giveUp := time.Now().Add(s.client.cfg.RetryFor); time.Now().Before(giveUp); s.try(ctx) {
		if at, refused := OffsetMismatch(s.err); !refused || at.Exists() {
			return
		}
		sleep(ctx, pause)
		now, err := s.client.Source(ctx, s.dataset, s.source)
		if err != nil {
			s.setOutcome(Receipt{}, err)
		}
		if err != nil || !isFirst && !isItsSource(now) {
			return
		}
	}
}

func (s *sourceSend) setOutcome(receipt Receipt, err error) {
	if err != nil && errors.Is(s.err, ErrOutcomeUnknown) && !errors.Is(err, ErrOutcomeUnknown) {
		err = fmt.Errorf("%w (%w)", err, ErrOutcomeUnknown)
	}
	s.receipt, s.err = receipt, err
}

func (s *sourceSend) try(ctx context.Context) {
	b := s.batch
	header := http.Header{"Shardlog-Source": {s.source}, "Shardlog-Offsets": {fmt.Sprintf("%d-%d", b.From, b.To)}}
	if b.Metadata != "" {
		header.Set("Shardlog-Source-Metadata", b.Metadata)
	}
	if b.Follows != "" {
		header.Set("Shardlog-Source-Follows", b.Follows)
	}
	s.setOutcome(s.client.post(ctx, s.dataset, Batch{Body: b.Body, Compressed: b.Compressed, ContentType: b.ContentType}, header, false))
}

// OffsetMismatch reports whether a batch was refused for not being its source's next. It returns the source's
// offsets at that time, without its Metadata. They are zero if the source has been forgotten or dropped.
func OffsetMismatch(err error) (Source, bool) {
	refusal, ok := errors.AsType[*Error](err)
	if !ok || refusal.Code != "offset_mismatch" {
		return Source{}, false
	}
	return Source{First: refusal.First, Next: refusal.Next}, true
}

// SourceWriterConfig tunes a SourceWriter. Its zero value is good for most uses.
type SourceWriterConfig struct {
	// InFlight batches (4) may be under way. Beyond that, Send waits.
	InFlight int
	// OnSaved hears of each saved batch, in order. If the answer to the try that saved it was lost, the receipt has only Duplicate.
	OnSaved func(SourceBatch, Receipt)
}

// SourceWriter sends the consecutive batches of one source, several at a time. Use it from one goroutine.
//
// It stops at the first batch that fails, and every call returns that error from then on. After an
// OffsetMismatch another sender has written to the source, or it may have ended: read its offsets again, and go on with a new writer.
type SourceWriter struct {
	client          *Client
	dataset, source string
	cfg             SourceWriterConfig
	// at is where the source will be once the batches so far are saved.
	at Source
	// marks has the metadata for each offset at which this writer's batches may have left the source.
	marks sync.Map
	// started tells the source from a later one of its name, if batches have no metadata. It is nil until that has been read.
	started atomic.Pointer[string]
	// inFlight is oldest first. exists is set once the source is known to.
	inFlight []*pendingBatch
	exists   bool
	err      error
}

// A pendingBatch ends after the one before it, and fails if that one does.
type pendingBatch struct {
	done chan struct{}
	err  error
}

// NewSourceWriter returns a writer that goes on from at, which Client.Source gave. It needs a Flush at the end.
func (c *Client) NewSourceWriter(dataset, source string, at Source, cfg SourceWriterConfig) *SourceWriter {
	cfg.InFlight = max(cmp.Or(cfg.InFlight, 4), 1)
	return &SourceWriter{client: c, dataset: dataset, source: source, cfg: cfg, at: at, exists: at.Exists()}
}

// Send starts sending a batch, which goes on until ctx ends. It sets Follows, and keeps Body until the batch has ended.
func (w *SourceWriter) Send(ctx context.Context, b SourceBatch) error {
	if w.at.Exists() && b.From != w.at.Next {
		return fmt.Errorf("shardlog: the batch begins at offset %d, and the last ended at %d", b.From, w.at.Next)
	}
	others := w.cfg.InFlight - 1
	if !w.exists {
		others = 0
	}
	if err := w.await(ctx, others); err != nil {
		return err
	}
	if w.exists && w.at.Metadata == "" && w.started.Load() == nil {
		w.started.Store(new(w.readStart(ctx)))
	}
	b.Follows = ""
	if w.at.Exists() {
		b.Follows = cmp.Or(w.at.Metadata, "*")
	}
	w.marks.Store(b.From, w.at.Metadata)
	w.marks.Store(b.To, b.Metadata)
	w.at.Next, w.at.Metadata = b.To, b.Metadata
	var before *pendingBatch
	if len(w.inFlight) > 0 {
		before = w.inFlight[len(w.inFlight)-1]
	}
	p := &pendingBatch{done: make(chan struct{})}
	w.inFlight = append(w.inFlight, p)
	go func() {
		defer close(p.done)
		p.err = w.save(ctx, b, before)
	}()
	return nil
}

func (w *SourceWriter) save(ctx context.Context, b SourceBatch, before *pendingBatch) error {
	s := sourceSend{client: w.client, dataset: w.dataset, source: w.source, batch: b}
	s.try(ctx)
	if before != nil {
		<-before.done
		if before.err != nil {
			return before.err
		}
		if at, refused := OffsetMismatch(s.err); refused && at.Exists() && at.Next <= b.From { // it overtook the one before
			s.try(ctx)
		}
	}
	s.retryWhileCurrent(ctx, func(now Source) bool {
		if !now.Exists() {
			return b.Follows == "" && b.From < b.To
		}
		if started := w.started.Load(); now.Metadata == "" && started != nil {
			return *started != "" && *started == w.readStart(ctx)
		}
		mark, _ := w.marks.Load(now.Next)
		return now.Metadata != "" && mark == now.Metadata
	})
	if b.From < b.To {
		w.marks.Delete(b.From)
	}
	if at, refused := OffsetMismatch(s.err); refused && errors.Is(s.err, ErrOutcomeUnknown) && at.Exists() && at.First <= b.From && b.To <= at.Next {
		s.setOutcome(Receipt{Duplicate: true}, nil)
	}
	if s.err == nil && w.cfg.OnSaved != nil {
		w.cfg.OnSaved(b, s.receipt)
	}
	return s.err
}

// readStart returns when the source began, or nothing if that can't be read.
func (w *SourceWriter) readStart(ctx context.Context) string {
	var reply struct{ Started string }
	_ = w.client.callJSON(ctx, call{method: http.MethodGet, path: sourcePath(w.dataset, w.source) + "?started=true"}, nil, &reply)
	return reply.Started
}

// await returns once no more than so many batches are in flight, or one has failed.
func (w *SourceWriter) await(ctx context.Context, most int) error {
	for w.err == nil && len(w.inFlight) > 0 {
		oldest := w.inFlight[0]
		select {
		case <-oldest.done:
			w.inFlight, w.err, w.exists = w.inFlight[1:], oldest.err, true
			continue
		default:
		}
		if len(w.inFlight) <= most {
			break
		}
		select {
		case <-oldest.done:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return w.err
}

// Flush returns nil once every batch that was given to Send is saved.
func (w *SourceWriter) Flush(ctx context.Context) error { return w.await(ctx, 0) }
