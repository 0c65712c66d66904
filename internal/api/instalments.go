package api

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit/guard"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/query"
)

// A queryStream runs a query beside its handler, since the status must wait for the first thing that there is to send.
type queryStream struct {
	cancel context.CancelFunc
	// instalments is closed once answer or err is set. The query waits for sent after each.
	instalments chan instalment
	sent        chan struct{}
	answer      *query.Answer
	err         error
}

type instalment struct {
	since time.Time
	*query.Answer
}

// queryInInstalments replies as to any query, unless an instalment comes before the answer.
func (s *server) queryInInstalments(ctx context.Context, t control.Grant, req query.Request) (any, error) {
	// ctx ends when this returns. The query keeps its deadline, and ends with the request.
	running, cancel := context.WithCancel(context.WithoutCancel(ctx))
	if deadline, limited := ctx.Deadline(); limited {
		req.Timeout = max(time.Until(deadline), time.Nanosecond)
	}
	q := &queryStream{cancel: cancel, instalments: make(chan instalment), sent: make(chan struct{})}
	req.Instalments = func(since time.Time, a *query.Answer) error {
		q.instalments <- instalment{since, a}
		<-q.sent
		return running.Err()
	}
	go func() {
		defer close(q.instalments)
		q.err = guard.Run(func() (err error) {
			q.answer, err = s.Reads.Query(running, reader(t), req)
			return err
		})
	}()
	stop := context.AfterFunc(ctx, func() {
		if ctx.Err() == context.Canceled { // At its deadline the query ends by itself, and says why.
			cancel()
		}
	})
	first, more := <-q.instalments
	stop()
	if more {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { q.write(w, r, first) }), nil
	}
	cancel()
	if q.err != nil {
		return nil, q.err
	}
	return replyWith(ctx, q.answer), nil
}

// write sends a line for each instalment, and then one that is the usual answer or the usual error.
func (q *queryStream) write(w http.ResponseWriter, r *http.Request, first instalment) {
	defer context.AfterFunc(r.Context(), q.cancel)()
	defer q.finish()
	w.Header().Set("Content-Type", "application/x-ndjson")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("X-Accel-Buffering", "no") // nginx would otherwise keep the lines until the last.
	send := func(part []byte) { writeOrAbort(w, part) }
	for next, more := first, true; more; next, more = <-q.instalments {
		line := value.AppendJSON([]byte(`{"since":`), value.Time(next.since.UnixNano()))
		send(append(next.StreamJSON(append(line, `,"instalment":`...), send), "}\n"...))
		_ = http.NewResponseController(w).Flush() // The next write tells if the client has left.
		q.sent <- struct{}{}
	}
	if q.err != nil {
		line, _ := json.Marshal(errorReplyOf(apierr.From(q.err))) // Strings and numbers cannot fail.
		send(append(line, '\n'))
		return
	}
	send(append(q.answer.StreamJSON(nil, send), '\n'))
}

// finish ends the query if the client has left, and waits for it.
func (q *queryStream) finish() {
	q.cancel()
	close(q.sent)
	for range q.instalments {
	}
	q.answer.Release()
}
