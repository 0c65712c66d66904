package main

import (
	"cmp"
	"fmt"
	"math/bits"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"
)

const (
	services, sites, users = 50, 40, 200_000
	// Each of the first heavyAddresses addresses has one more event than the one before. All others have one.
	heavyAddresses = 100
	heavyEvents    = heavyAddresses * (heavyAddresses + 3) / 2
	// shuffler is a prime above any number of events, so multiplying by it permutes them.
	shuffler  = 1_000_000_000_039
	nonceStep = 1_000_003
	history   = 14 * 24 * time.Hour
)

var firstTime = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)

// event is a function of its number and of how many there are, so that answers can be checked without keeping any.
type event struct {
	service, status, user, bytes, micros uint64
	address, nonce                       uint64
}

func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// skewed returns a number below n, and small ones far more often.
func skewed(random, n uint64) uint64 {
	u := float64(random&0xfffff) / (1 << 20)
	return uint64(u * u * u * float64(n))
}

func eventAt(i, rows uint64) event {
	a, b := mix(i+1), mix(^i)
	high, low := bits.Mul64(i, shuffler)
	place := bits.Rem64(high, low, rows)
	e := event{service: skewed(a, services), user: skewed(a>>20, users), status: 200, bytes: skewed(b, 100_000), micros: skewed(b>>20, 2_000_000),
		address: place, nonce: place * nonceStep}
	if a>>40%50 == 0 {
		e.status = 500 + b>>40%4
	}
	if place < heavyEvents {
		for e.address = 0; place >= e.address+2; e.address++ {
			place -= e.address + 2
		}
	}
	return e
}

func appendAddress(dst []byte, address uint64) []byte {
	for shift := 24; shift > 0; shift -= 8 {
		dst = append(strconv.AppendUint(dst, address>>shift&255, 10), '.')
	}
	return strconv.AppendUint(dst, address&255, 10)
}

func appendEvent(dst []byte, i, rows uint64) []byte {
	e := eventAt(i, rows)
	field := func(prefix string, n uint64) { dst = strconv.AppendUint(append(dst, prefix...), n, 10) }
	field(`{"time":`, uint64(firstTime.UnixMilli())+i*uint64(history.Milliseconds())/rows)
	field(`,"service":"svc`, e.service)
	field(`","user_id":"u`, e.user)
	field(`","site":"site`, e.address%sites)
	dst = appendAddress(append(dst, `","ip":"`...), e.address)
	field(`","status":`, e.status)
	field(`,"bytes":`, e.bytes)
	field(`,"nonce":`, e.nonce)
	field(`,"ms":`, e.micros)
	return append(dst, "e-3}\n"...)
}

// tally returns n counters, to which add has added every event.
func tally(rows uint64, n int, add func(counters []uint64, e *event)) []uint64 {
	total, workers := make([]uint64, n), uint64(runtime.GOMAXPROCS(0))
	var mu sync.Mutex
	var all sync.WaitGroup
	for w := range workers {
		all.Go(func() {
			own := make([]uint64, n)
			var e event
			for i := w * rows / workers; i < (w+1)*rows/workers; i++ {
				e = eventAt(i, rows)
				add(own, &e)
			}
			mu.Lock()
			defer mu.Unlock()
			for i, count := range own {
				total[i] += count
			}
		})
	}
	all.Wait()
	return total
}

// topRows returns the rows of the ten largest counters. Their names break ties.
func topRows(prefix string, counters []uint64) (rows [][]any) {
	order := make([]int, len(counters))
	for i := range order {
		order[i] = i
	}
	name := func(i int) string { return fmt.Sprint(prefix, i) }
	slices.SortFunc(order, func(a, b int) int {
		if counters[a] != counters[b] {
			return cmp.Compare(counters[b], counters[a])
		}
		return cmp.Compare(name(a), name(b))
	})
	for _, i := range order[:10] {
		rows = append(rows, []any{name(i), counters[i]})
	}
	return rows
}

// query has %s for the dataset.
type query struct {
	sql    string
	answer func(rows uint64) [][]any
}

var queries = map[string]query{
	"errors": {"SELECT service, sum(bytes) FROM %s WHERE status >= 500 GROUP BY 1 ORDER BY 2 DESC LIMIT 10", func(rows uint64) [][]any {
		return topRows("svc", tally(rows, services, func(sums []uint64, e *event) {
			if e.status >= 500 {
				sums[e.service] += e.bytes
			}
		}))
	}},
	"users": {"SELECT user_id, count(*) FROM %s GROUP BY 1 ORDER BY 2 DESC LIMIT 10", func(rows uint64) [][]any {
		return topRows("u", tally(rows, users, func(counts []uint64, e *event) { counts[e.user]++ }))
	}},
	"nothing": {"SELECT count(bytes) FROM %s WHERE status > 599", func(uint64) [][]any { return [][]any{{0}} }},
	"groups": {"SELECT ip, site, count(*), max(ms) >= 0 FROM %s GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 50", func(uint64) (rows [][]any) {
		for address := uint64(heavyAddresses - 1); len(rows) < 50; address-- {
			rows = append(rows, []any{string(appendAddress(nil, address)), fmt.Sprint("site", address%sites), address + 2, true})
		}
		return rows
	}},
	"distinct": {"SELECT count(DISTINCT ip) FROM %s", func(rows uint64) [][]any { return [][]any{{rows - heavyEvents + heavyAddresses}} }},
	"median": {"SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY nonce) FROM %s", func(rows uint64) [][]any {
		return [][]any{{((rows+1)/2 - 1) * nonceStep}}
	}},
}
