package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
)

// WriterConfig tunes a Writer. Its zero value is good for most uses.
type WriterConfig struct {
	// A batch goes out at MaxEvents (5,000), at MaxBytes (4 MiB), or when its
	// first event has waited for Linger (1 s).
	MaxEvents int
	MaxBytes  int
	Linger    time.Duration
	// InFlight batches (4) may be under way. Beyond that, writes wait.
	InFlight int
	// OnReceipt hears of each saved batch, perhaps from several goroutines at once.
	OnReceipt func(Receipt)
}

// BatchError reports a batch that a Writer gave up on.
type BatchError struct {
	// First counts the events that were written before this batch.
	First int64
	// Batch can be corrected, or sent again as it is, with Client.Send.
	Batch Batch
	Err   error
}

func (e *BatchError) Error() string {
	return fmt.Sprintf("the batch that starts at event %d: %v", e.First+1, e.Err)
}

func (e *BatchError) Unwrap() error { return e.Err }

var errClosed = errors.New("shardlog: the writer is closed")

// Writer gathers events into batches and sends them in the background, in
// bounded memory. An event is saved once a later Flush or Close returns nil.
// After a batch has failed, writes are refused, and Flush and Close return a
// *BatchError for each failed batch. It is safe for concurrent use.
type Writer struct {
	client  *Client
	dataset string
	cfg     WriterConfig
	// sending ends when Close gives up.
	sending context.Context
	abort   context.CancelFunc

	// turn guards the open batch. It is a channel, since its holder may wait
	// for a slot, and others must be able to give up.
	turn    chan struct{}
	slots   chan struct{}
	open    []byte
	events  int
	written int64
	linger  *time.Timer
	closed  bool

	mu       sync.Mutex
	inFlight map[chan struct{}]bool
	failures []error
}

// NewWriter returns a Writer, which must be closed.
func (c *Client) NewWriter(dataset string, cfg WriterConfig) *Writer {
	cfg.MaxEvents = cmp.Or(cfg.MaxEvents, 5000)
	cfg.MaxBytes = cmp.Or(cfg.MaxBytes, 4<<20)
	cfg.Linger = cmp.Or(cfg.Linger, time.Second)
	w := &Writer{
		client: c, dataset: dataset, cfg: cfg,
		turn:     make(chan struct{}, 1),
		slots:    make(chan struct{}, cmp.Or(cfg.InFlight, 4)),
		inFlight: map[chan struct{}]bool{},
	}
	w.sending, w.abort = context.WithCancel(context.Background())
	return w
}

// Write adds an event, which must encode as a JSON object.
func (w *Writer) Write(ctx context.Context, event any) error {
	line, err := json.Marshal(event)
	if err != nil {
		return err
	}
	if bytes.Contains(line, []byte(`\u`)) {
		line = []byte(needlessEscapes.Replace(string(line)))
	}
	return w.WriteJSON(ctx, markLargeFloats(line, event))
}

// needlessEscapes undoes what encoding/json escapes for the sake of HTML, also inside a type's own
// MarshalJSON. An array is stored as its text, so LIKE '%R&D%' would miss R\u0026D there.
var needlessEscapes = strings.NewReplacer(`\\`, `\\`, `\u003c`, "<", `\u003e`, ">", `\u0026`, "&", `\u2028`, "\u2028", `\u2029`, "\u2029")

