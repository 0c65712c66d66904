package cluster

import (
	"maps"
	"strconv"
	"strings"
	"testing"
	"time"
)

func TestPlansSurviveAZoneOrSayWhyNot(t *testing.T) {
	for _, c := range []struct {
		zones    string
		replicas int
		counts   map[Role]int
		risk     string
	}{
		{"xxyyzz", 3, nil, ""},
		{"xxyyzz", 5, nil, ""},
		{"xxxxyz", 3, map[Role]int{Log: 3, Blob: 3, Ingest: 2, Query: 2, Compactor: 2, Retention: 2}, ""},
		{"xxxxyz", 5, nil, "a majority of some logs"},
		{"xxxyyy", 3, nil, "a majority of some logs"},
		{"xxyyzz", 3, map[Role]int{Ingest: 1}, "every ingest node"},
		{"xxyyzz", 1, nil, "only one copy"},
	} {
		hosts := strings.Split("abcdef", "")
		zones, err := PairZones(hosts, strings.Split(c.zones, ""))
		if err != nil {
			t.Fatal(err)
		}
		counts := map[Role]int{}
		for _, role := range Roles {
			counts[role] = zones.UsualCount(role)
		}
		maps.Copy(counts, c.counts)
		f := New(Shape{Shards: 4, Replicas: c.replicas, KeyWindow: time.Hour, Counts: counts}, "/data")
		f.Spread(hosts, zones, 7401)
		if risk := ZoneRisk(f.Founders(), f.Replicas); f.Validate() != nil || !strings.Contains(risk, c.risk) || c.risk == "" && risk != "" {
			t.Errorf("%+v: %v, %q", c, f.Validate(), risk)
		}
	}
	for _, zones := range [][]string{{"x"}, {"x", ""}, {"x", "y"}} {
		if _, err := PairZones([]string{"a", "a"}, zones); err == nil {
			t.Errorf("%q were taken", zones)
		}
	}
}

func TestLogNodesGrowMoreSlowlyThanHosts(t *testing.T) {
	for hosts, want := range map[int]int{6: 6, 12: 9, 18: 9, 27: 15, 64: 33} {
		zones := Zones{}
		for i := range hosts {
			zones[strconv.Itoa(i)] = strconv.Itoa(i % 3)
		}
		if got := zones.UsualCount(Log); got != want {
			t.Errorf("%d hosts get %d log nodes, want %d", hosts, got, want)
		}
	}
}
