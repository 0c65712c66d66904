package main

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	batchSize       = 1000
	hostsPerService = 40
)

var (
	regions = []string{"us-east-1", "us-west-2", "eu-west-1", "eu-central-1", "ap-south-1", "ap-northeast-1", "sa-east-1", "ca-central-1"}
	methods = []string{"GET", "GET", "GET", "GET", "GET", "GET", "POST", "POST", "PUT", "DELETE"}
)

// An event is one narrow event.
type event struct {
	time                   int64 // Unix milliseconds
	trace                  uint64
	micros, bytes, user    uint32
	host, endpoint, status uint16
	method                 uint8
}

func (e *event) service() int { return int(e.host / hostsPerService) }
func (e *event) region() int  { return int(e.host) % len(regions) }

func (e *event) level() string {
	switch {
	case e.status >= 500:
		return "error"
	case e.status == 404:
		return "warn"
	}
	return "info"
}

func (e *event) appendJSON(text []byte) []byte {
	text = time.UnixMilli(e.time).UTC().AppendFormat(text, `{"time":"2006-01-02T15:04:05.000Z"`)
	text = fmt.Appendf(text, `,"service":"service-%02d","host":"host-%04d","region":"%s","endpoint":"/api/v1/resource-%03d","method":"%s","status":%d,"level":"%s"`,
		e.service(), e.host, regions[e.region()], e.endpoint, methods[e.method], e.status, e.level())
	text = strconv.AppendFloat(append(text, `,"duration_ms":`...), float64(e.micros)/1000, 'f', 3, 64)
	return fmt.Appendf(text, `,"bytes":%d,"user_id":"user-%d","trace_id":"%016x"}`+"\n", e.bytes, e.user, e.trace)
}

// A dataset is an hour of events and some more to follow, made before any clock starts.
type dataset struct {
	start   time.Time
	hour    int // batches in the first hour
	events  []event
	batches [][]byte // as NDJSON
}

// timeOf returns the time that the events before a batch reach.
func (d *dataset) timeOf(batch int) time.Time {
	return d.start.Add(time.Duration(float64(time.Hour) * float64(batch) / float64(d.hour))).Truncate(time.Millisecond)
}

func newDataset(seed uint64, start time.Time, hour, more int) *dataset {
	d := &dataset{start, hour, make([]event, (hour+more)*batchSize), make([][]byte, hour+more)}
	var makers errgroup.Group
	makers.SetLimit(runtime.GOMAXPROCS(0))
	for i := range d.batches {
		makers.Go(func() error { d.makeBatch(rand.New(rand.NewPCG(seed, uint64(i))), i); return nil })
	}
	_ = makers.Wait()
	return d
}

func (d *dataset) makeBatch(rng *rand.Rand, batch int) {
	services, endpoints, users := rand.NewZipf(rng, 1.2, 1, 49), rand.NewZipf(rng, 1.1, 1, 499), rand.NewZipf(rng, 1.05, 1, 999_999)
	from, to := d.timeOf(batch).UnixMilli(), d.timeOf(batch+1).UnixMilli()
	text := make([]byte, 0, 270*batchSize)
	for i := range int64(batchSize) {
		e := event{
			time:     from + (to-from)*i/batchSize - rng.Int64N(500),
			trace:    rng.Uint64(),
			micros:   uint32(20_000 * math.Exp(rng.NormFloat64())),
			bytes:    uint32(1500 * math.Exp(1.2*rng.NormFloat64())),
			user:     uint32(users.Uint64()),
			host:     uint16(services.Uint64()*hostsPerService + rng.Uint64N(hostsPerService)),
			endpoint: uint16(endpoints.Uint64()),
			status:   200,
			method:   uint8(rng.IntN(len(methods))),
		}
		if lot := rng.IntN(1000); lot < 15 {
			e.status = []uint16{500, 502, 503}[lot%3]
		} else if lot < 55 {
			e.status = 404
		}
		d.events[batch*batchSize+int(i)] = e
		text = e.appendJSON(text)
	}
	d.batches[batch] = text
}

// rebatch cuts the events of some batches into requests of another size.
func rebatch(batches [][]byte, size int) (requests [][]byte) {
	if size == batchSize {
		return batches
	}
	var request []byte
	events := 0
	for _, batch := range batches {
		for line := range bytes.Lines(batch) {
			request = append(request, line...)
			events++
			if events%size == 0 {
				requests = append(requests, bytes.Clone(request))
				request = request[:0]
			}
		}
	}
	if len(request) > 0 {
		requests = append(requests, request)
	}
	return requests
}
