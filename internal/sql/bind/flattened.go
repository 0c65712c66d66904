package bind

import (
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
	"github.com/lanternwatch/shardlog/internal/sql/jsontext"
)

// An event's nested objects are stored as fields with dotted names. So in
// attrs->'user', attrs may be a string that holds JSON, or there may be a field
// attrs.user, or fields such as attrs.user.id. Which it is can differ from event
// to event, and the plan tries each.

// fieldPath is a field followed by constant keys.
type fieldPath struct {
	field string
	keys  []string
}

func (p fieldPath) with(key string) fieldPath {
	return fieldPath{p.field, append(slices.Clip(p.keys), key)}
}

func (p fieldPath) dotted() string { return strings.Join(append([]string{p.field}, p.keys...), ".") }

// useAsObject notes that the field just named may be an object, which is known if any of its members is.
func (b *builder) useAsObject(field *sql.Expr) string {
	if b.inDelete {
		b.Fail("JSON operators are not allowed on a field in a delete; name a member with dots, as in %s.id", sql.Abbreviate(field.Name))
	}
	b.noteObject(field.Name)
	return field.Name
}

func (b *builder) noteObject(field string) {
	if b.objects == nil {
		b.objects = map[string]bool{}
	}
	b.objects[field] = true
}

// NamedWithObjects returns a plan's Named, in which a field that is read as JSON
// gives way to a DerivedHasMembers. It stays too if the plan also reads it plainly,
// since that gives NULL for an object, and the answer must say so.
func (b *builder) NamedWithObjects(plan *sql.Plan) []string {
	if b.objects == nil {
		return plan.Named
	}
	plain, seen := map[string]bool{}, map[*sql.Expr]bool{}
	var visit func(e *sql.Expr)
	visit = func(e *sql.Expr) {
		if e == nil || seen[e] || readsAsObject(e) {
			return
		}
		if e.IsCall(functions.RewrittenNumber.Name) {
			visit(e.Args[0]) // The other argument is the text that this one is read from.
			return
		}
		seen[e], plain[e.Name] = true, plain[e.Name] || e.IsField()
		for _, arg := range e.Args {
			visit(arg)
		}
	}
	visit(plan.Filter)
	for _, key := range plan.Keys {
		visit(key)
	}
	for _, agg := range plan.Aggs {
		visit(agg.Arg)
		visit(agg.Filter)
		visit(agg.Weight)
	}
	var named []string
	for _, name := range plan.Named {
		if plain[name] || !b.objects[name] {
			named = append(named, name)
		} else {
			named = append(named, sql.Derived{Kind: sql.DerivedHasMembers, Argument: name}.Name())
		}
	}
	return named
}

// memberAt returns, as JSON, the field of this name or else the object that its members were flattened from.
func (b *builder) memberAt(name string) *sql.Expr {
	return b.coalesce(b.call("field_to_json", functions.FieldAsJSON, b.Field(name)), b.rebuilt(name))
}

// rebuilt returns the object that was flattened into the fields under a name.
func (b *builder) rebuilt(name string) *sql.Expr {
	return b.withCaveat(b.derived(sql.Derived{Kind: sql.DerivedObject, Argument: name}, sql.JSONB), rebuiltObject)
}

// atPath returns the JSONB at a path.
func (b *builder) atPath(p fieldPath) *sql.Expr { return b.located(p, sql.JSONB) }

// located is atPath for either kind of JSON.
func (b *builder) located(p fieldPath, kind sql.DeclaredKind) *sql.Expr {
	quotedKeys := sql.Map(p.keys, jsontext.Quote)
	inText := b.call("parse_json", functions.ParseJSON(p.keys), b.Field(p.field), b.constant(value.String(strings.Join(quotedKeys, "."))))
	if kind == sql.JSON {
		inText = b.withCaveat(inText, functions.RewrittenNumber, b.Field(p.field))
	}
	flattened := b.rebuilt(p.field)
	if len(p.keys) > 0 {
		flattened = b.memberAt(p.dotted())
	}
	e := b.DeclareAs(b.coalesce(flattened, inText), kind)
	if b.paths == nil {
		b.paths = map[*sql.Expr]fieldPath{}
	}
	b.paths[e] = p
	return e
}

