// Package promql holds a real cluster to Prometheus: to its suite of PromQL, and to a real server's answers.
// It is a module of its own, so that the suite is no dependency of the product.
package promql

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/promqltest"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/util/teststorage"

	"github.com/lanternwatch/shardlog/test/harness"
	"github.com/lanternwatch/shardlog/test/standin"
)

func TestMain(m *testing.M) { harness.Main(m) }

// The cluster refuses native histograms and start timestamps by name. A case is left out just if Prometheus's own engine gives
// another answer without those two, so the cluster has no say in which cases it must pass.

// leastRun guards against a change that leaves out more.
const leastRun = 1370

func TestPromQLSuite(t *testing.T) {
	c := harness.Start(t, "--query", "1", "--log", "1", "--blob", "1", "--replicas", "1", "--shards", "4", "--hurry")
	out, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/prometheus/prometheus").Output()
	if err != nil {
		t.Fatal(err)
	}
	files, _ := filepath.Glob(filepath.Join(strings.TrimSpace(string(out)), "promql/promqltest/testdata/*.test"))
	var run, leftOut atomic.Int64
	t.Cleanup(func() {
		t.Logf("%d cases were run, and %d left out", run.Load(), leftOut.Load())
		if run.Load() < leastRun && !t.Failed() && !strings.Contains(flag.Lookup("test.run").Value.String(), "/") {
			t.Errorf("fewer than %d were run", leastRun)
		}
	})
	for i, file := range files {
		script, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		token := c.Tenant(fmt.Sprint("t", i))
		t.Run(filepath.Base(file), func(t *testing.T) {
			t.Parallel()
			s := newSuite(t, api{url: c.URL, token: token})
			for _, command := range commandsOf(string(script)) {
				switch {
				case strings.TrimSpace(command) == "clear":
					s.clear(t)
				case strings.HasPrefix(command, "load"):
					s.run(t, command, s.full)
				case s.agrees(t, command, s.plain):
					run.Add(1)
					s.run(t, command, engineFunc(s.cluster.ask))
				case s.agrees(t, command, s.dropsNamesLate):
					run.Add(1)
					late := s.cluster
					late.feature = "promql-delayed-name-removal"
					s.run(t, command, engineFunc(late.ask))
				default:
					leftOut.Add(1)
					t.Log("left out:", strings.SplitN(command, "\n", 2)[0])
				}
			}
		})
	}
}

var (
	comments      = regexp.MustCompile(`(?m)^[ \t]*#.*$`)
	commandStarts = regexp.MustCompile(`(?m)^[ \t]*(load|clear|eval)(_\w+)?( |$)`)
)

func commandsOf(script string) (commands []string) {
	script = comments.ReplaceAllString(script, "")
	starts := append(commandStarts.FindAllStringIndex(script, -1), []int{len(script)})
	for i, start := range starts[:len(starts)-1] {
		commands = append(commands, strings.TrimSpace(script[start[0]:starts[i+1][0]]))
	}
	return commands
}

// A suite is the storage that the commands of one file go to. It loads three: the cluster, and those of two local engines.
type suite struct {
	// Storage has all that was loaded, and floats only what has none of those.
	storage.Storage
	floats                      storage.Storage
	full, plain, dropsNamesLate *promql.Engine
	cluster                     api
	datasets                    int
}

func newSuite(t *testing.T, cluster api) *suite {
	s := &suite{cluster: cluster, full: promqltest.NewTestEngine(t, false, 0, promqltest.DefaultMaxSamplesPerQuery)}
	options := promql.EngineOpts{
		MaxSamples: promqltest.DefaultMaxSamplesPerQuery, Timeout: harness.Patience, EnableAtModifier: true, EnableNegativeOffset: true,
		NoStepSubqueryIntervalFn: func(int64) int64 { return time.Minute.Milliseconds() }, Parser: parser.NewParser(promqltest.TestParserOpts),
	}
	s.plain = promqltest.NewTestEngineWithOpts(t, options)
	options.EnableDelayedNameRemoval = true
	s.dropsNamesLate = promqltest.NewTestEngineWithOpts(t, options)
	s.clear(t)
	return s
}

func (s *suite) clear(t *testing.T) {
	if s.datasets > 0 {
		_, _ = s.Storage.Close(), s.floats.Close() // nothing is read from them again
	}
	s.datasets++
	s.cluster.dataset = fmt.Sprint("d", s.datasets)
	s.floats, s.Storage = teststorage.New(t), teststorage.New(t, func(o *tsdb.Options) {
		o.EnableSTStorage, o.FloatChunkEncoding, o.EnableHistogramSTEncoding = true, chunkenc.EncXOR2, true
	})
}

// Close does nothing, since a suite outlives each command.
func (s *suite) Close() error { return nil }

func (s *suite) run(t *testing.T, command string, engine promql.QueryEngine) {
	promqltest.RunTestWithStorage(t, command, engine, func(testing.TB) storage.Storage { return s })
}

func (s *suite) AppenderV2(ctx context.Context) storage.AppenderV2 {
	return &loader{AppenderV2: s.Storage.AppenderV2(ctx), floats: s.floats.AppenderV2(ctx), ctx: ctx, cluster: s.cluster}
}

type loader struct {
	storage.AppenderV2
	floats  storage.AppenderV2
	ctx     context.Context
	cluster api
	samples []standin.Sample
}

func (l *loader) Append(
	_ storage.SeriesRef, series labels.Labels, start, t int64, v float64, h *histogram.Histogram, fh *histogram.FloatHistogram, o storage.AppendV2Options,
) (storage.SeriesRef, error) {
	if h == nil && fh == nil {
		l.samples = append(l.samples, standin.Sample{Labels: series.Map(), Millis: t, Value: v})
		if _, err := l.floats.Append(0, series, 0, t, v, nil, nil, o); err != nil {
			return 0, err
		}
	}
	return l.AppenderV2.Append(0, series, start, t, v, h, fh, o)
}

// Commit sends the samples in two requests that overlap, as if one were a retry in other company.
func (l *loader) Commit() error {
	n := len(l.samples)
	for _, part := range [][]standin.Sample{l.samples[n/3:], l.samples[:2*n/3]} {
		if err := standin.WriteSamples(l.ctx, l.cluster.url, l.cluster.token, l.cluster.dataset, part...); err != nil {
			return err
		}
	}
	if err := l.floats.Commit(); err != nil {
		return err
	}
	return l.AppenderV2.Commit()
}

// agrees reports whether an engine, with only the floats, answers all of an eval command's queries as the suite's own does.
func (s *suite) agrees(t *testing.T, command string, engine *promql.Engine) bool {
	differ := false
	s.run(t, command, engineFunc(func(ctx context.Context, q question) *promql.Result {
		full := q.askLocally(ctx, s.full, s.Storage)
		differ = differ || outcomeOf(full) != outcomeOf(q.askLocally(ctx, engine, s.floats))
		return full
	}))
	return !differ
}
