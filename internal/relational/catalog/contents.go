package catalog

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// OIDs that PostgreSQL gives the like.
const (
	userOID, databaseOID, heapOID, tablespaceOID = 10, 5, 2, 1663
	utf8Encoding                                 = 6
)

// ownReservedWords are those that PostgreSQL reserves and the standard does not, which is what JDBC asks for.
const ownReservedWords = "analyse analyze concurrently do freeze ilike isnull limit notnull offset placing returning variadic verbose"

var collationOIDs = map[string]int{"default": 100, "C": 950, "POSIX": 951}

var schemaOIDs = map[string]int{System: 11, Public: 2200, Information: 13000}

// fieldTypes are the types in which the PostgreSQL port sends fields.
var fieldTypes = map[value.Type]string{value.TypeBool: "bool", value.TypeNumber: "numeric"}

// attribute is a column of a relation.
type attribute struct {
	name    string
	of      pgType
	notNull bool
}

func (l *lister) attributes(r relation) (all []attribute) {
	if r.system != nil {
		for _, c := range r.system.Columns {
			all = append(all, attribute{c.Name, typeNamed(c.Type), !c.initial.IsNull()})
		}
		return all
	}
	fields := l.Describe(r.name).Fields
	all = append(all, attribute{"time", typeNamed("timestamptz"), true})
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		all = append(all, attribute{name: name, of: typeNamed(fieldTypes[fields[name]])})
	}
	return all
}

// contents lists the rows of the tables that have any.
var contents = map[string]func(*lister){
	"pg_am":         func(l *lister) { l.add(record{"oid": heapOID, "amname": "heap", "amtype": "t"}) },
	"pg_tablespace": func(l *lister) { l.add(record{"oid": tablespaceOID, "spcname": "pg_default", "spcowner": userOID}) },
	"pg_collation": func(l *lister) {
		for _, name := range slices.Sorted(maps.Keys(collationOIDs)) {
			provider := "c"
			if name == "default" {
				provider = "d"
			}
			l.add(record{"oid": collationOIDs[name], "collname": name, "collnamespace": schemaOIDs[System], "collowner": userOID,
				"collprovider": provider, "collisdeterministic": true, "collencoding": -1})
		}
	},
	"pg_database": func(l *lister) {
		l.add(record{"oid": databaseOID, "datname": l.User, "datdba": userOID, "encoding": utf8Encoding, "datlocprovider": "c",
			"datallowconn": true, "datconnlimit": -1, "dattablespace": tablespaceOID, "datcollate": "C", "datctype": "C"})
	},
	"pg_get_keywords": func(l *lister) {
		for _, word := range strings.Fields(ownReservedWords) {
			l.add(record{"word": word, "catcode": "R", "catdesc": "reserved"})
		}
	},
	"pg_roles": func(l *lister) {
		l.add(record{"oid": userOID, "rolname": l.User, "rolcanlogin": true, "rolinherit": true, "rolconnlimit": -1,
			"rolsuper": false, "rolcreaterole": false, "rolcreatedb": false, "rolreplication": false, "rolbypassrls": false})
	},
	"pg_user": func(l *lister) {
		l.add(record{"usesysid": userOID, "usename": l.User, "usecreatedb": false, "usesuper": false, "userepl": false, "usebypassrls": false})
	},
	"pg_namespace": func(l *lister) {
		for _, name := range slices.Sorted(maps.Keys(schemaOIDs)) {
			l.add(record{"oid": schemaOIDs[name], "nspname": name, "nspowner": userOID})
		}
	},
	"schemata": func(l *lister) {
		for _, name := range slices.Sorted(maps.Keys(schemaOIDs)) {
			l.add(record{"catalog_name": l.User, "schema_name": name, "schema_owner": l.User})
		}
	},
	"pg_settings": func(l *lister) {
		for _, name := range slices.Sorted(maps.Keys(l.Settings)) {
			l.add(record{"name": name, "setting": l.Settings[name], "vartype": "string", "context": "user", "source": "default"})
		}
	},
	"pg_stat_activity": func(l *lister) { // A session sees only itself.
		l.add(record{"datid": databaseOID, "datname": l.User, "pid": l.ProcessID, "usesysid": userOID, "usename": l.User,
			"application_name": l.Settings["application_name"], "state": "active", "backend_type": "client backend"})
	},
	"pg_tables": func(l *lister) {
		for _, r := range l.relations() {
			l.add(record{"schemaname": r.schema, "tablename": r.name, "tableowner": l.User, "hasindexes": false, "hasrules": false, "hastriggers": false, "rowsecurity": false})
		}
	},
	"tables": func(l *lister) {
		for _, r := range l.relations() {
			l.add(record{"table_catalog": l.User, "table_schema": r.schema, "table_name": r.name, "table_type": "BASE TABLE", "is_insertable_into": "NO", "is_typed": "NO"})
		}
	},
	"character_sets": func(l *lister) {
		l.add(record{"character_set_name": "UTF8", "character_repertoire": "UCS", "form_of_use": "UTF8",
			"default_collate_catalog": l.User, "default_collate_schema": System, "default_collate_name": "C"})
	},
	"collations":                            func(l *lister) { l.addCollations(record{"pad_attribute": "NO PAD"}) },
	"collation_character_set_applicability": func(l *lister) { l.addCollations(record{"character_set_name": "UTF8"}) },
	"enabled_roles":                         func(l *lister) { l.add(record{"role_name": l.User}) },
	"information_schema_catalog_name":       func(l *lister) { l.add(record{"catalog_name": l.User}) },
	"column_udt_usage": func(l *lister) {
		l.eachColumn(l.datasets(), func(column record, _ int, a attribute) {
			l.add(column, record{"udt_catalog": l.User, "udt_schema": System, "udt_name": a.of.name})
		})
	},
	"pg_class": func(l *lister) {
		for _, r := range l.relations() {
			l.add(record{"oid": r.oid, "relname": r.name, "relnamespace": schemaOIDs[r.schema], "relowner": userOID, "relam": heapOID,
				"relkind": "r", "relpersistence": "p", "relreplident": "d", "relispopulated": true, "reltuples": -1})
		}
	},
	"pg_stat_user_tables": func(l *lister) {
		for _, r := range l.datasets() {
			if identity := (record{"relid": r.oid, "relname": r.name}); l.wants(identity) {
				l.add(identity, record{"schemaname": Public, "n_live_tup": l.Describe(r.name).Rows})
			}
		}
	},
	"shardlog_datasets": func(l *lister) {
		for _, r := range l.datasets() {
			if identity := (record{"oid": r.oid, "name": r.name}); l.wants(identity) {
				d := l.Describe(r.name)
				l.add(identity, record{"shards": d.Shards, "blocks": d.Blocks, "events": d.Rows, "bytes": d.Bytes})
			}
		}
	},
	"table_privileges":   listTableGrants,
	"role_table_grants":  listTableGrants,
	"column_privileges":  listColumnGrants,
	"role_column_grants": listColumnGrants,
	"pg_proc":            listProcedures,
	"pg_type":            listTypes,
	"pg_attribute":       listAttributes,
	"columns":            listColumns,
}

