package contract

import (
	"errors"
	"net/http/httptest"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"github.com/lanternwatch/shardlog/test/harness"
)

// Each cluster collects the blobs that its own logs don't name, so two that are
// given the same URL must still keep apart.
func TestClustersShareABucket(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	backend := s3mem.New()
	if err := backend.CreateBucket("events"); err != nil {
		t.Fatal(err)
	}
	s3 := httptest.NewServer(gofakes3.New(backend).Server())
	t.Cleanup(s3.Close)
	start := func() *harness.Cluster {
		return harness.Start(t, "--blob-store", "s3://events/shardlog?region=test&endpoint="+s3.URL,
			"--hurry", "--replicas", "1", "--log", "1", "--query", "1", "--shards", "2")
	}
	busy, idle := start(), start()
	if len(busy.Role("blob")) != 0 {
		t.Error("there are blob nodes")
	}
	me, neighbour := newTenant(t, busy, "acme"), newTenant(t, idle, "acme")
	neighbour.send("d", numbered(0, 7)).ok()
	for i := range 20 {
		me.send("d", numbered(i, 1)).ok()
	}
	harness.Eventually(t, "compacted blocks are collected", func() error {
		if busy.Metric("shardlog_blobs_collected_total") == 0 {
			return errors.New("none is")
		}
		return nil
	})
	me.wantRows(totalsSQL, totals(20))
	neighbour.wantRows(totalsSQL, totals(7))
	top, err := backend.ListBucket("events", new(gofakes3.NewFolderPrefix("shardlog/")), gofakes3.ListBucketPage{})
	if err != nil || len(top.CommonPrefixes) != 2 {
		t.Errorf("want a folder for each cluster, got %+v, %v", top, err)
	}
}
