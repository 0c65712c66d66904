package elastic

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// NT1.
func TestTimedEventsCountOnceAfterTheKeyWindowAndAHandover(t *testing.T) {
	for _, widths := range [][]shard.Width{{1, 1, 1}, {1, 4, 4}, {4, 4, 2}} {
		withNode(t, func(f *fleet, node *ledger) {
			sendEach := func() {
				for n := 0; n < 40; n += 4 {
					f.wantDoubted(node, timedDocuments(n, n+1))
					f.send(node, timedLines(n+2, n+3))
				}
			}
			orPanic(0, f.resize(node, "d", widths[0]))
			sendEach()
			orPanic(0, f.resize(node, "d", widths[1]))
			f.serve(3 * time.Hour)
			orPanic(0, f.resize(node, "d", widths[2]))
			sendEach()
			f.wantDoubted(node, timedDocuments(0, 5, 40)+timedLines(41))
			f.serve(3 * time.Hour)
			f.wantDoubted(node, timedDocuments(0, 5, 40)+timedLines(41))
			f.wantOnce(between(0, 42))
		})
	}
}

func TestEqualTimedLinesOfAnotherRequestAreNew(t *testing.T) {
	withNode(t, func(f *fleet, node *ledger) {
		f.send(node, timedLines(1, 2))
		f.serve(3 * time.Hour)
		f.send(node, timedLines(2))
		if stored := f.stored(); stored[2] != 2 {
			f.t.Errorf("these are stored: %v", stored)
		}
	})
}

func TestAHiddenRowKeepsItsEventDeletedForAKeyWindow(t *testing.T) {
	withNode(t, func(f *fleet, node *ledger) {
		f.wantDoubted(node, timedDocuments(1, 2))
		f.serve(3 * time.Hour)
		f.deleteWhere(node, "id = 1")
		f.wantDoubted(node, timedDocuments(1, 2, 3), 1)
		f.wantOnce([]int{1, 2, 3})
		f.serve(3 * time.Hour)
		f.wantDoubted(node, timedDocuments(1, 2, 3))
		if stored := f.stored(); stored[1] != 2 || stored[2] != 1 || stored[3] != 1 { // the first row of 1 is hidden
			f.t.Errorf("these are in the blocks: %v", stored)
		}
	})
}

func TestAnUnreadableBlockRefusesOnlyTheBatchesThatMeetItsTimes(t *testing.T) {
	withNode(t, func(f *fleet, node *ledger) {
		f.send(node, timedDocuments(1, 3))
		f.send(node, timedLines(4))
		f.serve(3 * time.Hour)
		f.blobs.SetHook(func(_ context.Context, op blobtest.Op, _ string) error {
			if op == blobtest.Get {
				return block.ErrDamaged
			}
			return nil
		})
		for _, body := range []string{timedDocuments(1), timedLines(4)} {
			if _, err := f.try(node, node, body); !apierr.Is(err, apierr.Unavailable) {
				f.t.Errorf("%s got %v", body, err)
			}
		}
		f.send(node, timedDocuments(10)+timedLines(11))
		f.blobs.SetHook(nil)
		f.wantOnce([]int{1, 3, 4, 10, 11})
	})
}

// The first try's claim loses its room while its record is on the way to another shard than the second's.
func TestAPausedBlockIsNotAddedAfterItsClaimWasForgotten(t *testing.T) {
	for variant := range 8 {
		simtime.Test(t, func(t *testing.T) {
			f, room := newFleet(t), shard.NewLedger(64<<10)
			f.logs = logtest.New(func(s logtypes.Shard) log.Machine { return room.NewMachine(fleetLayout, s) })
			slow, other := f.add(quota.Limits{}), f.add(quota.Limits{})
			orPanic(0, f.resize(other, "d", 4))
			release := f.holdFirstData()
			var first sync.WaitGroup
			first.Go(func() { f.wantDoubted(slow, timedDocuments(1, 10+variant)) })
			time.Sleep(3 * time.Second)
			f.send(other, timedDocuments(between(100, 400)...))
			f.send(other, timedDocuments(400)) // A claim makes room for the one before it.
			f.wantDoubted(other, timedDocuments(1, 2))
			release()
			first.Wait()
			f.wantOnce([]int{1, 2, 10 + variant})
		})
	}
}

// version3Fleet has the records and the blocks that a node of cluster version 3 left, on a log node of so many bytes.
func version3Fleet(t *testing.T, name string, logBytes int64) *fleet {
	var stored struct {
		Records [4][][]byte
		Blobs   map[string][]byte
	}
	packed := orPanic(os.ReadFile("testdata/stored/version3-" + name + ".json.gz"))
	orPanic(0, json.NewDecoder(orPanic(gzip.NewReader(bytes.NewReader(packed)))).Decode(&stored))
	f, room := newFleet(t), shard.NewLedger(logBytes)
	f.logs = logtest.New(func(s logtypes.Shard) log.Machine { return room.NewMachine(fleetLayout, s) })
	for s, records := range stored.Records {
		for _, record := range records {
			orPanic(f.logs.Append(t.Context(), logtypes.Shard(s), record))
		}
	}
	for name, data := range stored.Blobs {
		orPanic(0, f.blobs.Put(t.Context(), name, data))
	}
	time.Sleep(time.Minute)
	return f
}

