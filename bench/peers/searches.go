package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"maps"
	"math"
	"os"
	"regexp"
	"slices"
	"strings"
	"text/tabwriter"
	"unicode/utf8"
)

// logOptions compare searches of logs, in place of the comparison on narrow events.
type logOptions struct {
	Source    string `placeholder:"standard|messages|FILE" help:"Compare size and searches with ClickHouse's, and nothing else: on one tenant of the standard load, on the same with long messages, or on an NDJSON file with the fields time, service and message."`
	ID        string `default:"trace_id" help:"The file's field of ids."`
	Substring string `default:"deadline exceeded" help:"What to look for with LIKE and ILIKE."`
	Regexp    string `default:"(timeout|refused) .*[0-9]{4} ms" help:"What to look for with a regular expression."`
}

// A search is a query with its answer.
type search struct {
	query
	want int64
}

// searches looks for the id and the rarest word of one event, and for the service of the median size.
func (l *logs) searches(o logOptions) (all []search, err error) {
	add := func(name, sum, ours, theirs string, value func(*logEvent) int64) {
		s := search{query: query{name: name}}
		for i := range l.events {
			s.want += value(&l.events[i])
		}
		s.text[shardlogSQL] = "SELECT " + sum + " FROM events WHERE " + ours
		s.text[clickhouseSQL] = "SELECT " + strings.Replace(sum, "length", "lengthUTF8", 1) + " FROM events WHERE " + cmp.Or(theirs, ours)
		all = append(all, s)
	}
	count := func(name, ours, theirs string, match func(*logEvent) bool) {
		add(name, "count(*)", ours, theirs, func(e *logEvent) int64 { return map[bool]int64{true: 1}[match(e)] })
	}
	sample, sizes := &l.events[len(l.events)/3], map[string]int{}
	for i := range l.events {
		sizes[l.events[i].service]++
	}
	service := slices.SortedFunc(maps.Keys(sizes), func(a, b string) int { return cmp.Compare(sizes[a], sizes[b]) })[len(sizes)/2]
	sum, measure := "sum(bytes)", func(e *logEvent) int64 { return e.bytes }
	if l.columns["message"] != "" {
		sum, measure = "sum(length(message))", func(e *logEvent) int64 { return int64(utf8.RuneCountInString(e.message)) }
		pattern, err := regexp.Compile(o.Regexp)
		if err != nil {
			return nil, err
		}
		word, hasWord := l.rareWord()
		count("word", "search(message, "+quote(word)+")", "hasToken(lower(message), "+quote(word)+")", hasWord)
		count("LIKE", "message LIKE "+quote("%"+o.Substring+"%"), "", func(e *logEvent) bool { return strings.Contains(e.message, o.Substring) })
		count("ILIKE", "message ILIKE "+quote("%"+o.Substring+"%"), "", func(e *logEvent) bool {
			return strings.Contains(strings.ToLower(e.message), strings.ToLower(o.Substring))
		})
		count("regexp", "message ~ "+quote(o.Regexp), "match(message, "+quote(strings.ReplaceAll(o.Regexp, `\`, `\\`))+")",
			func(e *logEvent) bool { return pattern.MatchString(e.message) })
	}
	count("id", `"`+l.idField+`" = `+quote(sample.id), "", func(e *logEvent) bool { return e.id == sample.id })
	add("service", sum, "service = "+quote(service), "", func(e *logEvent) int64 { return map[bool]int64{true: measure(e)}[e.service == service] })
	return all, nil
}

func quote(s string) string { return "'" + strings.ReplaceAll(s, "'", "''") + "'" }

var longWord = regexp.MustCompile(`\b[0-9a-z]{8,}\b`)

// rareWord returns the rarest long word in some neighbouring messages, and a test for it.
func (l *logs) rareWord() (rarest string, has func(*logEvent) bool) {
	counts := map[string]int{}
	for _, e := range l.events[len(l.events)/3:][:20] {
		for _, word := range longWord.FindAllString(e.message, -1) {
			counts[word] = 0
		}
	}
	for word := range counts {
		for i := 0; i < len(l.events) && counts[word] < 1000; i++ {
			counts[word] += strings.Count(l.events[i].message, word)
		}
		if rarest == "" || counts[word] < counts[rarest] {
			rarest = word
		}
	}
	whole := regexp.MustCompile(`(^|[^0-9a-z])` + rarest + `($|[^0-9a-z])`)
	return rarest, func(e *logEvent) bool {
		lower := strings.ToLower(e.message)
		return strings.Contains(lower, rarest) && whole.MatchString(lower)
	}
}

func (o *options) runLogs(ctx context.Context) error {
	l, err := o.loadLogs()
	if err != nil {
		return err
	}
	searches, err := l.searches(o.Logs)
	if err != nil {
		return err
	}
	o.Systems = slices.DeleteFunc(o.Systems, func(name string) bool { return name != "shardlog" && !slices.Contains(queryPeers, name) })
	t := trial{options: o, events: len(l.events), requests: l.batches, logs: l, searches: searches, expected: map[string]table{}}
	t.expected[countAll.in(shardlogSQL, params{})] = table{"": whole(int64(t.events))}
	for _, s := range searches {
		log.Printf("%s: %d", s.text[shardlogSQL], s.want)
		t.expected[s.in(shardlogSQL, params{})] = table{"": whole(s.want)}
	}
	scores, failures := t.runAll(ctx)
	fmt.Printf("%d events, cores %s; every answer of these systems was checked\n", t.events, o.Cores)
	printSearches(os.Stdout, searches, scores)
	return errors.Join(append(failures, o.saveScores(scores))...)
}

// search runs each search with no column in the system's own memory, as the median of three, and then warm.
func (t *trial) search(ctx context.Context) error {
	for i := range t.searches {
		q := &t.searches[i].query
		var cold []cost
		for range 3 {
			if err := optional(ctx, t.forget); err != nil {
				return err
			}
			s, err := t.ask(ctx, q, t.params, false)
			if err != nil {
				return err
			}
			cold = append(cold, costOf(s.cpu, s.wall, 1))
		}
		slices.SortFunc(cold, func(a, b cost) int { return cmp.Compare(a.CPU, b.CPU) })
		t.Queries[q.name+" cold"] = cold[1]
		if err := t.firstTime(ctx, q); err != nil {
			return err
		}
	}
	return nil
}

// printSearches ends with Shardlog's processor time as a multiple of the best peer's. A peer keeps no
// columns in memory, so its better figure stands for both.
func printSearches(out io.Writer, searches []search, scores []score) {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprint(w, "CPU ms, cold/warm\tB/event\twith indexes\t")
	for _, q := range searches {
		fmt.Fprint(w, q.name, "\t")
	}
	var ours map[string]cost
	best := map[string]float64{}
	for _, s := range scores {
		fmt.Fprintf(w, "\n%s\t%.1f\t%.1f\t", s.Name, s.BytesPerEvent, s.IndexedBytesPerEvent)
		for _, q := range searches {
			cold, warm := s.Queries[q.name+" cold"].CPU, s.Queries[q.name].CPU
			fmt.Fprintf(w, "%.1f/%.1f\t", cold, warm)
			if s.Name == "shardlog" {
				ours = s.Queries
			} else {
				best[q.name] = min(cmp.Or(best[q.name], cold), cold, warm)
			}
		}
	}
	fmt.Fprintln(w)
	w.Flush()
	for _, state := range []string{" cold", ""} {
		mean, worst := 1.0, 0.0
		for _, q := range searches {
			ratio := ours[q.name+state].CPU / best[q.name]
			mean, worst = mean*math.Pow(ratio, 1/float64(len(searches))), max(worst, ratio)
		}
		if ours != nil && len(best) > 0 {
			fmt.Fprintln(out, verdict(mean < 1 && worst <= 2, unfinished(queryPeers, scores),
				fmt.Sprintf("searches%s take %.2fx ClickHouse's CPU (goal 1x), the worst %.2fx (goal 2x)", cmp.Or(state, " warm"), mean, worst)))
		}
	}
}
