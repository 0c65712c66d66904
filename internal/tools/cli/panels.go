package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// Only the web page writes a panel's real query. A probe is a query that fails where that one would: over the last hour, with no variable chosen.

// probe has either a query in SQL or one in PromQL.
type probe struct {
	subject string
	query   client.Query
	promql  client.PromQuery
}

func (p probe) run(ctx context.Context, api *client.Client) (warnings []string, err error) {
	if p.query.SQL == "" {
		answer, err := api.PromQL(ctx, p.promql)
		if err != nil {
			return nil, err
		}
		return answer.Warnings, nil
	}
	answer, err := api.Query(ctx, p.query)
	if err != nil {
		return nil, err
	}
	return answer.Warnings, nil
}

const lastHour = "time >= now() - interval '1 hour'"

// A language says what the page's macros stand for. They are left alone within its quotes and comments.
type language struct {
	tokens *regexp.Regexp
	macros map[string]string
}

var (
	panelSQL = language{
		regexp.MustCompile(`(?s)\b[eE]'(?:\\.|[^'\\])*'|'[^']*'|"[^"]*"|--[^\n]*|/\*.*?\*/|\$\$.*?\$\$|\$\w+`),
		map[string]string{"$range": "(" + lastHour + ")", "$from": "(now() - interval '1 hour')", "$to": "now()", "$step": "interval '60 seconds'", "$variables": "(true)"},
	}
	panelPromQL = language{
		regexp.MustCompile(`"(?:\\.|[^"\\])*"|'(?:\\.|[^'\\])*'|` + "`[^`]*`" + `|#.*|\$\w+`),
		map[string]string{"$range": "1h", "$step": "1m", "$variables": ""},
	}
)

func (l language) expand(text string) string {
	return l.tokens.ReplaceAllStringFunc(text, func(token string) string {
		if expanded, isMacro := l.macros[token]; isMacro {
			return expanded
		}
		return token
	})
}

type panelMeasure struct{ Measure, Of string }

type panelSearch struct {
	panelMeasure
	Dataset, Where, By string
	Also               []panelMeasure
	Filters            []struct{ Field string }
	ThenBy             []string `json:"then_by"`
	Columns            []string
	UnknownFields      string `json:"unknown_fields"`
}

// sql names each of the search's fields, and has its conditions in SQL.
func (s panelSearch) sql() string {
	fields, counts := slices.Concat([]string{s.By}, s.ThenBy, s.Columns), []string{"count(*)"}
	for _, filter := range s.Filters {
		fields = append(fields, filter.Field)
	}
	for _, m := range append(s.Also, s.panelMeasure) {
		if m.Measure == "ratio" {
			counts = append(counts, fmt.Sprintf("count(*) FILTER (WHERE (%s\n))", m.Of))
		} else if m.Measure != "" && m.Measure != "count" {
			fields = append(fields, m.Of)
		}
	}
	for _, field := range fields {
		if field != "" {
			counts = append(counts, "count("+parse.QuoteName(field)+")")
		}
	}
	where := cmp.Or(strings.TrimSpace(s.Where), "true")
	return fmt.Sprintf("SELECT %s FROM %s WHERE %s AND (%s\n)", strings.Join(counts, ", "), parse.QuoteName(s.Dataset), lastHour, where)
}

// probesOf returns one for each panel of a dashboard that has passed alert.CheckPanels, and for each variable on events.
func probesOf(document json.RawMessage) (probes []probe, err error) {
	var dashboard struct {
		Panels []struct {
			Title, SQL, PromQL, Dataset string
			Search                      panelSearch
		}
		Variables []struct{ Dataset, Field string }
	}
	err = json.Unmarshal(document, &dashboard)
	ofSamples := map[string]bool{}
	for i, panel := range dashboard.Panels {
		p := probe{subject: fmt.Sprintf("panels[%d] %q", i, panel.Title)}
		switch {
		case panel.PromQL != "":
			p.promql = client.PromQuery{Query: panelPromQL.expand(panel.PromQL), Dataset: panel.Dataset}
			ofSamples[cmp.Or(panel.Dataset, "metrics")] = true // which need not exist yet
		case panel.SQL != "":
			p.query.SQL = panelSQL.expand(panel.SQL)
		default:
			p.query = client.Query{SQL: panel.Search.sql(), AllowMisspeltFields: panel.Search.UnknownFields == "null"}
		}
		probes = append(probes, p)
	}
	for i, v := range dashboard.Variables {
		if !ofSamples[v.Dataset] {
			query := client.Query{SQL: panelSearch{Dataset: v.Dataset, By: v.Field}.sql()}
			probes = append(probes, probe{subject: fmt.Sprintf("variables[%d]", i), query: query})
		}
	}
	return probes, err
}
