package alert

import (
	"bytes"
	"context"
	"encoding/json"
	"time"
	"unicode/utf8"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/rules"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// PutDashboard creates or replaces a dashboard, which is a JSON object whose panels and variables have only keys that the page knows.
func (s *Store) PutDashboard(ctx context.Context, by control.Grant, name string, document []byte) error {
	document = bytes.TrimSpace(document)
	if !json.Valid(document) || !utf8.Valid(document) || document[0] != '{' {
		return apierr.New(apierr.BadRequest, "a dashboard must be one JSON object")
	}
	fits := by.Tenant.Limits.Check(quota.DashboardBytes, int64(len(document))) == nil // or else setDashboard refuses it unread
	if fits {
		if err := checkDashboardKeys(document); err != nil {
			return err
		}
	}
	if fits && !dashboardExistsFor(string(document), by.Datasets) {
		return apierr.New(apierr.Forbidden, "the token is limited to %q, and the dashboard reads other datasets or has a statement that can't be read", by.Datasets)
	}
	return s.setDashboard(ctx, by, name, string(document), nil)
}

// DeleteDashboard deletes a dashboard.
func (s *Store) DeleteDashboard(ctx context.Context, by control.Grant, name string) error {
	return s.setDashboard(ctx, by, name, "", noDashboard(name))
}

func (s *Store) setDashboard(ctx context.Context, by control.Grant, name, document string, missing error) error {
	tenant := by.Tenant
	if err := checkName("dashboard", name); err != nil {
		return err
	}
	call, err := s.callOn(ctx, tenant, "dashboard", name, document)
	if err != nil {
		return err
	}
	return s.write(ctx, by, call, missing, func(ctx context.Context) (shard.Record, error) {
		if err := tenant.Limits.Check(quota.DashboardBytes, int64(len(document))); err != nil {
			return nil, err
		}
		q := rules.AskDashboards{Tenant: tenant.ID, Name: name}
		seen, err := s.ask(ctx, tenant.ID, &q)
		hidden := q.Document != "" && !dashboardExistsFor(q.Document, by.Datasets)
		if err != nil || q.Document == document || hidden && document == "" {
			return nil, err
		}
		if hidden {
			return nil, nameTaken("dashboard")
		}
		if err := checkRevision(ctx, "dashboard", DashboardRevision(q.Document)); err != nil {
			return nil, err
		}
		if q.Document == "" {
			err = tenant.Limits.Check(quota.Dashboards, int64(q.Count+1))
		}
		if err == nil {
			err = s.checkCapacity(ctx, tenant.ID, shard.StockDashboards, len(document)-len(q.Document))
		}
		return &shard.RuleRecord{Change: &rules.PutDashboard{Tenant: tenant.ID, Name: name, Seen: seen, Document: document}, Call: call}, err
	})
}

func noDashboard(name string) error {
	return apierr.New(apierr.NotFound, "there is no dashboard %q", name)
}

// Dashboard returns a dashboard as it was put.
func (s *Store) Dashboard(ctx context.Context, by control.Grant, name string) (json.RawMessage, error) {
	tenant := by.Tenant
	if err := checkName("dashboard", name); err != nil {
		return nil, err
	}
	q := rules.AskDashboards{Tenant: tenant.ID, Name: name}
	if _, err := s.ask(ctx, tenant.ID, &q); err != nil {
		return nil, err
	}
	if !dashboardExistsFor(q.Document, by.Datasets) {
		return nil, noDashboard(name)
	}
	return json.RawMessage(q.Document), nil
}

// ListedDashboard describes a dashboard.
type ListedDashboard struct {
	Name    string    `json:"name"`
	Bytes   uint64    `json:"bytes"`
	Updated time.Time `json:"updated"`
}

// Dashboards lists the dashboards that exist for a grant, by name.
func (s *Store) Dashboards(ctx context.Context, by control.Grant) ([]ListedDashboard, error) {
	tenant := by.Tenant
	q := rules.AskDashboards{Tenant: tenant.ID}
	_, err := s.ask(ctx, tenant.ID, &q)
	listed := []ListedDashboard{}
	for _, d := range q.Listed {
		if by.Datasets != nil {
			_, err := s.Dashboard(ctx, by, d.Name)
			if apierr.Is(err, apierr.NotFound) {
				continue
			} else if err != nil {
				return nil, err
			}
		}
		listed = append(listed, ListedDashboard{d.Name, d.Bytes, d.Updated.Std()})
	}
	return listed, err
}
