package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

// PromQuery is an instant query in PromQL.
type PromQuery struct {
	Query string
	// Dataset is "metrics" by default, and Time is now.
	Dataset string
	Time    time.Time
}

// Sample is a series's value in the answer to a PromQuery. A scalar has no labels.
type Sample struct {
	Labels map[string]string
	Value  float64
}

// PromAnswer is the answer to a PromQuery.
type PromAnswer struct {
	Samples  []Sample
	Warnings []string
}

// PromQL evaluates an expression whose result is an instant vector or a scalar.
func (c *Client) PromQL(ctx context.Context, q PromQuery) (*PromAnswer, error) {
	form := url.Values{"query": {q.Query}}
	if !q.Time.IsZero() {
		form.Set("time", q.Time.Format(time.RFC3339Nano))
	}
	header := http.Header{"Content-Type": {"application/x-www-form-urlencoded"}}
	if q.Dataset != "" {
		header.Set("Shardlog-Dataset", q.Dataset)
	}
	var reply struct {
		Data struct {
			ResultType string
			Result     json.RawMessage
		}
		Warnings []string
	}
	err := c.do(ctx, call{method: http.MethodPost, path: "/api/v1/query", header: header, body: []byte(form.Encode()), isRead: true, extraTime: 30 * time.Second}, &reply)
	if err != nil {
		return nil, err
	}
	type element struct {
		Metric map[string]string
		Value  [2]any
	}
	var vector []element
	switch reply.Data.ResultType {
	case "vector":
		err = json.Unmarshal(reply.Data.Result, &vector)
	case "scalar":
		vector = make([]element, 1)
		err = json.Unmarshal(reply.Data.Result, &vector[0].Value)
	default:
		err = fmt.Errorf("the result is a %s, and not an instant vector or a scalar", reply.Data.ResultType)
	}
	answer := &PromAnswer{Samples: make([]Sample, len(vector)), Warnings: reply.Warnings}
	for i := 0; err == nil && i < len(vector); i++ {
		answer.Samples[i].Labels = vector[i].Metric
		answer.Samples[i].Value, err = strconv.ParseFloat(fmt.Sprint(vector[i].Value[1]), 64)
	}
	if err != nil {
		return nil, err
	}
	return answer, nil
}

const remoteWritePath = "/api/v1/write"

// SamplesLeftOut is the Code of an Error of WriteSamples that has saved all the samples but those which it names.
const SamplesLeftOut = "samples_left_out"

// WriteSamples sends a request of Prometheus's remote write, in version 1 and not compressed, and counts the samples that were saved.
// With anew, it saves even those that a delete has just taken.
func (c *Client) WriteSamples(ctx context.Context, dataset string, request []byte, anew bool) (saved int, err error) {
	const written = "X-Prometheus-Remote-Write-Samples-Written"
	header := http.Header{"Content-Type": {"application/x-protobuf"}, "Content-Encoding": {"identity"}, "Shardlog-Dataset": {dataset}}
	k, count := call{method: http.MethodPost, path: remoteWritePath, header: header, body: request, isKeyless: !anew}, ""
	k.onReply = func(h http.Header) { count = h.Get(written) }
	err = c.do(ctx, k, nil)
	if refusal, isRefusal := errors.AsType[*Error](err); isRefusal && count != "" {
		refusal.Code = SamplesLeftOut
	}
	saved, _ = strconv.Atoi(count) // It is zero if there is none.
	return saved, err
}
