package query

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/query/leaf"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
)

// A query is planned by the definitions that its dataset had when this node last read it. The home shard's
// reply has those at the answer's own position, and the answer stands only if they are the same.

// maxDefinitionBytes bounds those that a node remembers.
const maxDefinitionBytes = 16 << 20

var errRedefined = errors.New("the dataset has other definitions than the query was planned by")

// definitions are a dataset's. They are never changed, and nil stands for none.
type definitions struct {
	parse.Definitions
	stored shard.Definitions
	exprs  map[string]*sql.Expr
	// fields are the events' own that the expressions name.
	fields []string
}

func (d *definitions) are(stored shard.Definitions) bool {
	return d == nil && stored == shard.Definitions{} || d != nil && d.stored == stored
}

// definitionsOf returns none for a dataset that is hidden from the caller, as for one that does not exist.
func (n *Node) definitionsOf(tenant Tenant, dataset string) *definitions {
	if !tenant.Datasets.Has(dataset) {
		return nil
	}
	d, _ := n.definitions.Get(shard.DatasetID{Tenant: tenant.ID, Name: dataset})
	return d
}

// definitionsFor returns those that a request is to be planned by. A composite statement's scans all take the statement's.
func (n *Node) definitionsFor(tenant Tenant, req *Request, dataset string) *definitions {
	if req.within != nil {
		return req.within.definitions[dataset]
	}
	return n.definitionsOf(tenant, dataset)
}

// noteDefinitions remembers those that a dataset's home shard has reported, and returns them.
func (n *Node) noteDefinitions(id shard.DatasetID, stored shard.Definitions) *definitions {
	d, _ := n.definitions.Get(id)
	if d.are(stored) {
		return d
	}
	d, bytes := nil, 64
	if !d.are(stored) {
		d = &definitions{Definitions: dataset.DefinitionsOf(stored), stored: stored, exprs: map[string]*sql.Expr{}}
		bytes += len(stored.Derived) * statementBytesPerChar
		for name := range d.Derived {
			e, fields, _ := planner.DerivedField(d.Definitions, name, nil) // a query that uses it is told what is wrong
			d.exprs[name], d.fields = e, append(d.fields, fields...)
		}
	}
	n.definitions.Put(id, d, bytes)
	return d
}

// forRequest leaves the weight out if that is turned off.
func (d *definitions) forRequest(req *Request) (own parse.Definitions) {
	if d != nil {
		own = d.Definitions
	}
	if req.Unweighted {
		own.Weight = ""
	}
	return own
}

// affect reports whether a plan that was made without them may not hold.
func (d *definitions) affect(req *Request, plan *sql.Plan) bool {
	if d == nil {
		return false
	}
	return d.forRequest(req).Weight != "" && plan.Grouped || slices.ContainsFunc(plan.Named, func(name string) bool {
		if object, isObject := sql.DerivedOf(name); isObject {
			name = object.Argument
		}
		return d.isDerived(name)
	})
}

func (d *definitions) isDerived(name string) bool { return d != nil && d.Derived[name] != "" }

// withTypeQuestions adds to a statement's qualified names, if it asks about any field's type, those that derived fields pass on.
func (d *definitions) withTypeQuestions(qualified map[string]string) map[string]string {
	if d != nil && slices.ContainsFunc(slices.Collect(maps.Keys(qualified)), sql.AsksType) {
		for _, field := range d.fields {
			qualified[sql.TypeQuestion+field] = field
		}
	}
	return qualified
}

// listDerived adds a dataset's derived fields to the known ones in a description of it.
func (n *Node) listDerived(id shard.DatasetID, reply *leaf.Reply) {
	d := n.noteDefinitions(id, reply.Home.Definitions)
	if d == nil {
		return
	}
	fields := map[string]shard.Types{}
	maps.Copy(fields, reply.Contents.Fields)
	for name, e := range d.exprs {
		fields[name] = shard.Boolean | shard.Number | shard.String
		for types, sole := range soleType {
			if e != nil && e.TypeOver(func(field string) value.Type { return soleType[reply.Contents.Fields[field]] }) == sole {
				fields[name] = types
			}
		}
	}
	reply.Contents.Fields = fields
}

// query answers a statement, or one scan of a composite one.
func (n *Node) query(ctx context.Context, tenant Tenant, req Request, readTimeout time.Duration) (*Answer, error) {
	for tries := 0; tries < maxResolutions; {
		answer, dataset, err := n.queryAsDefined(ctx, tenant, &req, readTimeout)
		if err == nil {
			return answer, nil
		}
		// Each replan adds options, of which there are only so many. A change of order is for the whole of a composite statement.
		if r, again := errors.AsType[*replan](err); again && (req.within == nil || r.byBytes == nil) {
			req.options = r.addTo(req.options)
			continue
		}
		tries++
		// Other definitions start the whole of a composite statement again.
		if req.within != nil || !errors.Is(err, errRedefined) && !n.refusedAsRedefined(ctx, tenant, dataset, req.definitions, err, readTimeout) {
			return nil, err
		}
	}
	return nil, apierr.New(apierr.Unavailable, "the dataset's definitions kept changing while the statement ran: try again")
}

// refusedAsRedefined reports whether a statement's error, which may be nil, could be the fault of the definitions
// that it was planned by, and the dataset now has others. A statement that fails has not seen its dataset's.
func (n *Node) refusedAsRedefined(ctx context.Context, tenant Tenant, dataset string, assumed *definitions, err error, readTimeout time.Duration) bool {
	if err == nil || dataset == "" {
		return false
	}
	_, isBad := errors.AsType[*sql.Error](err)
	if !isBad && !apierr.Is(err, apierr.BadQuery) && (assumed == nil || !slices.Contains(refusalsOfSize, n.classify(err).Code)) {
		return false
	}
	reply, _ := n.describe(ctx, tenant, dataset, readTimeout)
	return reply != nil && !assumed.are(reply.Home.Definitions)
}

var refusalsOfSize = []apierr.Code{apierr.QueryTooLarge, apierr.NumericOverflow}

// forPlanning returns what package relational must know of some datasets' definitions.
func forPlanning(all map[string]*definitions, req *Request) (weighted []string, derived map[string]map[string]*sql.Expr) {
	derived = map[string]map[string]*sql.Expr{}
	for name, d := range all {
		own := d.forRequest(req)
		if own.Weight != "" {
			weighted = append(weighted, name)
		}
		if len(own.Derived) > 0 {
			derived[name] = d.exprs
		}
	}
	return weighted, derived
}
