package blobserver

import (
	"bytes"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/blobclient"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/blob/protocol"
)

func TestGetAllGivesWholeObjectsOrNone(t *testing.T) {
	c := newCluster(t, 3, 3, testPace)
	all := c.fill("a", 400)
	c.awaitCopies(all)
	patient, err := blobclient.New(blobclient.Config{RPC: c.rpcConfig(), Members: c.members, Replicas: 3, HedgeAfter: time.Minute}, quiet, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer patient.Close()
	asked := []blob.Sized{{Name: "never", Size: 5}, {Name: "a/0015", Size: 8 << 10}, {Name: "a/0015", Size: 1 << 20}, {Name: "a/0015", Size: 1 << 30}}
	wrong := len(asked)
	for name, size := range all {
		asked = append(asked, blob.Sized{Name: name, Size: uint32(size)})
	}
	count := func() (found int) {
		for i, data := range patient.GetAll(t.Context(), asked) {
			if data != nil && (i < wrong || !bytes.Equal(data, blobtest.Content(asked[i].Name, all[asked[i].Name]))) {
				t.Errorf("%+v gave %d other bytes", asked[i], len(data))
			}
			found += min(len(data), 1)
		}
		return found
	}
	if found := count(); found != len(all) {
		t.Errorf("found %d of %d", found, len(all))
	}
	for _, n := range c.nodes {
		if calls := counterValue(n.metrics.calls.WithLabelValues(protocol.MethodGetAll, "ok")); calls > 11 { // Any two in a row have more than fits in one, and all is under 10 MB.
			t.Errorf("%s got %v calls", n.name, calls)
		}
	}
	c.nodes[0].stop()
	if found := count(); found == 0 {
		t.Error("one node's failure lost the others' objects")
	}
}
