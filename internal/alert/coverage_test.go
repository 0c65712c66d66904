package alert

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/rules"
)

type localClock struct{ Clock }

func (localClock) Estimate() time.Time { return time.Now() }

// RP3. The rule's last answer comes when it is due. The handover is later, with or without an evaluation that hangs.
func TestAHandoverDoesNotPutOffUnknown(t *testing.T) {
	for _, untilHandover := range []time.Duration{50 * time.Minute, 110 * time.Minute} {
		simtime.Test(t, func(t *testing.T) {
			e, id, s := &Evaluator{clock: clock{localClock{}}}, rules.ID{Tenant: 1, Name: "r"}, &schedule{every: time.Hour}
			old := &directory{evaluator: e, term: &term{}}
			first := &runner{directory: old, id: id, rule: &rules.Rule{}, schedule: s, latest: &wholeAnswer{}}
			old.term.runners = map[rules.ID]*runner{id: first}
			time.Sleep(first.untilNext())
			first.answered = time.Now()
			time.Sleep(untilHandover)

			peers := peerStatus{covered: time.Now(), unanswered: old.listUnanswered(false)}
			second := &runner{directory: &directory{evaluator: e}, id: id, schedule: s}
			time.Sleep(2*time.Hour - time.Second - untilHandover)
			if err := second.gap(s, peers); err != nil {
				t.Errorf("after a handover at %v it is unknown early: %v", untilHandover, err)
			}
			time.Sleep(2 * time.Second)
			if second.gap(s, peers) == nil {
				t.Errorf("after a handover at %v it is not unknown after two periods", untilHandover)
			}
		})
	}
}

// FXB6. The power is cut before each operation of a second start.
func TestAPowerCutSoonAfterAStartLeavesWhatNoticesTake(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		dir := disk.NewFake(rand.New(rand.NewPCG(1, 2)))
		e := &Evaluator{cfg: Config{Dir: dir}, directories: map[logtypes.Shard]*directory{0: {coveredAt: 5}}}
		start := func() {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			e.keepCoverage(ctx)
			if err := e.saveJSON(contactsFile, map[logtypes.Shard]contacts{0: {}}); err != nil {
				t.Fatal(err)
			}
		}
		start()
		dir.SetHook(func(op disk.Op, name string) error {
			left := dir.Crash()
			if loadJSON[coverage](left, coverageFile)[0].At != 5 || len(loadJSON[map[logtypes.Shard]contacts](left, contactsFile)) != 1 {
				t.Errorf("a cut before %s of %s loses a file", op, name)
			}
			return nil
		})
		start()
	})
}

// HIS4. A power cut may keep a file's new length without its new bytes.
func TestAPowerCutAfterTheCoverageHasGrownLeavesItWhole(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		dir, d := disk.NewFake(rand.New(rand.NewPCG(1, 2))), &directory{coveredAt: 5}
		e := &Evaluator{cfg: Config{Dir: dir}, directories: map[logtypes.Shard]*directory{0: d}}
		go e.keepCoverage(t.Context())
		time.Sleep(saveCoverageEvery / 2)
		for _, failing := range []int{0, 1, 1000} {
			list := unanswered{}
			for i := range failing {
				list[strconv.Itoa(i)] = 1
			}
			d.mu.Lock()
			d.unanswered = list
			d.mu.Unlock()
			time.Sleep(saveCoverageEvery)
			for range 50 {
				if loadJSON[coverage](dir.Crash(), coverageFile)[0].At != 5 {
					t.Fatalf("a cut loses the file once it lists %d rules", failing)
				}
			}
		}
	})
}

func TestCoverageOfEarlierBuildsIsRead(t *testing.T) {
	var c coverage
	err := json.Unmarshal([]byte(`{"3":1799144000000000001,"4":{"At":5,"Unanswered":{"1/r":2}}}  `), &c)
	if err != nil || c[3].At != 1799144000000000001 || c[3].Unanswered != nil || c[4].At != 5 || c[4].Unanswered["1/r"] != 2 {
		t.Errorf("got %v, %v", c, err)
	}
}