// WriteJSON adds an event that is JSON already, and does not keep the slice.
// After an error the event has not been added.
func (w *Writer) WriteJSON(ctx context.Context, event []byte) error {
	event = bytes.TrimSpace(event)
	if bytes.IndexByte(event, '\n') >= 0 {
		var line bytes.Buffer
		if err := json.Compact(&line, event); err != nil {
			return err
		}
		event = line.Bytes()
	}
	if len(event) == 0 || event[0] != '{' {
		return errors.New("shardlog: an event must be a JSON object")
	}
	return w.withTurn(ctx, func() error {
		if w.closed {
			return errClosed
		}
		if err := w.failure(); err != nil {
			return err
		}
		if w.events >= w.cfg.MaxEvents || len(w.open)+len(event) >= w.cfg.MaxBytes {
			if err := w.dispatch(ctx); err != nil {
				return err
			}
		}
		if w.events == 0 {
			w.linger = time.AfterFunc(w.cfg.Linger, func() {
				// This fails only if Close has given up, which it reports.
				_ = w.withTurn(w.sending, func() error { return w.dispatch(w.sending) })
			})
		}
		w.open = append(append(w.open, event...), '\n')
		w.events++
		return nil
	})
}

func (w *Writer) withTurn(ctx context.Context, fn func() error) error {
	select {
	case w.turn <- struct{}{}:
		defer func() { <-w.turn }()
		return fn()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// dispatch sends the open batch, if any. The caller has the turn.
func (w *Writer) dispatch(ctx context.Context) error {
	if w.events == 0 {
		return nil
	}
	select {
	case w.slots <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	case <-w.sending.Done():
		return errClosed
	}
	batch, first := w.seal()
	done := make(chan struct{})
	w.mu.Lock()
	w.inFlight[done] = true
	w.mu.Unlock()
	go func() {
		receipt, err := w.client.send(w.sending, w.dataset, batch, true)
		if err == nil && w.cfg.OnReceipt != nil {
			w.cfg.OnReceipt(receipt)
		}
		w.mu.Lock()
		if err != nil {
			w.failures = append(w.failures, &BatchError{First: first, Batch: batch, Err: err})
		}
		delete(w.inFlight, done)
		w.mu.Unlock()
		<-w.slots
		close(done)
	}()
	return nil
}

// seal takes the open batch, which is not empty, and counts the events before it. The caller has the turn.
func (w *Writer) seal() (batch Batch, first int64) {
	w.linger.Stop()
	batch, first = Batch{Body: w.open, Key: NewKey()}, w.written
	w.written += int64(w.events)
	w.open, w.events = make([]byte, 0, len(batch.Body)), 0
	return batch, first
}

func (w *Writer) failure() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return errors.Join(w.failures...)
}

// Flush returns once every event written before it is saved or given up on.
// If ctx ends first, the batches are still being sent: Flush again, or Close.
func (w *Writer) Flush(ctx context.Context) error {
	if err := w.withTurn(ctx, func() error { return w.dispatch(ctx) }); err != nil {
		return err
	}
	w.mu.Lock()
	pending := slices.Collect(maps.Keys(w.inFlight))
	w.mu.Unlock()
	for _, done := range pending {
		select {
		case <-done:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return w.failure()
}

// Discard drops the events that wait for their batch to fill. Batches that are under way go on.
func (w *Writer) Discard(ctx context.Context) error {
	return w.withTurn(ctx, func() error {
		if w.events > 0 {
			w.seal()
		}
		return nil
	})
}

// Close flushes, and gives up on what is still unsent when ctx ends. Every event that is
// not known to be saved is then in a *BatchError, under the key to send it again with.
func (w *Writer) Close(ctx context.Context) error {
	// Either step fails only if ctx ends or a batch has failed, and the failures say what came of that.
	if w.withTurn(ctx, func() error { w.closed = true; return nil }) == nil {
		_ = w.Flush(ctx)
	}
	w.abort() // Senders return at once, and so does a Write that holds the turn while it waits for one.
	resolve := context.WithoutCancel(ctx)
	_ = w.withTurn(resolve, func() error {
		w.closed = true
		if w.events > 0 {
			batch, first := w.seal()
			w.mu.Lock()
			defer w.mu.Unlock()
			w.failures = append(w.failures, &BatchError{First: first, Batch: batch, Err: errors.New("it was never sent")})
		}
		return nil
	})
	if err := w.Flush(resolve); err != nil {
		return errors.Join(ctx.Err(), err)
	}
	return nil
}
