// Package reference compares a real cluster's answers with a real PostgreSQL's
// over the same events:
//
//	pair := reference.Start(t)
//	pair.Load(t, "requests", "time timestamptz, service text, status bigint", events)
//	pair.MustAgree(t, "SELECT service, count(*) FROM requests GROUP BY 1")
//
// A package that uses it needs the TestMain of package harness.
package reference

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

// Pair is a cluster and a PostgreSQL server that hold the same events. It is
// safe for concurrent use.
type Pair struct {
	Cluster *harness.Cluster
	Token   string // of the tenant "acme"
	Client  *client.Client

	mu       sync.Mutex // guards postgres
	postgres *pgconn.PgConn
}

// Start starts both, the cluster with the given flags. It skips the test if
// PostgreSQL is not installed.
func Start(t testing.TB, flags ...string) *Pair {
	t.Helper()
	p := &Pair{postgres: StartPostgres(t)}
	p.Cluster = harness.Start(t, flags...)
	p.Token = p.Cluster.Tenant("acme")
	p.Client = p.Cluster.Client(p.Token)
	return p
}

// Event is the members of a JSON object. Give times to the microsecond, which
// is all that PostgreSQL keeps.
type Event = map[string]any

// Load makes a dataset and a table of one name, and puts the events in both.
// columns is as in CREATE TABLE, and each column takes the member of its name.
// The dataset gets its events in several batches over several shards, so that
// answers have to be merged.
func (p *Pair) Load(t testing.TB, name, columns string, events []Event) {
	t.Helper()
	_, err := p.Client.Configure(t.Context(), name, client.Settings{Partitions: 4})
	if err != nil {
		t.Fatal(err)
	}
	table := pgx.Identifier{name}.Sanitize()
	p.Exec(t, fmt.Sprintf("CREATE TABLE %s (%s)", table, columns))
	p.Append(t, name, events)
	p.Exec(t, "ANALYZE "+table)
}

// Append adds events to what Load has made.
func (p *Pair) Append(t testing.TB, name string, events []Event) {
	t.Helper()
	const batches = 7
	table := pgx.Identifier{name}.Sanitize()
	for batch := range slices.Chunk(events, len(events)/batches+1) {
		var body bytes.Buffer
		encoder := json.NewEncoder(&body)
		encoder.SetEscapeHTML(false)
		err := encoder.Encode(batch)
		if err != nil {
			t.Fatal(err)
		}
		p.Exec(t, fmt.Sprintf("INSERT INTO %s SELECT * FROM jsonb_populate_recordset(NULL::%[1]s, $1)", table), body.Bytes())
		_, err = p.Client.Send(t.Context(), name, client.Batch{Body: body.Bytes(), ContentType: client.JSON})
		if err != nil {
			t.Fatal(err)
		}
	}
}

// Exec runs a statement in PostgreSQL alone, with parameters as text.
func (p *Pair) Exec(t testing.TB, sql string, params ...[]byte) {
	t.Helper()
	result := p.askPostgres(t, sql, params...)
	if result.Err != nil {
		t.Fatalf("PostgreSQL: %.200s: %v", sql, result.Err)
	}
}

func (p *Pair) askPostgres(t testing.TB, sql string, params ...[]byte) *pgconn.Result {
	p.mu.Lock()
	defer p.mu.Unlock()
	result := p.postgres.ExecParams(t.Context(), sql, params, nil, nil, nil).Read()
	var refusal *pgconn.PgError
	if result.Err != nil && !errors.As(result.Err, &refusal) {
		t.Fatalf("PostgreSQL: %.200s: %v", sql, result.Err)
	}
	return result
}

// Verdict is how two answers compare.
type Verdict string

// The verdicts. Only Differs is a silent wrong result.
const (
	Agrees      Verdict = "agrees"
	Warned      Verdict = "differs with a warning"
	Refused     Verdict = "refused by Shardlog"
	NoReference Verdict = "refused by PostgreSQL"
	Differs     Verdict = "DIFFERS WITHOUT A WARNING"
)

// Query is a statement to compare.
type Query struct {
	SQL string
	// Postgres, if set, is what PostgreSQL is asked instead of SQL.
	Postgres string
	// Ordered has the rows compared in order. It needs an ORDER BY without ties.
	Ordered bool
	// AllDigits allows no difference in a column that is numeric in PostgreSQL.
	AllDigits bool
}

// Outcome is the result of a comparison.
type Outcome struct {
	Verdict Verdict
	Detail  string         // the first difference, or the refusal
	Answer  *client.Answer // nil if Shardlog refused
}

func (o Outcome) String() string { return fmt.Sprintf("%s: %s", o.Verdict, o.Detail) }

// Compare asks both. It fails the test only if either breaks down.
func (p *Pair) Compare(t testing.TB, q Query) Outcome {
	t.Helper()
	if q.Postgres == "" {
		q.Postgres = q.SQL
	}
	theirs := p.askPostgres(t, q.Postgres)
	ours, err := p.Client.Query(t.Context(), client.Query{SQL: q.SQL})
	var refusal *client.Error
	refused := errors.As(err, &refusal) && (refusal.Status == http.StatusBadRequest || refusal.Status == http.StatusUnprocessableEntity)
	switch {
	case err != nil && !refused:
		t.Fatalf("%s: %v", q.SQL, err)
	case theirs.Err != nil:
		return Outcome{Verdict: NoReference, Detail: theirs.Err.Error(), Answer: ours}
	case refused:
		return Outcome{Verdict: Refused, Detail: refusal.Message}
	}
	difference := firstDifference(ours, theirs, q)
	switch {
	case difference == "":
		return Outcome{Verdict: Agrees, Answer: ours}
	case len(ours.Warnings) > 0:
		return Outcome{Verdict: Warned, Detail: difference + "; " + strings.Join(ours.Warnings, "; "), Answer: ours}
	}
	return Outcome{Verdict: Differs, Detail: difference, Answer: ours}
}

// Judge compares some other system's answer to a query with PostgreSQL's. It returns the first difference, or "".
func (p *Pair) Judge(t testing.TB, q Query, answer *client.Answer) string {
	t.Helper()
	theirs := p.askPostgres(t, q.SQL)
	if theirs.Err != nil {
		t.Fatalf("PostgreSQL: %.200s: %v", q.SQL, theirs.Err)
	}
	return firstDifference(answer, theirs, q)
}

// MustAgree fails the test unless both answer sql with the same rows, in any order.
func (p *Pair) MustAgree(t testing.TB, sql string) {
	t.Helper()
	outcome := p.Compare(t, Query{SQL: sql})
	if outcome.Verdict != Agrees {
		t.Errorf("%s\n\t%s", sql, outcome)
	}
}
