package relational

import (
	"cmp"
	"context"
	"iter"
	"math/bits"
	"slices"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/grow"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/relational/catalog"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/bind"
	"github.com/lanternwatch/shardlog/internal/sql/jsontext"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

const (
	// maxRowsHandled bounds the rows that a statement's joins and functions go
	// through, which takes some seconds. Memory is bounded apart, by the Budget.
	maxRowsHandled = 100_000_000
	// maxScans bounds a statement's calls to its Source.
	maxScans = 1024
	// chargeUnit is the step in which memory is charged to the Budget.
	chargeUnit = 32 << 10
)

// execution is one run of a statement.
type execution struct {
	Request
	ctx   context.Context
	meter *sql.Meter

	registers []value.Value // by variable id
	warnings  sql.Warnings
	notes     []string // warnings that are sentences already

	planningSteps int
	rowsHandled   int64
	used, charged int64 // bytes
	longestKey    int
	longest       map[*sql.Expr]int // see chargeBuilt

	// The rest outlasts an attempt.
	results   map[string]*scanResult // of scans, by their text and parameters
	scanned   map[string]bool
	described map[string]*Dataset
	large     map[*pg.SubLink]bool // see largeSubquery
	listed    *catalog.Database
	onlyScan  bool
}

func newExecution(ctx context.Context, req Request) *execution {
	return &execution{Request: req, ctx: ctx, meter: sql.NewMeter(ctx), results: map[string]*scanResult{}, scanned: map[string]bool{},
		described: map[string]*Dataset{}, large: map[*pg.SubLink]bool{}}
}

// rowWork is about how many nanoseconds an operator spends on a row, apart from its expressions.
const rowWork = 32

// work counts so many nanoseconds of work. Now and then it lets other queries run, and stops if this one is cancelled.
func (x *execution) work(nanoseconds int) {
	if !x.meter.Spend(nanoseconds) {
		check(x.meter.Err())
	}
}

func (x *execution) yield() { x.work(rowWork) }

// countRow is called for each row that an operator makes or looks at again.
func (x *execution) countRow() {
	x.rowsHandled++
	if x.rowsHandled > maxRowsHandled {
		tooLarge("the query's joins, subqueries and functions go through more than %d rows; join on equal columns, or filter and aggregate first", maxRowsHandled)
	}
	x.yield()
}

func (x *execution) warn(sentence string) {
	if !slices.Contains(x.notes, sentence) {
		x.notes = append(x.notes, sentence)
	}
}

func (x *execution) fieldsOf(dataset string) map[string]value.Type {
	d := x.described[dataset]
	if d == nil {
		d = must(x.Source.Dataset(dataset))
		x.described[dataset] = d
		x.charge(int64(len(d.Fields)) * 2 * mapEntryBytes)
	}
	return d.Fields
}

// charge counts bytes as held, or as freed if the number is negative.
func (x *execution) charge(bytes int64) { check(x.reserve(bytes)) }

func (x *execution) reserve(bytes int64) error {
	x.used += bytes
	if want := (x.used + chargeUnit - 1) / chargeUnit * chargeUnit; want > x.charged || want < x.charged-chargeUnit {
		more := want - x.charged
		x.charged = want
		return x.Memory.Grow(more)
	}
	return nil
}

// reservation is the memory of one operator.
type reservation struct {
	x     *execution
	bytes int64
}

func (r *reservation) grow(bytes int) {
	r.bytes += int64(bytes)
	r.x.charge(int64(bytes))
}

func (r *reservation) release() {
	r.x.used -= r.bytes // The next charge settles with the Budget.
	r.bytes = 0
}

// operator is a step of a plan.
type operator struct {
	// rows sets the registers to each row in turn, and yields how many times the
	// row occurs. That lets a scan send equal rows once, however many events they
	// stand for. It may be called again, as a correlated subquery's is.
	rows iter.Seq[int64]

	// The rest is for EXPLAIN.
	label  func() string
	inputs []*operator
	cost   func() []string
	runs   int64
	count  int64
	took   time.Duration
}

func (p *planner) operator(label func() string, rows iter.Seq[int64], inputs ...*operator) *operator {
	op := &operator{rows: rows, label: label, inputs: append(inputs, p.pendingSubplans...)}
	p.pendingSubplans = nil
	if p.Statement.Explain == parse.ExplainAnalyze {
		op.rows = op.measured(rows)
	}
	return op
}

func named(label string) func() string { return func() string { return label } }

// times multiplies two numbers of occurrences.
func times(a, b int64) int64 {
	high, low := bits.Mul64(uint64(a), uint64(b))
	if high != 0 || low > 1<<62 {
		tooLarge("the query's joins make more rows than can be counted")
	}
	return int64(low)
}

// plus adds two numbers of occurrences.
func plus(a, b int64) int64 { return times(a+b, 1) }

// expression is an expression that is ready to be evaluated over the registers.
type expression struct {
	x          *execution
	compiled   *sql.Expr
	subqueries []func() // which set the registers that stand for them
}

func (e *expression) eval() value.Value {
	for _, run := range e.subqueries {
		run()
	}
	return e.x.eval(e.compiled)
}

func (x *execution) eval(e *sql.Expr) value.Value {
	v := x.meter.Eval(e, x.registers, &x.warnings)
	check(x.meter.Err())
	if x.warnings&sql.TooLarge != 0 {
		tooLarge("an expression builds a string that is too long, or matches patterns against one")
	}
	if len(v.Str()) > shortStringBytes && e.Op != sql.OpSlot && e.Op != sql.OpConst {
		x.chargeBuilt(e, len(v.Str()))
	}
	return v
}

// shortStringBytes is the length up to which a string in a register is not charged.
const shortStringBytes = 1 << 10

// chargeBuilt charges for the longest string that an expression has built, since a
// register may hold its latest for the rest of the statement.
func (x *execution) chargeBuilt(e *sql.Expr, bytes int) {
	more := bytes - x.longest[e]
	if more <= 0 {
		return
	}
	if x.longest == nil {
		x.longest = map[*sql.Expr]int{}
	}
	x.longest[e] = bytes
	x.charge(int64(more))
}

func (p *planner) compile(node *pg.Node) *expression {
	return &expression{p.execution, must(p.compiler.Compile(node)), p.subqueriesIn(node)}
}

func (p *planner) compileAll(nodes []*pg.Node) []*expression {
	return sql.Map(nodes, p.compile)
}

// compileConditions returns a test of whether all of the conditions are true.
func (p *planner) compileConditions(conditions []*pg.Node) func() bool {
	var plain, costly []*expression
	for _, condition := range conditions {
		e := &expression{p.execution, must(p.compiler.CompileCondition(condition)), p.subqueriesIn(condition)}
		if e.subqueries == nil {
			plain = append(plain, e)
		} else {
			costly = append(costly, e)
		}
	}
	tests := append(plain, costly...)
	return func() bool {
		for _, test := range tests {
			if !test.eval().Bool() {
				return false
			}
		}
		return true
	}
}

// buffer holds rows, as the values of some registers.
type buffer struct {
	reservation
	ids    []int
	values []value.Value
	counts []int64
}

func (x *execution) newBuffer(vars varSet) *buffer {
	return &buffer{reservation: reservation{x: x}, ids: slices.Collect(vars.ids())}
}

// rowOverhead covers a row's count and its place in an order, and valueOverhead the spare room of a slice that grows.
const rowOverhead, valueOverhead = 24, 16

// expect makes room at once for as many rows as an operator had in its last run, if those were few.
func (b *buffer) expect(rows int) {
	const fewValues = 2048
	if rows*len(b.ids) <= fewValues && rows <= fewValues {
		b.values, b.counts = make([]value.Value, 0, rows*len(b.ids)), make([]int64, 0, rows)
	}
}

// add saves the current row.
func (b *buffer) add(count int64) {
	bytes := rowOverhead
	for _, id := range b.ids {
		bytes += b.x.registers[id].Size() + valueOverhead
	}
	b.grow(bytes)
	b.values = grow.By(b.values, len(b.ids))
	for _, id := range b.ids {
		b.values = append(b.values, b.x.registers[id])
	}
	b.counts = append(b.counts, count)
}

func (b *buffer) len() int { return len(b.counts) }

// restore makes row i the current one, and returns its count.
func (b *buffer) restore(i int) int64 {
	b.x.work(len(b.ids))
	for column, v := range b.values[i*len(b.ids):][:len(b.ids)] {
		b.x.registers[b.ids[column]] = v
	}
	return b.counts[i]
}

// column returns a function that gives a variable's value in each row.
func (b *buffer) column(v *variable) func(row int) value.Value {
	column, width := slices.Index(b.ids, v.id), len(b.ids)
	return func(row int) value.Value { return b.values[row*width+column] }
}

func (b *buffer) clear() {
	b.release()
	b.values, b.counts = nil, nil
}

// direction is how an item of ORDER BY sorts.
type direction struct{ descending, nullsFirst bool }

func orderOf(by *pg.SortBy) direction {
	if by.SortbyDir == pg.SortByDir_SORTBY_USING {
		refuse("ORDER BY ... USING is not supported")
	}
	descending := by.SortbyDir == pg.SortByDir_SORTBY_DESC
	return direction{descending, by.SortbyNulls == pg.SortByNulls_SORTBY_NULLS_FIRST || descending && by.SortbyNulls != pg.SortByNulls_SORTBY_NULLS_LAST}
}

// String returns the words that follow an item of ORDER BY.
func (d direction) String() string {
	switch {
	case d.descending && d.nullsFirst:
		return " DESC"
	case d.descending:
		return " DESC NULLS LAST"
	case d.nullsFirst:
		return " NULLS FIRST"
	}
	return ""
}

func (d direction) compare(a, b value.Value) int {
	order, comparable := value.Compare(a, b)
	if !comparable || order == 0 && a.Kind() != b.Kind() {
		order = value.Order(a, b) // which puts NULL last
	}
	reverse := d.descending
	if a.IsNull() || b.IsNull() {
		reverse = d.nullsFirst
	}
	if reverse {
		return -order
	}
	return order
}

type sortKey struct {
	of *variable
	direction
	// groups is set for a key that only brings equal values together, and so keeps their spellings apart as GROUP BY does.
	groups bool
}

// compareValues is compare, except that JSON, arrays and a field's times do not sort as their text does.
func (k *sortKey) compareValues(a, b value.Value) int {
	declared := &k.of.slot.Declared
	if !k.groups && a.Kind() == value.KindString && b.Kind() == value.KindString && k.of.slot.Collation() == sql.ByContent {
		return k.compare(value.Int(int64(sql.ByContent.Order(a, b))), value.Int(0))
	}
	if declared.Kind < sql.JSON || a.IsNull() || b.IsNull() {
		return k.compare(a, b)
	}
	return k.compare(value.Int(int64(declared.Order(a, b))), value.Int(0))
}

// comparer returns the order of the buffer's rows by the keys.
func (b *buffer) comparer(keys []sortKey) func(i, j int) int {
	columns, width := make([]int, len(keys)), len(b.ids)
	for k, key := range keys {
		columns[k] = slices.Index(b.ids, key.of.id)
	}
	return func(i, j int) int {
		order, work := 0, rowWork
		for k := 0; k < len(columns) && order == 0; k++ {
			first, second := &b.values[i*width+columns[k]], &b.values[j*width+columns[k]]
			work += len(first.Str()) / 8
			if *first != *second {
				order = keys[k].compareValues(*first, *second)
			}
		}
		b.x.work(work)
		return order
	}
}

// order returns the numbers of the buffer's rows, sorted by the keys.
func (b *buffer) order(keys []sortKey) []int {
	return b.x.sorted(b.len(), b.comparer(keys))
}

// warnOfRanks warns if sorted rows have a field's numbers out of order, because those are text.
func (b *buffer) warnOfRanks(order []int, keys []sortKey) {
	if len(keys) == 0 || !keys[0].of.slot.MayHoldArray() {
		return
	}
	valueIn := b.column(keys[0].of)
	for i := 1; i < len(order); i++ {
		b.x.work(rowWork + len(valueIn(order[i]).Str()))
		b.x.warnings |= sql.OrderWarning(valueIn(order[i-1]), valueIn(order[i]))
	}
}

// sorted returns the numbers below n in the given order. Ties keep theirs.
func (x *execution) sorted(n int, compare func(i, j int) int) []int {
	order := make([]int, n)
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(i, j int) int {
		return cmp.Or(compare(i, j), i-j)
	})
	return order
}