func listAttributes(l *lister) {
	for _, r := range l.relations() {
		identity := record{"attrelid": r.oid}
		if !l.wants(identity) {
			continue
		}
		for i, a := range l.attributes(r) {
			l.add(identity, record{"attname": a.name, "attnum": i + 1, "atttypid": a.of.oid, "attlen": a.of.length, "atttypmod": -1,
				"attnotnull": a.notNull, "attislocal": true, "attstattarget": -1, "attstorage": a.of.storage, "attalign": a.of.align,
				"attbyval": a.of.isByValue(), "attcollation": a.of.collation()})
		}
	}
}

// eachColumn calls do with the names of each column of some relations, as information_schema has them, and its position.
func (l *lister) eachColumn(relations []relation, do func(column record, position int, a attribute)) {
	for _, r := range relations {
		if !l.wants(record{"table_schema": r.schema, "table_name": r.name}) {
			continue
		}
		for i, a := range l.attributes(r) {
			do(record{"table_catalog": l.User, "table_schema": r.schema, "table_name": r.name, "column_name": a.name}, i+1, a)
		}
	}
}

// precisions has what information_schema.columns says of the size of a type.
var precisions = map[string]record{
	"text": {"character_octet_length": 1 << 30}, "numeric": {"numeric_precision_radix": 10}, "timestamptz": {"datetime_precision": 6},
	"int8":   {"numeric_precision": 64, "numeric_precision_radix": 2, "numeric_scale": 0},
	"float8": {"numeric_precision": 53, "numeric_precision_radix": 2},
}

func listColumns(l *lister) {
	l.eachColumn(l.relations(), func(column record, position int, a attribute) {
		nullable := "YES"
		if a.notNull {
			nullable = "NO"
		}
		l.add(column, precisions[a.of.name], record{"ordinal_position": position, "dtd_identifier": strconv.Itoa(position), "is_nullable": nullable,
			"data_type": a.of.display, "udt_catalog": l.User, "udt_schema": System, "udt_name": a.of.name,
			"is_self_referencing": "NO", "is_identity": "NO", "identity_cycle": "NO", "is_generated": "NEVER", "is_updatable": "NO"})
	})
}

func (l *lister) grantOfSelect() record {
	return record{"grantor": l.User, "grantee": l.User, "privilege_type": "SELECT", "is_grantable": "NO"}
}

func listTableGrants(l *lister) {
	for _, r := range l.datasets() {
		l.add(l.grantOfSelect(), record{"table_catalog": l.User, "table_schema": r.schema, "table_name": r.name, "with_hierarchy": "YES"})
	}
}

func listColumnGrants(l *lister) {
	l.eachColumn(l.datasets(), func(column record, _ int, _ attribute) { l.add(l.grantOfSelect(), column) })
}

// addCollations adds a row of information_schema for each collation.
func (l *lister) addCollations(rest record) {
	for _, name := range slices.Sorted(maps.Keys(collationOIDs)) {
		l.add(record{"collation_catalog": l.User, "collation_schema": System, "collation_name": name}, rest)
	}
}
