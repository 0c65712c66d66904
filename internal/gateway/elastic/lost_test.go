package elastic

import (
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// records returns every shard's log.
func (f *fleet) records() (logs [4][]logtypes.Entry) {
	for s := range logs {
		page, err := f.logs.Read(f.t.Context(), logtypes.Shard(s), 0, 1<<30)
		if err != nil {
			f.t.Fatal(err)
		}
		logs[s] = page.Entries
	}
	return logs
}

// keepOnly gives later nodes logs with just those records.
func (f *fleet) keepOnly(kept [4][]logtypes.Entry) {
	f.logs = logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(fleetLayout, s) })
	for s, entries := range kept {
		for _, e := range entries {
			if _, err := f.logs.Append(f.t.Context(), logtypes.Shard(s), e.Record); err != nil {
				f.t.Fatal(err)
			}
		}
	}
}

// resendAfterALoss loses the block of document 1, and sends a request again that had left it out.
func resendAfterALoss(t *testing.T, inHome bool) {
	home, tried := int(fleetLayout.Home(shard.DatasetID{Tenant: 1, Name: "d"})), 0
	for variant := range 72 {
		i, hasRefused := variant/2, variant%2 == 1
		simtime.Test(t, func(t *testing.T) {
			f := newFleet(t)
			node := f.add(quota.Limits{})
			f.send(node, documents(0))
			if err := f.repartition(4); err != nil {
				t.Fatal(err)
			}
			node = f.add(quota.Limits{})
			before, loser := f.records(), home
			f.send(node, documents(1, 100+i))
			for s, entries := range f.records() {
				if s != home && len(entries) > len(before[s]) {
					loser = s
				}
			}
			if (loser == home) != inHome {
				return
			}
			tried++
			body := []string{documents(1), documents(1, 2), documents(1, 2) + wideItems("d", 3, 4)}[i%3]
			if hasRefused { // which has the resend answered by its receipt's selection
				body += document("long", `{"id":-1,"text":"`+strings.Repeat("x", 200)+`"}`)
				node = f.add(quota.Limits{quota.ValueBytes: 100})
			}
			f.send(node, body)
			kept := f.records()
			kept[loser] = before[loser]
			f.keepOnly(kept)
			for range 2 {
				if doubted := f.doubted(f.add(quota.Limits{}), body); len(doubted) > 0 {
					t.Errorf("variant %d: %v get 409, and these are stored: %v", variant, doubted, f.stored())
				}
				f.wantOnce(between(0, 2+i%3))
			}
		})
	}
	if tried == 0 {
		t.Error("no key led to such a shard")
	}
}

// IDS3.
func TestAResendSavesWhatItHadLeftToALostBlock(t *testing.T) { resendAfterALoss(t, false) }

func TestAResendSavesWhatWasLostWithItsClaim(t *testing.T) { resendAfterALoss(t, true) }

func TestAnExpiredReceiptIsNotTakenForALostBlock(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		f := newFleet(t)
		node := f.add(quota.Limits{})
		f.send(node, documents(1))
		for i := range 2 {
			time.Sleep(50 * time.Minute)
			f.send(node, wideItems("d", 3+i, 4+i))
			f.send(node, documents(1, 2))
		}
		f.wantOnce(between(1, 5))
	})
}

func sendAtAQuota(t *testing.T, numbers ...int) {
	simtime.Test(t, func(t *testing.T) {
		f := newFleet(t)
		f.send(f.add(quota.Limits{}), documents(1, 2, 3))
		full := f.add(quota.Limits{quota.StoredBytes: 10})
		if saved, err := f.try(full, full, documents(numbers...)); len(saved) != 2 {
			t.Errorf("these are told that they are saved: %v, %v", saved, err)
		}
		if saved, _ := f.try(full, full, documents(4)); len(saved) != 0 {
			t.Error("a new document is told that it is saved")
		}
		f.wantOnce(between(1, 4))
	})
}

// IDS4.
func TestRepeatsSucceedAtAQuota(t *testing.T) { sendAtAQuota(t, 2, 3) }

func TestRepeatsBesideANewDocumentSucceedAtAQuota(t *testing.T) { sendAtAQuota(t, 2, 3, 4) }