// isStructured reports whether an expression gives JSON or arrays, which don't compare as their text does.
func isStructured(e *sql.Expr) bool { return e.Declared.Kind >= sql.JSON }

// keysAgree reports whether appendKey tells when a = b, as far as JSON, arrays and rounding bear on that.
func keysAgree(a, b *sql.Expr) bool {
	return a.Declared == b.Declared || !isStructured(a) && !isStructured(b) && !bind.ComparesAsFloats(a, b)
}

// mayRound reports whether a = b may round a numeric beside a double precision, by their values. Equal ones may then have different keys.
func mayRound(a, b *sql.Expr) bool {
	mayBeDouble := func(e *sql.Expr) bool {
		return e.Declared.Kind == sql.Undeclared || e.Declared.Kind == sql.NumericOrFloat
	}
	return a.Declared.MayBeNumeric() && mayBeDouble(b) || b.Declared.MayBeNumeric() && mayBeDouble(a)
}

// keyCopies allows for the old buffer while a key grows, and for its copy in a table.
const keyCopies = 2

// ensureCapacity grows a key's buffer to take v, and charges for the longest key so far. Many columns
// can share one long string, so a key can be far larger than the row that it is made from.
func (x *execution) ensureCapacity(key []byte, v value.Value) []byte {
	need := len(key) + v.Size()
	if need <= max(cap(key), chargeUnit) {
		return key
	}
	capacity := need + need/2
	if capacity > x.longestKey {
		x.charge(int64(keyCopies * (capacity - x.longestKey)))
		x.longestKey = capacity
	}
	return append(make([]byte, 0, capacity), key...)
}

