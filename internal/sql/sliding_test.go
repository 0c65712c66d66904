package sql_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
)

// planText is all of a plan that decides an answer or its warnings.
func planText(p *sql.Plan) string {
	return fmt.Sprint(p.Dataset, p.Now, p.Range, p.Fingerprint, p.Filter, p.Fields, p.Named, p.GroupedAliases, p.Deciding, p.Grouped, p.Keys, p.Aggs, p.BadKey,
		p.Star, p.Having, p.Columns, p.Distinct, p.OrderBy, p.Offset, p.Limit, p.CutKey, p.Sites, p.TextWarnings)
}

func slidingOf(text string) *planner.Sliding {
	form := parse.TemplateOf(text)
	return planner.NewSliding(form.Fill(form.Parse()), nil)
}

func TestASlidingPlanIsWhatBindGives(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	one := func(of ...string) string { return of[r.IntN(len(of))] }
	limit := func() string {
		return one("@", "@", "now()", "now() - interval '5 minutes'", "now() + interval '3 days'", "now() - 2 * interval '1 hour'", "now() - interval '1 month'",
			"now() - interval '30000 days'", "now() + interval '50000 days'", "now() - '1 hour'", "now() - (now() - @)", "now() - NULL::interval", "now() - (timestamptz @ - timestamptz @)",
			"date_trunc('hour', now())", "@::date", "'today'", "'now'", "'January 8 2027'")
	}
	term := func() string {
		return one("time "+one("<", "<=", ">", ">=", ">", "=", "<>")+" "+limit(), "time > "+limit(), "time "+one("", "", "NOT ")+"BETWEEN "+one("", "", "SYMMETRIC ")+limit()+" AND "+limit(),
			one("status >= 500", "ok", "s LIKE 'a%'", "false", "NULL", "n / 100 > 4", "(a = 1 AND time < now())", "(a = 1 OR time < now())", "NOT time < @", "sent > @", "'t'"))
	}
	moment := func() time.Time {
		return time.Unix(0, []int64{r.Int64N(sql.EventTimes.Max), 18e17 + r.Int64N(1e15)}[r.IntN(2)])
	}
	fill := func(text string) string {
		for strings.Contains(text, "@") {
			written := moment().In(time.FixedZone("", 3600*r.IntN(2))).Format(one(time.RFC3339Nano, time.RFC3339, time.DateTime, time.DateOnly))
			if r.IntN(20) == 0 {
				written = one("9999-01-01", "1900-01-01", "2027-02-30", "2027-1-8 9:00", "2027-01-08 24:00:00")
			}
			text = strings.Replace(text, "@", "'"+written+"'", 1)
		}
		return text
	}
	compared := 0
	for range 3000 {
		where := []string{term(), term(), term()}[:1+r.IntN(3)]
		text := fmt.Sprintf(one("SELECT count(*) FROM d WHERE %s", "SELECT * FROM d WHERE %s ORDER BY time DESC LIMIT 5", "SELECT now(), max(time) FROM d WHERE %s",
			"SELECT date_bin('1 minute', time, @), sum(n) FROM d WHERE %s GROUP BY 1", "SELECT count(*) FILTER (WHERE time > 'yesterday') FROM d WHERE %s",
			"SELECT s AS time, avg(n) FROM d WHERE %s GROUP BY 1 HAVING count(*) > 3 ORDER BY 2"), strings.Join(where, " AND "))
		first := fill(text)
		sliding := slidingOf(first)
		for _, again := range []string{first, fill(text), fill(text)} {
			now := moment().UnixNano()
			if sliding == nil || sliding.At(now, parse.TemplateOf(again)) == nil {
				continue
			}
			statement, _ := parse.Query(again)
			want, err := planner.Plan(statement, nil, now)
			if err != nil {
				t.Fatalf("%s has a plan, but Bind says: %v", again, err)
			}
			if got := sliding.At(now, parse.TemplateOf(again)); planText(got) != planText(want) {
				t.Fatalf("%s\n got %s\nwant %s", again, planText(got), planText(want))
			}
			compared++
		}
	}
	if compared < 500 {
		t.Errorf("only %d plans were compared", compared)
	}
}

func TestAlertsAndPanelsSlide(t *testing.T) {
	for _, text := range []string{
		"SELECT count(*) FROM d",
		"SELECT http.route, count(*) FROM d WHERE time > now() - interval '5 minutes' AND time <= now() AND level = 'warn' GROUP BY 1",
		"SELECT date_bin('1 minute', time, '1970-01-01'), avg(n) FROM d WHERE time >= '2027-01-08T09:02:01.462Z' AND time < '2027-01-08T09:17:01.462Z' GROUP BY 1",
		`SELECT count(*) FROM d WHERE "time" BETWEEN '2027-01-08T09:02:01Z' AND '2027-01-08T09:17:01Z'`,
	} {
		if s := slidingOf(text); s == nil || s.At(18e17, parse.TemplateOf(text)) == nil {
			t.Errorf("%s is planned at every refresh", text)
		}
	}
}

func BenchmarkRefreshingAPlan(b *testing.B) {
	const text = "SELECT service, count(*) FILTER (WHERE status >= 500) / count(*) FROM d WHERE time > now() - interval '5 minutes' AND region = 'a' GROUP BY 1"
	parsed, sliding := parse.TemplateOf(text).Parse(), slidingOf(text)
	b.Run("bind", func(b *testing.B) {
		for b.Loop() {
			_, _ = planner.Plan(parse.TemplateOf(text).Fill(parsed), nil, 18e17)
		}
	})
	b.Run("slide", func(b *testing.B) {
		for b.Loop() {
			sliding.At(18e17, parse.TemplateOf(text))
		}
	})
}