// castToJSON is asJSON to the given kind.
func (b *builder) castToJSON(e *sql.Expr, kind sql.DeclaredKind) *sql.Expr {
	text := e
	e = b.asJSON(text)
	path, isInField := b.paths[e]
	if isInField {
		return b.located(path, kind)
	}
	if kind == sql.JSON && !text.IsStructured() {
		e = b.withCaveat(e, functions.RewrittenNumber, text)
	}
	return b.DeclareAs(e, kind)
}

// unlessFlattened gives ifFlattened where the object at a path was flattened, and
// otherwise general. It spares putting the object together, and finds keys that have dots.
func (b *builder) unlessFlattened(p fieldPath, ifFlattened, general *sql.Expr) *sql.Expr {
	exists := b.derived(sql.Derived{Kind: sql.DerivedHasMembers, Argument: p.dotted()}, sql.Undeclared)
	return b.choose([]*sql.Expr{exists}, []*sql.Expr{ifFlattened, general})
}

// hasKey is the operator ?.
func (b *builder) hasKey(e, key *sql.Expr) *sql.Expr {
	general := b.call("json_has", functions.JSONHas, b.regroupedForKey(e, key), key)
	path, isInField := b.paths[e]
	if !isInField || !isText(key) {
		return general
	}
	name := path.with(key.Value.Str()).dotted()
	has := b.logic(sql.OpOr, b.not(b.isNull(b.Field(name))), b.not(b.isNull(b.derived(sql.Derived{Kind: sql.DerivedHasMembers, Argument: name}, sql.Undeclared))))
	return b.unlessFlattened(path, has, general)
}

// contains is the operator @> for JSON.
func (b *builder) contains(whole, part *sql.Expr) *sql.Expr {
	if whole.Dotted || part.Dotted {
		return b.call("dotted_contains", functions.DottedContains, whole, part)
	}
	general := b.call("json_contains", functions.JSONContains, whole, part)
	path, isInField := b.paths[whole]
	if !isInField || !isText(part) || jsontext.KindOf(part.Value.Str()) != jsontext.Object {
		return general
	}
	return b.unlessFlattened(path, b.logic(sql.OpAnd, b.membersContain(nil, path, part.Value.Str())...), general)
}

// membersContain appends a test of the flattened object at a path for each leaf of a constant object.
func (b *builder) membersContain(tests []*sql.Expr, p fieldPath, object string) []*sql.Expr {
	for key, wanted := range jsontext.Members(object) {
		if jsontext.KindOf(wanted) == jsontext.Object && wanted != "{}" {
			tests = b.membersContain(tests, p.with(key), wanted)
			continue
		}
		test := b.call("json_member_contains", functions.JSONContainsNested, b.memberAt(p.with(key).dotted()), b.constant(value.String(wanted)))
		tests = append(tests, b.coalesce(test, b.constant(value.Bool(false))))
	}
	return tests
}

// derived returns the expression that reads d.
func (b *builder) derived(d sql.Derived, kind sql.DeclaredKind) *sql.Expr {
	result := tBool
	if d.Kind == sql.DerivedObject || d.Kind == sql.DerivedEvent {
		result = tString
	}
	same := func(v, _, _ value.Value) value.Value { return v }
	return b.call("derived", &sql.Function{Params: takes(tAny), Result: result, Declares: sql.Always(sql.Declared{Kind: kind}), Eval: same}, b.Field(d.Name()))
}

// NoMembersOfKeys is for the result part of a grouped plan, where a field that is a key may be
// read as JSON. It is then just that key's value, so the members that it might have been
// flattened into are NULL. They are added to over, unless the statement names them itself.
func (b *builder) NoMembersOfKeys(keys []*sql.Expr, named []string, over map[*sql.Expr]*sql.Expr) {
	for _, key := range keys {
		if !key.IsField() || !b.objects[key.Name] {
			continue
		}
		b.Work(len(b.nodes))
		for _, e := range b.nodes {
			name := e.Name
			if derived, isDerived := sql.DerivedOf(name); isDerived && !derived.ReadsAnyField() {
				name = derived.Argument + "."
			}
			if e.IsField() && over[e] == nil && strings.HasPrefix(name, key.Name+".") && !slices.Contains(named, e.Name) {
				over[e] = &sql.Expr{Op: sql.OpConst}
			}
		}
	}
}
