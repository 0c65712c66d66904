package prom

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/lanternwatch/shardlog/internal/query/series"
)

func addBoth(o *seriesOrder, all []labels.Labels, pairs ...string) []labels.Labels {
	var found []series.Label
	for rest := pairs; len(rest) > 0; rest = rest[2:] {
		found = append(found, series.Label{Name: rest[0], Value: rest[1]})
	}
	o.add(found)
	return append(all, labels.FromStrings(pairs...))
}

func TestSeriesAreSortedAsPrometheusSortsThem(t *testing.T) {
	for seed := range uint64(50) {
		r := rand.New(rand.NewPCG(seed, 1))
		var o seriesOrder
		var all, got []labels.Labels
		for range r.IntN(200) {
			var pairs []string
			for _, name := range []string{"a", "ab", "b", "long_name_of_a_label"} {
				if r.IntN(4) > 0 {
					pairs = append(pairs, name, strings.Repeat("x", r.IntN(3)*7)+[]string{"x", "é", "1", "10"}[r.IntN(4)])
				}
			}
			all = addBoth(&o, all, pairs...)
		}
		for _, e := range o.sorted() {
			got = append(got, all[e.series])
		}
		slices.SortFunc(all, labels.Compare)
		if !slices.EqualFunc(got, all, labels.Equal) {
			t.Fatalf("seed %d: %v", seed, got)
		}
	}
}

func BenchmarkOrder(b *testing.B) {
	var o seriesOrder
	var all []labels.Labels
	for _, i := range rand.Perm(30_000) {
		all = addBoth(&o, all, "__name__", "http_requests_total", "cluster", "prod-eu-west-1", "code", "500", "handler", fmt.Sprint("/api/v1/resource-", i%15),
			"instance", fmt.Sprintf("10.0.%d.%d:8080", i/30/256, i/30%256), "job", "service-01", "method", []string{"GET", "POST"}[i/15%2], "pod", fmt.Sprint("service-01-", i/30))
	}
	b.Run("whole", func(b *testing.B) {
		for b.Loop() {
			slices.SortFunc(slices.Clone(all), labels.Compare)
		}
	})
	b.Run("by words", func(b *testing.B) {
		for b.Loop() {
			o.sorted()
		}
	})
}