// The documents below 5,000 came in hundreds, of which the first half had times. Some of their claims are thinned.
// Then came 4999 and 5000 with a line 5001, a delete of 4998, and 4997 and 4998 again.
func TestIDsOfVersion3StillCountOnce(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		f := version3Fleet(t, "thinned", 1<<20)
		for i, node := range []*ledger{f.addAtVersion4(), f.add(quota.Limits{})} {
			resent := timedDocuments(between(0, 50)...) + documents(between(50, 100)...) + documents(4998, 4999)
			f.wantDoubted(node, resent+timedDocuments(6000+i)+documents(7000+i), 4998)
			f.wantDoubted(node, documents(4999, 5000)+timedLines(5001))
			f.wantDoubted(node, timedDocuments(between(100, 150)...)+documents(between(150, 200)...))
			f.wantOnce(append(between(0, 5002), 6000+i, 7000+i))
		}
	})
}

// KN35. The records leave the state that a salvage without keys does: the blocks are there, and their receipts are not.
func TestTimedEventsAreTakenAfterASalvageThatLacksKeys(t *testing.T) {
	withNode(t, func(f *fleet, node *ledger) {
		f.send(node, timedDocuments(1, 2))
		f.send(node, timedLines(3))
		home := shard.AskMetadata{Dataset: datasetD}
		saved := orPanic(shard.Ask(f.t.Context(), f.logs, homeOfD, &home))
		f.appendTo(homeOfD, &shard.Suspend{Round: 1})
		f.appendTo(homeOfD, &shard.Reconcile{Round: 1, Dataset: datasetD, Metadata: home.Metadata,
			Forget: []shard.Loss{{Shard: homeOfD, Resumed: saved + 1}}, Keyless: logtypes.TimeOf(time.Now().Add(5 * time.Minute))})
		f.appendTo(homeOfD, &shard.BeginEpoch{Round: 1, Epoch: 1, KeyWindow: time.Hour})
		f.appendTo(homeOfD, &shard.Resume{Round: 1})
		for _, body := range []string{timedDocuments(1, 2), timedLines(3), timedDocuments(2, 4), timedLines(5)} {
			f.send(node, body)
		}
		if _, err := f.try(node, node, wideItems("d", 6, 7)); !apierr.Is(err, apierr.KeyExpired) {
			f.t.Errorf("an event with neither an id nor a time got %v", err)
		}
		f.wantOnce(between(1, 6))
	})
}

// sendLargeTwice sends a request that a small node saves in slices, and again after its key window.
func sendLargeTwice(t *testing.T, first sizedNode, secondNodeBytes int64) {
	withNode(t, func(f *fleet, node *ledger) {
		orPanic(0, f.resize(node, "d", 4))
		var body []byte
		for n := range 100 {
			body = append(body, strings.Replace(timedLines(n), `{"id"`, `{"pad":"`+strings.Repeat("x", 200<<10)+`","id"`, 1)...)
		}
		if _, err := f.post(first, body, ""); (err != nil) != (first.failAt != "") {
			f.t.Fatalf("the first try got %v", err)
		}
		f.serve(3 * time.Hour)
		statuses := orPanic(f.post(sizedNode{requestBytes: secondNodeBytes}, body, ""))
		if !slices.Equal(statuses, slices.Repeat([]int{http.StatusCreated}, 100)) {
			f.t.Errorf("the resend got %v", statuses)
		}
		f.wantOnce(between(0, 100))
	})
}

// PRB1.
func TestSlicesCountOnceAfterTheKeyWindow(t *testing.T) {
	sendLargeTwice(t, sizedNode{requestBytes: smallNodeBytes}, smallNodeBytes)
}

// MRK1.
func TestALargeRequestCountsOnceAfterTheKeyWindowOnANodeOfAnotherSize(t *testing.T) {
	sendLargeTwice(t, sizedNode{requestBytes: smallNodeBytes}, ampleNodeBytes)
	sendLargeTwice(t, sizedNode{requestBytes: smallNodeBytes, failAt: "slice2"}, ampleNodeBytes)
	sendLargeTwice(t, sizedNode{requestBytes: ampleNodeBytes}, smallNodeBytes)
}

// MRK2: ten of these documents leave a slice a little short, so there is one slice more than the body's size suggests.
func TestAnIndexThatIsOnlyInTheLastSliceCountsOnceOnALargerNode(t *testing.T) {
	withNode(t, func(f *fleet, _ *ledger) {
		pad := `{"pad":"` + strings.Repeat("x", 200<<10) + `"`
		body := []byte(strings.Repeat(`{"index":{"_index":"other"}}`+"\n"+pad+`,"id":1}`+"\n", 100) +
			strings.Replace(timedLines(0), `{"id"`, pad+`,"id"`, 1))
		orPanic(f.post(sizedNode{requestBytes: smallNodeBytes}, body, ""))
		f.wantOnce([]int{0})
		f.serve(3 * time.Hour)
		orPanic(f.post(sizedNode{requestBytes: ampleNodeBytes}, body, ""))
		f.wantOnce([]int{0})
	})
}

// The log has no room for claims, so only the receipts of version 3 are left.
func TestARetryAfterTheUpgradeCountsOnceWithoutItsClaims(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		f := version3Fleet(t, "unclaimed", 2<<10)
		node := f.add(quota.Limits{})
		for _, body := range []string{timedDocuments(between(0, 10)...), timedDocuments(10), documents(between(11, 30)...), documents(between(30, 50)...)} {
			f.wantDoubted(node, body)
		}
		f.wantOnce(between(0, 50))
	})
}
