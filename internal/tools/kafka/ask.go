package kafka

import (
	"context"
	"sync"
	"time"
)

// hedgeAfter is how long a broker has to answer before the next is asked too, and mostHedges how many more are.
const hedgeAfter, mostHedges = 500 * time.Millisecond, 8

// A question is put to Kafka once for all the partitions that want to know at a time.
type question[T any] struct {
	mu     sync.Mutex
	asked  time.Time
	answer T
	err    error
}

// ask returns an answer that is from after its call.
func (q *question[T]) ask(ctx context.Context, call func(context.Context) (T, error)) (T, error) {
	called := time.Now()
	q.mu.Lock()
	defer q.mu.Unlock()
	if !q.asked.After(called) {
		q.asked = time.Now()
		limited, cancel := context.WithTimeout(ctx, kafkaTimeout)
		defer cancel()
		q.answer, q.err = call(limited)
		if ctx.Err() != nil { // that is no answer for the others
			q.asked = time.Time{}
		}
	}
	return q.answer, q.err
}

// ofAnyBroker returns the first outcome of a call for which the client takes the brokers in turn, silent ones too.
func ofAnyBroker[T any](ctx context.Context, call func(context.Context) (T, error)) (T, error) {
	type outcome struct {
		answer T
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome, mostHedges+1)
	for hedges := 0; ; hedges++ {
		if hedges <= mostHedges {
			go func() {
				answer, err := call(ctx)
				outcomes <- outcome{answer, err}
			}()
		}
		select {
		case first := <-outcomes:
			return first.answer, first.err
		case <-time.After(hedgeAfter):
		}
	}
}