// appendKey appends bytes that two values of an expression share just if they are not distinct.
func (x *execution) appendKey(key []byte, of *sql.Expr, v value.Value) []byte {
	if isStructured(of) && v.Kind() == value.KindString {
		x.work(len(v.Str()))
		v = value.String(jsontext.Reduced(v.Str()))
	}
	key = x.ensureCapacity(key, v)
	if v.Kind() == value.KindInterval { // A month equals 30 days.
		days, nanos := int64(v.Months())*30+v.Nanos()/value.Day, v.Nanos()%value.Day
		if nanos < 0 {
			days, nanos = days-1, nanos+value.Day
		}
		return value.AppendKey(value.AppendKey(append(key, byte(value.KindInterval)), value.Int(days)), value.Int(nanos))
	}
	return value.AppendKey(key, v)
}

// keyOf returns the key of the variables' current values, in the given buffer.
func (x *execution) keyOf(key []byte, vars []*variable) []byte {
	key = key[:0]
	for _, v := range vars {
		key = x.appendKey(key, v.slot, x.registers[v.id])
	}
	x.work(rowWork + len(key))
	return key
}

// exactKeyOf is keyOf for remembering what was computed from the values. It tells apart
// those that are equal but may give other results, as a month and 30 days are.
func (x *execution) exactKeyOf(key []byte, vars []*variable) []byte {
	key = key[:0]
	for _, v := range vars {
		key = value.AppendBinary(x.ensureCapacity(key, x.registers[v.id]), x.registers[v.id])
	}
	x.work(rowWork + len(key))
	return key
}

