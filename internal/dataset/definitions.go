package dataset

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"unicode"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
)

// Definitions are in each of a dataset's shards, and in the home shard's reply to each query.
const maxDerivedFields, maxDerivedBytes, maxDefinedNameBytes = 64, 8 << 10, 256

// DefinitionsOf decodes a dataset's.
func DefinitionsOf(stored shard.Definitions) parse.Definitions {
	d := parse.Definitions{Weight: stored.Weight}
	_ = json.Unmarshal([]byte(stored.Derived), &d.Derived) // encodeDerived wrote it
	return d
}

func encodeDerived(derived map[string]string) string {
	if len(derived) == 0 {
		return ""
	}
	var text strings.Builder
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(derived) // they are strings
	return strings.TrimSpace(text.String())
}

func checkDefinedName(name string) error {
	if name == "" || name == sql.TimeField || len(name) > maxDefinedNameBytes || strings.ContainsFunc(name, unicode.IsControl) {
		return apierr.New(apierr.BadRequest, "%.80q can't be the name of a derived field or a weight", name)
	}
	return nil
}

// checkDefinitions refuses those of a change that no dataset could have.
func (c *Client) checkDefinitions(ctx context.Context, id shard.DatasetID, ch Change) error {
	if len(ch.Derived) > maxDerivedFields || len(encodeDerived(ch.Derived)) > maxDerivedBytes {
		return apierr.New(apierr.BadRequest, "a dataset may have %d derived fields, of %d bytes in all", maxDerivedFields, maxDerivedBytes)
	}
	if ch.Weight != nil && *ch.Weight != "" {
		if err := checkDefinedName(*ch.Weight); err != nil {
			return err
		}
	}
	for _, name := range slices.Sorted(maps.Keys(ch.Derived)) {
		if err := checkDefinedName(name); err != nil {
			return err
		}
		err := c.Planning(ctx, id.Tenant, func() error {
			_, _, err := planner.DerivedField(parse.Definitions{Derived: ch.Derived}, name, nil)
			return err
		})
		if apierr.Is(err, apierr.BadQuery) {
			return apierr.New(apierr.BadQuery, "cannot derive %q: %s", name, apierr.From(err).Message)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkDerivedNames refuses a new one that would hide a field of the events.
func (c *Client) checkDerivedNames(ctx context.Context, id shard.DatasetID, s shard.Metadata, ch Change) error {
	before := DefinitionsOf(s.Settings.Definitions).Derived
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(ch.Derived)), func(name string) bool { return before[name] != "" })
	if !s.Exists || len(names) == 0 {
		return nil
	}
	known := Fields{}
	if err := c.askFields(ctx, c.Layout.ReadSet(id, s.Span), shard.AskFields{Dataset: id, Names: names}, known); err != nil {
		return err
	}
	if i := slices.IndexFunc(names, func(name string) bool { return known[name]&^shard.Unlisted != 0 }); i >= 0 {
		return apierr.New(apierr.BadRequest, "the dataset's events have a field %q: give the derived one another name", names[i])
	}
	return nil
}

// RefuseDerived refuses a condition that names a derived field, for calls that read only what events hold. A delete's
// condition lasts until its events are erased, and must not change meaning meanwhile.
func RefuseDerived(stored shard.Definitions, named []string) error {
	derived := DefinitionsOf(stored).Derived
	for _, name := range named {
		if object, isObject := sql.DerivedOf(name); isObject {
			name = object.Argument
		}
		if text, isDerived := derived[name]; isDerived {
			return apierr.New(apierr.BadQuery, "%q is a derived field, which this call can't use: write out (%.200s)", name, text)
		}
	}
	return nil
}
