package drive

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/lanternwatch/shardlog/bench/oracle"
	"github.com/lanternwatch/shardlog/test/check/history"
)

// statusOfState gives a PostgreSQL error, by its class or in full, the status that the judge knows it by.
var statusOfState = map[string]int{"28": 401, "42P01": 404, "53": 429, "57": 504, "58": 503, "08": 503}

// readByPostgres asks over the PostgreSQL wire, where positions come as a notice and a partial answer is an error.
func (d *Driver) readByPostgres(rng *rand.Rand, l *lane) {
	node := oneOf(rng, d.cfg.Query...)
	if node.Postgres == "" {
		return
	}
	op := history.Op{Kind: history.Read, Protocol: "postgres", Dataset: l.index, Node: node.Name, Query: d.anyQuery(rng, l), Sent: d.record.Now()}
	answer, err := askPostgres(node, l, l.SQL(op.Query), rng.IntN(2) == 0)
	op.Returned = d.record.Now()
	switch refusal, refused := errors.AsType[*pgconn.PgError](err); {
	case err == nil:
		op.Status, op.Answer = http.StatusOK, answer
	case refused:
		op.Status = cmp.Or(statusOfState[refusal.Code], statusOfState[refusal.Code[:2]], http.StatusInternalServerError)
		op.Code, op.Message, op.RetryAfter = refusal.Code, refusal.Message, true
	default:
		op.Message = err.Error()
	}
	d.record.Add(&op)
}

func askPostgres(node Node, l *lane, sql string, extended bool) (*oracle.Answer, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 8*time.Second)
	defer cancel()
	cfg, err := pgconn.ParseConfig(fmt.Sprintf("postgres://%s@%s/shardlog?sslmode=disable", l.Tenant, node.Postgres))
	if err != nil {
		return nil, err
	}
	answer := new(oracle.Answer)
	cfg.Password, cfg.OnNotice = l.token, func(_ *pgconn.PgConn, n *pgconn.Notice) {
		for _, text := range []string{n.Message, n.Detail} {
			if at := strings.Index(text, `{"positions"`); at >= 0 {
				_ = json.Unmarshal([]byte(text[at:]), answer) // the judge notices missing positions
			}
		}
	}
	conn, err := pgconn.ConnectConfig(ctx, cfg)
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	var result *pgconn.Result
	if extended {
		result = conn.ExecParams(ctx, sql, nil, nil, nil, nil).Read()
	} else if results, err := conn.Exec(ctx, sql).ReadAll(); err != nil {
		return nil, err
	} else {
		result = results[0]
	}
	answer.Rows = rowsAsJSON(result)
	return answer, result.Err
}

// rowsAsJSON writes a result as the HTTP API would.
func rowsAsJSON(result *pgconn.Result) json.RawMessage {
	rows := make([][]any, len(result.Rows))
	for i, row := range result.Rows {
		for j, text := range row {
			rows[i] = append(rows[i], cellAsJSON(result.FieldDescriptions[j].DataTypeOID, text))
		}
	}
	text, _ := json.Marshal(rows) // the judge notices unreadable rows
	return text
}

func cellAsJSON(oid uint32, text []byte) any {
	switch {
	case text == nil:
		return nil
	case oid == pgtype.BoolOID:
		return string(text) == "t"
	case oid == pgtype.TimestamptzOID:
		t, _ := time.Parse("2006-01-02 15:04:05.999999999-07", string(text))
		return t.UTC()
	case oid == pgtype.TextOID:
		return string(text)
	}
	return json.Number(text)
}