// mapEntryBytes is about what an entry of a map takes, apart from its key's bytes.
const mapEntryBytes = 64

// keyTable numbers keys in the order in which it meets them.
type keyTable struct {
	reservation
	numbers map[string]int
	key     []byte // for numberRow
}

func (x *execution) newKeyTable() *keyTable {
	return &keyTable{reservation: reservation{x: x}, numbers: map[string]int{}}
}

func (t *keyTable) number(key []byte) (n int, added bool) {
	if n, known := t.numbers[string(key)]; known {
		return n, false
	}
	t.grow(len(key) + mapEntryBytes)
	n = len(t.numbers)
	t.numbers[string(key)] = n
	return n, true
}

// numberRow is number for the variables' current values.
func (t *keyTable) numberRow(vars []*variable) (n int, added bool) {
	t.key = t.x.keyOf(t.key, vars)
	return t.number(t.key)
}

// collect returns a statement's rows.
func (x *execution) collect(root *operator, columns []*variable) [][]value.Value {
	rows := [][]value.Value{}
	var capacity []value.Value
	for count := range root.rows {
		if count > int64(x.MaxRows-len(rows)) {
			tooLarge("the result has more than %d rows; add a LIMIT or narrow the query", x.MaxRows)
		}
		for range count {
			if len(capacity) < len(columns) {
				capacity = make([]value.Value, len(columns)*min(len(rows)+1, 64))
			}
			row, bytes := capacity[:len(columns):len(columns)], rowOverhead
			capacity = capacity[len(columns):]
			for i, v := range columns {
				row[i] = x.registers[v.id]
				bytes += row[i].Size()
			}
			x.charge(int64(bytes))
			rows = append(rows, row)
		}
	}
	return rows
}
