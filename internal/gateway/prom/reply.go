package prom

import (
	"cmp"
	"encoding/json"
	"errors"
	"math"
	"net/http"
	"strconv"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
	"github.com/lanternwatch/shardlog/internal/query"
)

// reply is a success. It is an http.Handler that sends itself, and then releases its reading.
type reply struct {
	// data is JSON.
	data            []byte
	warnings, infos []string
	reading         query.SampleReading
}

func (r *reply) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	defer r.reading.Release()
	rest := struct {
		Status    string                               `json:"status"`
		Warnings  []string                             `json:"warnings,omitempty"`
		Infos     []string                             `json:"infos,omitempty"`
		Positions map[logtypes.Shard]logtypes.Position `json:"positions,omitempty"`
		Expired   map[logtypes.Shard]query.Expiry      `json:"expired,omitempty"`
	}{Status: "success", Warnings: r.warnings, Infos: r.infos}
	if r.reading.Answer != nil {
		rest.Positions, rest.Expired = r.reading.Positions, r.reading.Expired
	}
	head, _ := json.Marshal(rest) // It has nothing that could fail.
	head = append(head[:len(head)-1], `,"data":`...)
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Length", strconv.Itoa(len(head)+len(r.data)+1))
	for _, part := range [][]byte{head, r.data, []byte("}")} {
		_, _ = w.Write(part) // The client has left.
	}
}

// failures are as Prometheus has them. Any other is 503 and "unavailable".
var failures = map[apierr.Code]struct {
	status int
	kind   string
}{
	apierr.BadRequest:           {http.StatusBadRequest, "bad_data"},
	apierr.BadQuery:             {http.StatusBadRequest, "bad_data"},
	apierr.TooLarge:             {http.StatusRequestEntityTooLarge, "bad_data"},
	apierr.UnsupportedMediaType: {http.StatusUnsupportedMediaType, "bad_data"},
	apierr.Unauthorized:         {http.StatusUnauthorized, "unauthorized"},
	apierr.Forbidden:            {http.StatusForbidden, "forbidden"},
	apierr.NotFound:             {http.StatusNotFound, "not_found"},
	apierr.QueryTooLarge:        {http.StatusUnprocessableEntity, "execution"},
	apierr.QuotaExceeded:        {http.StatusUnprocessableEntity, "execution"},
	apierr.OverLimit:            {http.StatusTooManyRequests, "unavailable"},
	apierr.Cancelled:            {499, "canceled"},
	apierr.Timeout:              {http.StatusServiceUnavailable, "timeout"},
	apierr.Internal:             {http.StatusInternalServerError, "internal"},
}

// WriteQueryError answers a query that has failed.
func WriteQueryError(w http.ResponseWriter, _ *http.Request, err error) {
	f := apierr.From(err)
	failure, listed := failures[f.Code]
	if errors.Is(err, ErrExecution) {
		failure = failures[apierr.QueryTooLarge]
	} else if !listed {
		failure.status, failure.kind = http.StatusServiceUnavailable, "unavailable"
	}
	if failure.status == http.StatusServiceUnavailable || failure.status == http.StatusTooManyRequests {
		intake.PrepareFailure(w.Header(), f)
	} else if f.Code == apierr.Unauthorized {
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(failure.status)
	_ = json.NewEncoder(w).Encode(struct { // The client has left.
		Status        string           `json:"status"`
		Kind          string           `json:"errorType"`
		Message       string           `json:"error"`
		Code          apierr.Code      `json:"code"`
		MissingShards []logtypes.Shard `json:"missing_shards,omitempty"`
	}{"error", failure.kind, f.Message, f.Code, f.MissingShards})
}

// encoder writes JSON in memory that is charged to its query.
type encoder struct {
	data []byte
	*snapshot
	err error
}

// reserve reports whether there is room for so many more bytes. It is also where the encoder takes turns.
func (e *encoder) reserve(bytes int) bool {
	e.err = cmp.Or(e.err, e.spend(bytes/bytesPerWork))
	if size := len(e.data) + bytes; size > cap(e.data) && e.err == nil {
		size += len(e.data) / 2
		e.err = e.reader.Charge(int64(size) - e.reader.AnswerBytes)
		if e.err == nil {
			e.data, e.reader.AnswerBytes = append(make([]byte, 0, size), e.data...), int64(size)
		}
	}
	return e.err == nil
}

func (e *encoder) raw(text string) { e.data = append(e.data, text...) }

func (e *encoder) text(s string) { e.data = value.AppendJSON(e.data, value.String(s)) }

// list writes n elements, each of about so many bytes.
func (e *encoder) list(n int, bytesOf func(i int) int, write func(i int)) {
	e.raw("[")
	for i := 0; i < n && e.reserve(bytesOf(i)); i++ {
		if i > 0 {
			e.raw(",")
		}
		write(i)
	}
	e.raw("]")
}

const pointTextBytes = 48

func labelTextBytes(l labels.Labels) int { return 3*int(l.ByteSize()) + 2*pointTextBytes }

func (e *encoder) labels(l labels.Labels) {
	before := "{"
	l.Range(func(l labels.Label) {
		e.raw(before)
		e.text(l.Name)
		e.raw(":")
		e.text(l.Value)
		before = ","
	})
	if l.IsEmpty() {
		e.raw("{")
	}
	e.raw("}")
}

func (e *encoder) time(millis int64) {
	if millis < 0 {
		e.raw("-")
		millis = -millis
	}
	e.data = strconv.AppendInt(e.data, millis/1000, 10)
	if fraction := millis % 1000; fraction != 0 {
		e.data = append(e.data, '.', byte('0'+fraction/100), byte('0'+fraction/10%10), byte('0'+fraction%10))
	}
}

func (e *encoder) point(millis int64, v float64) {
	e.raw("[")
	e.time(millis)
	e.raw(`,"`)
	switch size := math.Abs(v); {
	case size >= 1 && size < 1e15 && v == math.Trunc(v):
		e.data = strconv.AppendInt(e.data, int64(v), 10)
	case size != 0 && (size < 1e-6 || size >= 1e21):
		e.data = strconv.AppendFloat(e.data, v, 'e', -1, 64)
	default:
		e.data = strconv.AppendFloat(e.data, v, 'f', -1, 64)
	}
	e.raw(`"]`)
}

func (e *encoder) value(v parser.Value) {
	e.raw(`{"resultType":"` + string(v.Type()) + `","result":`)
	switch v := v.(type) {
	case promql.Scalar:
		e.point(v.T, v.V)
	case promql.String:
		e.raw("[")
		e.time(v.T)
		e.raw(",")
		e.text(v.V)
		e.raw("]")
	case promql.Vector:
		e.list(len(v), func(i int) int { return labelTextBytes(v[i].Metric) }, func(i int) {
			e.raw(`{"metric":`)
			e.labels(v[i].Metric)
			e.raw(`,"value":`)
			e.point(v[i].T, v[i].F)
			e.raw("}")
		})
	case promql.Matrix:
		e.list(len(v), func(i int) int { return labelTextBytes(v[i].Metric) + pointTextBytes*len(v[i].Floats) }, func(i int) {
			e.raw(`{"metric":`)
			e.labels(v[i].Metric)
			e.raw(`,"values":[`)
			for n, p := range v[i].Floats {
				if n > 0 {
					e.raw(",")
				}
				e.point(p.T, p.F)
			}
			e.raw("]}")
		})
	}
	e.raw("}")
}
