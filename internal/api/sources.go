package api

import (
	"context"
	"net/http"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/access"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// The headers of a source's batch.
const (
	sourceHeader   = "Shardlog-Source"
	offsetsHeader  = "Shardlog-Offsets"
	metadataHeader = "Shardlog-Source-Metadata"
	followsHeader  = "Shardlog-Source-Follows"
)

const (
	sourcePath     = "/v1/datasets/{dataset}/sources/{source...}"
	maxSourceBytes = 512
	// fileSourcePrefix begins the names that `shardlog send` gives to files. Only their outlines expire.
	fileSourcePrefix = "shardlog-send:"
	// fileSamplePrefix begins the metadata by which it knows an edited copy of a file.
	fileSamplePrefix = "sample"
	// readSourceTimeout is about how long a change of width may keep a source moving.
	readSourceTimeout = 10 * time.Second
)

// checkSourceName refuses a name that no URL's path could hold. A sender could not read its offsets, and would take it for new.
func checkSourceName(name string) error {
	if name == "" || len(name) > maxSourceBytes || path.Clean("/"+name) != "/"+name {
		return apierr.New(apierr.BadRequest, `a source's name has 1 to %d bytes, and no part of it between slashes may be empty, "." or ".."`, maxSourceBytes)
	}
	return nil
}

func isPrintable(text string, mostBytes int) bool {
	return len(text) <= mostBytes && !strings.ContainsFunc(text, func(r rune) bool { return r < ' ' || r > '~' })
}

// sourceOf returns the source that a batch names and its place there, or nil if it names none.
func sourceOf(h http.Header) (name string, o *shard.Offsets, err error) {
	given := 0
	for _, header := range [...]string{sourceHeader, offsetsHeader, metadataHeader, followsHeader} {
		if len(h[header]) > 1 {
			return "", nil, apierr.New(apierr.BadRequest, "%s is given twice", header)
		}
		given += len(h[header])
	}
	if given == 0 {
		return "", nil, nil
	}
	if h[sourceHeader] == nil || h[offsetsHeader] == nil {
		return "", nil, apierr.New(apierr.BadRequest, "a source's batch needs both %s and %s", sourceHeader, offsetsHeader)
	}
	name = h.Get(sourceHeader)
	o = &shard.Offsets{Metadata: h.Get(metadataHeader), Continues: h[followsHeader] != nil, Expires: strings.HasPrefix(name, fileSourcePrefix)}
	from, to, _ := strings.Cut(h.Get(offsetsHeader), "-")
	o.From, err = strconv.ParseUint(from, 10, 64)
	if err == nil {
		o.To, err = strconv.ParseUint(to, 10, 64)
	}
	if err != nil || o.To < o.From {
		return "", nil, apierr.New(apierr.BadRequest, "%s must be two whole numbers, FROM-TO, where TO is the first offset after the batch", offsetsHeader)
	}
	if !isPrintable(o.Metadata, shard.MaxSourceMetadata) {
		return "", nil, apierr.New(apierr.BadRequest, "%s may have %d characters of printable ASCII", metadataHeader, shard.MaxSourceMetadata)
	}
	if follows := h.Get(followsHeader); o.Continues && follows != "*" {
		o.Follows = shard.MetadataHash(follows)
	}
	return name, o, checkSourceName(name)
}

// routeSourceReads is for ingest nodes as well as query nodes, since a sender may know only the former.
func (s *server) routeSourceReads() {
	s.handleGrantOfAny("GET "+sourcePath, []access.Scope{access.Ingest, access.Query}, s.readSource)
	s.handleGrantOfAny("GET /v1/datasets/{dataset}/file-samples", []access.Scope{access.Ingest, access.Query}, s.listFileSamples)
}

func (s *server) listFileSamples(r *http.Request, grant control.Grant) (any, error) {
	id := shard.DatasetID{Tenant: grant.Tenant.ID, Name: r.PathValue("dataset")}
	if err := writer.CheckName(id.Name); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(r.Context(), readSourceTimeout)
	defer cancel()
	sources, origin, err := writer.ListSources(ctx, s.Log, shard.Layout{Shards: uint32(s.Cluster.Shards)}, id)
	if err != nil {
		return nil, apierr.New(apierr.Unavailable, "a shard of the dataset does not answer: %v", err)
	}
	samples := []string{}
	if origin != "" {
		samples = append(samples, origin)
	}
	for _, source := range sources {
		if metadata := source.Last().Metadata; source.Expires && strings.HasPrefix(metadata, fileSamplePrefix) {
			samples = append(samples, metadata)
		}
	}
	return map[string][]string{"samples": samples}, nil
}

func (s *server) readSource(r *http.Request, grant control.Grant) (any, error) {
	id := shard.DatasetID{Tenant: grant.Tenant.ID, Name: r.PathValue("dataset")}
	if err := writer.CheckName(id.Name); err != nil {
		return nil, err
	}
	if err := checkSourceName(r.PathValue("source")); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(r.Context(), readSourceTimeout)
	defer cancel()
	source, err := writer.ReadSource(ctx, s.Log, shard.Layout{Shards: uint32(s.Cluster.Shards)}, id, shard.SourceKey(r.PathValue("source")))
	if err == writer.ErrNoSource {
		return nil, err
	} else if err != nil {
		return nil, apierr.New(apierr.Unavailable, "the source's shard does not answer: %v", err)
	}
	var started time.Time
	if r.URL.Query().Get("started") == "true" {
		started = source.Started.Std()
	}
	type gap struct {
		From uint64 `json:"from"`
		To   uint64 `json:"to"`
	}
	return struct {
		apierr.Offsets
		Metadata string    `json:"metadata,omitempty"`
		Gap      gap       `json:"gap,omitzero"`
		Started  time.Time `json:"started,omitzero"`
	}{apierr.Offsets{First: source.First, Next: source.Last().Next}, source.Last().Metadata, gap(source.Gap()), started}, nil
}

func (s *server) forgetSource(r *http.Request, t control.Grant) (any, error) {
	if err := checkSourceName(r.PathValue("source")); err != nil {
		return nil, err
	}
	return done{}, s.Writes.ForgetSource(r.Context(), ingestTenant(t), r.PathValue("dataset"), r.PathValue("source"))
}
