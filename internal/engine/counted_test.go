package engine

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// The rows reach a result by each way that a view has, and then leave it by deletes that say nothing of the counted field.
func TestCountedDistinctValuesGoWithTheirLastRows(t *testing.T) {
	for seed := range *datasets {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 31))
			events, hosts := make([]block.Row, []int{60, 900, 9000, 20_000}[seed%4]), []int{9, 130, 1500, 1 << 30}[seed%4]
			for i := range events {
				events[i] = block.Row{Time: epoch + int64(i), Fields: map[string]any{"who": rng.IntN(len(events) / 6), "zone": rng.IntN(5), "run": i / 3000}}
				if host := rng.IntN(1 + rng.IntN(hosts)); i%50 > 0 {
					events[i].Fields["host"] = pick[any](rng, fmt.Sprint("h", host, "."), fmt.Sprint("h", host, "."), host%3)
					if hosts > len(events) {
						events[i].Fields["host"] = host
					}
				}
			}
			rows := slices.Collect(slices.Chunk(events, len(events)/3))
			var blocks []Block
			for _, some := range rows {
				blocks = append(blocks, blockOf(t, some...))
			}
			for range 6 + 4000/len(events) {
				exactly := "SELECT " + pick(rng, "1 + 1", "zone", "who", "run") + ", count(DISTINCT host), count(DISTINCT zone) FILTER (WHERE who % 3 = 0), count(*) FROM e GROUP BY 1 ORDER BY 1"
				text := pick(rng, exactly, strings.Replace(exactly, "count(DISTINCT ", "approx_count_distinct(", 1))
				share := func(text string) *Shared {
					return Share(Counted(planOf(t, text)), func(string) *Dictionary { return pick(rng, nil, NewDictionary(3000), NewDictionary(1<<30)) })
				}
				s, mustTell := share(text), hosts < len(events)
				sum := s.NewPartial(nil)
				for i := range blocks { // Errors are passed on from one call to the next.
					switch one := blocks[i : i+1]; rng.IntN(9) / 2 {
					case 0:
						_ = sum.Merge(scanAll(t, s, one))
					case 1:
						saved, _ := scanAll(t, share(text), one).Append(nil, Ask{})
						_ = sum.MergeBytes(saved)
					case 2:
						_ = sum.MergeDerived(scanAll(t, share(exactly), one))
					case 3:
						_ = sum.Scan(t.Context(), one[0], sql.AllTime)
					default:
						_, mustTell = sum.Merge(scanAll(t, s.For(planOf(t, text)), one)), false
					}
				}
				f, _ := sum.Encode()
				for now, step := blocks, 0; step < 5; step++ {
					by := fmt.Sprint("who = ", events[rng.IntN(len(events))].Fields["who"], pick(rng, "", " AND zone < 3", " OR who % 50 = 1"))
					d := deleteFrom(t, rng, now, rows, by)
					rest, ok := s.Subtract(f, scanAll(t, s, d.taken), []*sql.Condition{d.by}, sql.AllTime)
					if !ok && !mustTell {
						break
					}
					f, now = rest, d.after
					rescanned, _ := scanAll(t, s, now).Encode()
					got, err := answerOf(t, s.For(planOf(t, text)), f, step%2 == 0)
					if want, _ := answerOf(t, s, rescanned, false); !ok || err != nil || got != want {
						t.Fatalf("%s\nless %s: told: %v, %v\n got %.900s\nwant %.900s", text, by, ok, err, got, want)
					}
				}
			}
		})
	}
}

func TestACountedExtremeStaysUntilItsLastRowGoes(t *testing.T) {
	for seed := range 4 * *datasets {
		rng := rand.New(rand.NewPCG(seed, 32))
		const users = 6
		events := make([]block.Row, []int{40, 700, 6000}[seed%3])
		for i := range events {
			n := rng.IntN(len(events) / 8)
			events[i] = block.Row{Time: epoch + int64(i), Fields: map[string]any{
				"who": rng.IntN(users), "zone": i % 2, "x": []any{n, float64(n) / 10, float64(n) / 3, n + 1<<60, fmt.Sprint("s", n)}[seed%5],
			}}
		}
		rows := slices.Collect(slices.Chunk(events, len(events)/2))
		now := []Block{blockOf(t, rows[0]...), blockOf(t, rows[1]...)}
		text := fmt.Sprintf("SELECT %s, %s(x) FROM e GROUP BY 1 ORDER BY 1", pick(rng, "1 + 1", "zone"), pick(rng, "min", "max"))
		plain := Share(planOf(t, text), func(string) *Dictionary { return nil })
		s := plain.For(Counted(plain.plan))
		sum := scanAll(t, s, now[:1])
		if cube, _ := NewCube(t.Context(), []*sql.Plan{s.plan}, now[1], sql.AllTime, true); seed%2 == 0 && cube.Answers(s.plan) {
			_ = sum.ScanCube(t.Context(), cube)
		} else {
			_ = sum.Merge(scanAll(t, s, now[1:]))
		}
		f, _ := sum.Encode()
		was, _ := answerOf(t, plain, f, false)
		for who, ok := 0, true; who < users-1 && ok; who++ {
			d := deleteFrom(t, rng, now, rows, fmt.Sprint("who = ", who))
			f, ok = s.Subtract(f, scanAll(t, s, d.taken), nil, sql.AllTime)
			now = d.after
			rescanned, _ := scanAll(t, plain, now).Encode()
			got, _ := answerOf(t, plain, f, false)
			want, err := answerOf(t, plain, rescanned, false)
			if err != nil || ok && got != want || !ok && want == was {
				t.Fatalf("seed %d, %s less user %d: told: %v, %v\n got %s\nwant %s", seed, text, who, ok, err, got, want)
			}
			was = want
		}
	}
}

func TestACountedValueThatHasLostItsLastRowIsNotKept(t *testing.T) {
	events := []block.Row{{Time: epoch, Fields: map[string]any{"who": 1, "host": "forgotten"}}, {Time: epoch, Fields: map[string]any{"who": 2, "host": "h"}}}
	blocks := []Block{blockOf(t, events...)}
	s := Share(Counted(planOf(t, "SELECT count(DISTINCT host) FROM e")), func(string) *Dictionary { return nil })
	f, _ := scanAll(t, s, blocks).Encode()
	d := deleteFrom(t, rand.New(rand.NewPCG(1, 1)), blocks, [][]block.Row{events}, "who = 1")
	if rest, ok := s.Subtract(f, scanAll(t, s, d.taken), nil, sql.AllTime); !ok || bytes.Contains(rest.data, []byte("forgotten")) {
		t.Errorf("told: %v, and left %q", ok, rest.data)
	}
}
