package api

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/duration"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// The audit log is the control log's entries, merged by time with those of each dataset's home shard and each tenant's directory shard.

const (
	// maxDatasetEntries bounds the datasets' entries in one reply. The control log has its own bound.
	maxDatasetEntries = 2000
	auditTimeout      = 10 * time.Second
	auditCalls        = 64
)

type auditEntry struct {
	// Position is in the control log, or else in Shard's.
	Position logtypes.Position `json:"position"`
	Shard    *logtypes.Shard   `json:"shard,omitempty"`
	Time     time.Time         `json:"time"`
	Action   string            `json:"action"`
	Subject  string            `json:"subject"`
	Detail   string            `json:"detail"`
}

type auditReply struct {
	Entries []auditEntry `json:"entries"`
	// Dropped counts the entries that are no longer kept, or that the reply had no room for.
	Dropped       uint64           `json:"dropped"`
	MissingShards []logtypes.Shard `json:"missing_shards,omitempty"`
}

func (s *server) listAudit(r *http.Request, g control.Grant) (any, error) {
	err := s.View.Sync(r.Context())
	if err != nil {
		return nil, err
	}
	subject := r.URL.Query().Get("subject")
	changes, dropped := s.View.Audit()
	if g.TokenID != "" {
		if subject != "" && subject != g.Name {
			return nil, errOtherTenant
		}
		subject, changes, dropped = g.Name, control.EntriesOf(g.Name, changes), 0 // nobody counts those by tenant
	}
	isShown := func(shard.DatasetAuditEntry) bool { return true }
	if g.Datasets != nil {
		exists, err := s.Alerts.AuditFilter(r.Context(), g)
		if err != nil {
			return nil, err
		}
		changes, isShown = nil, func(e shard.DatasetAuditEntry) bool {
			if e.Object == nil {
				return g.Datasets.Has(e.Dataset.Name)
			}
			return exists(e.Object)
		}
	}
	reply := auditReply{Entries: []auditEntry{}, Dropped: uint64(dropped)}
	for _, e := range changes {
		if subject == "" || subject == e.Subject {
			reply.Entries = append(reply.Entries, auditEntry{Position: e.Position, Time: e.Time.Std(), Action: e.Action, Subject: e.Subject, Detail: e.Detail})
		}
	}
	tenant, isTenant := s.View.Tenant(subject)
	if subject == "" || isTenant {
		s.addDatasetEntries(r.Context(), cmp.Or(g.ID, tenant.ID), isShown, &reply)
	}
	if r.Context().Err() != nil {
		return nil, apierr.New(apierr.Unavailable, "the audit log was not read to its end")
	}
	slices.SortStableFunc(reply.Entries, func(a, b auditEntry) int { return a.Time.Compare(b.Time) })
	return reply, nil
}

// addDatasetEntries asks every shard for a tenant's entries, or with zero for those of all tenants.
func (s *server) addDatasetEntries(ctx context.Context, tenant shard.TenantID, isShown func(shard.DatasetAuditEntry) bool, reply *auditReply) {
	ctx, cancel := context.WithTimeout(ctx, auditTimeout)
	defer cancel()
	var mu sync.Mutex
	var latest []shard.DatasetAuditEntry
	// Once the reply is full, the shards that are still to be asked can leave out what is older than all of it.
	var since logtypes.Time
	var total uint64
	var calls errgroup.Group
	calls.SetLimit(auditCalls)
	for home := range logtypes.Shard(s.Cluster.Shards) {
		calls.Go(func() error {
			mu.Lock()
			q := shard.AskAudit{Tenant: tenant, Since: since, Limit: maxDatasetEntries}
			mu.Unlock()
			_, err := shard.Ask(ctx, s.Log, home, &q)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				reply.MissingShards = append(reply.MissingShards, home)
				return nil
			}
			total += q.Total
			latest = append(latest, q.Entries...)
			if len(latest) > maxDatasetEntries {
				slices.SortStableFunc(latest, func(a, b shard.DatasetAuditEntry) int { return cmp.Compare(a.Time, b.Time) })
				latest = latest[len(latest)-maxDatasetEntries:]
				since = latest[0].Time
			}
			return nil
		})
	}
	_ = calls.Wait() // no call returns an error
	slices.Sort(reply.MissingShards)
	reply.Dropped += total - uint64(len(latest))

	names := map[shard.TenantID]string{}
	for _, t := range s.View.Tenants() {
		names[t.ID] = t.Name
	}
	layout := shard.Layout{Shards: uint32(s.Cluster.Shards)}
	for _, e := range latest {
		name, exists := names[e.Dataset.Tenant]
		if !exists || !isShown(e) { // a dropped tenant's trails are being purged
			continue
		}
		home := layout.Home(e.Dataset)
		if e.Object != nil {
			home = layout.Directory(e.Dataset.Tenant)
		}
		action, detail := describeAuditEntry(e)
		reply.Entries = append(reply.Entries, auditEntry{e.Position, &home, e.Time.Std(), action, name, detail})
	}
}

func describeAuditEntry(e shard.DatasetAuditEntry) (action, detail string) {
	if o := e.Object; o != nil {
		return fmt.Sprint(map[bool]string{false: "put_", true: "delete_"}[o.Deleted], o.Object), fmt.Sprintf("%s=%s token=%s", o.Object, o.Name, o.Caller)
	}
	detail = fmt.Sprintf("dataset=%s token=%s", e.Dataset.Name, e.Caller)
	switch e.Action {
	case shard.AuditDelete:
		return "delete_events", detail
	case shard.AuditReplace:
		return "replace_events", detail
	case shard.AuditDrop:
		return "drop_dataset", detail
	}
	detail = fmt.Sprintf("%s partitions=%d autoscale=%t retention=%s erase_within=%s", detail,
		e.Width, e.Settings.Autoscale, duration.FormatLimit(e.Settings.Retention), duration.FormatLimit(e.Settings.ErasureBound()))
	if e.Settings.KeepsEqual {
		detail += " equal_requests=keep"
	}
	if d := e.Settings.Definitions; d.Derived != "" {
		detail += " derived=" + d.Derived
	}
	if d := e.Settings.Definitions; d.Weight != "" {
		detail += fmt.Sprintf(" weight=%q", d.Weight)
	}
	return "put_dataset", detail
}
