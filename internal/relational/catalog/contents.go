package catalog

import (
	"maps"
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// OIDs that PostgreSQL gives the like.
const (
	userOID, databaseOID, heapOID, tablespaceOID, collationOID = 10, 5, 2, 1663, 100
	arrayReceiverOID, scalarReceiverOID                        = 2400, 2414
	utf8Encoding                                               = 6
)

// ownReservedWords are those that PostgreSQL reserves and the standard does not, which is what JDBC asks for.
const ownReservedWords = "analyse analyze concurrently do freeze ilike isnull limit notnull offset placing returning variadic verbose"

var schemaOIDs = map[string]int{System: 11, Public: 2200, Information: 13000}

type pgType struct {
	oid, arrayOID int
	name, display string
	length        int
	category      string
}

var types = []pgType{
	{16, 1000, "bool", "boolean", 1, "B"},
	{17, 1001, "bytea", "bytea", -1, "U"},
	{18, 1002, "char", `"char"`, 1, "Z"},
	{19, 1003, "name", "name", 64, "S"},
	{20, 1016, "int8", "bigint", 8, "N"},
	{21, 1005, "int2", "smallint", 2, "N"},
	{23, 1007, "int4", "integer", 4, "N"},
	{25, 1009, "text", "text", -1, "S"},
	{26, 1028, "oid", "oid", 4, "N"},
	{114, 199, "json", "json", -1, "U"},
	{700, 1021, "float4", "real", 4, "N"},
	{701, 1022, "float8", "double precision", 8, "N"},
	{1042, 1014, "bpchar", "character", -1, "S"},
	{1043, 1015, "varchar", "character varying", -1, "S"},
	{1082, 1182, "date", "date", 4, "D"},
	{1083, 1183, "time", "time without time zone", 8, "D"},
	{1114, 1115, "timestamp", "timestamp without time zone", 8, "D"},
	{1184, 1185, "timestamptz", "timestamp with time zone", 8, "D"},
	{1186, 1187, "interval", "interval", 16, "T"},
	{1700, 1231, "numeric", "numeric", -1, "N"},
	{2950, 2951, "uuid", "uuid", 16, "U"},
	{3802, 3807, "jsonb", "jsonb", -1, "U"},
}

// typeNamed returns text for a name that it does not know.
func typeNamed(name string) pgType {
	if i := slices.IndexFunc(types, func(t pgType) bool { return t.name == name }); i >= 0 {
		return types[i]
	}
	return typeNamed("text")
}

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
		l.add(record{"oid": collationOID, "collname": "default", "collnamespace": schemaOIDs[System], "collowner": userOID, "collprovider": "d"})
	},
	"pg_database": func(l *lister) {
		l.add(record{"oid": databaseOID, "datname": l.User, "datdba": userOID, "encoding": utf8Encoding, "datlocprovider": "c",
			"datallowconn": true, "datconnlimit": -1, "dattablespace": tablespaceOID, "datcollate": "C", "datctype": "C"})
	},
	// Npgsql tells an array type by the function that receives it.
	"pg_proc": func(l *lister) {
		l.add(record{"oid": arrayReceiverOID, "proname": "array_recv", "pronamespace": schemaOIDs[System], "proowner": userOID, "prokind": "f"})
		l.add(record{"oid": scalarReceiverOID, "proname": "textrecv", "pronamespace": schemaOIDs[System], "proowner": userOID, "prokind": "f"})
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
	"table_privileges": func(l *lister) {
		for _, r := range l.datasets() {
			l.add(record{"grantor": l.User, "grantee": l.User, "table_catalog": l.User, "table_schema": r.schema, "table_name": r.name,
				"privilege_type": "SELECT", "is_grantable": "NO", "with_hierarchy": "YES"})
		}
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
	"pg_type":      listTypes,
	"pg_attribute": listAttributes,
	"columns":      listColumns,
}

func listTypes(l *lister) {
	common := record{"typnamespace": schemaOIDs[System], "typowner": userOID, "typtype": "b", "typisdefined": true, "typdelim": ",", "typtypmod": -1, "typstorage": "p"}
	for _, t := range types {
		l.add(common, record{"oid": t.oid, "typname": t.name, "typlen": t.length, "typcategory": t.category, "typarray": t.arrayOID, "typinput": t.name + "in", "typreceive": scalarReceiverOID, "display_name": t.display})
		l.add(common, record{"oid": t.arrayOID, "typname": "_" + t.name, "typlen": -1, "typcategory": "A", "typelem": t.oid, "typinput": "array_in", "typreceive": arrayReceiverOID, "display_name": t.display + "[]"})
	}
}

func listAttributes(l *lister) {
	for _, r := range l.relations() {
		identity := record{"attrelid": r.oid}
		if !l.wants(identity) {
			continue
		}
		for i, a := range l.attributes(r) {
			l.add(identity, record{"attname": a.name, "attnum": i + 1, "atttypid": a.of.oid, "attlen": a.of.length, "atttypmod": -1,
				"attnotnull": a.notNull, "attislocal": true, "attstattarget": -1, "attstorage": "p"})
		}
	}
}

func listColumns(l *lister) {
	for _, r := range l.relations() {
		identity := record{"table_schema": r.schema, "table_name": r.name}
		if !l.wants(identity) {
			continue
		}
		for i, a := range l.attributes(r) {
			nullable := "YES"
			if a.notNull {
				nullable = "NO"
			}
			l.add(identity, record{"table_catalog": l.User, "column_name": a.name, "ordinal_position": i + 1, "is_nullable": nullable,
				"data_type": a.of.display, "udt_catalog": l.User, "udt_schema": System, "udt_name": a.of.name,
				"is_self_referencing": "NO", "is_identity": "NO", "is_generated": "NEVER", "is_updatable": "NO"})
		}
	}
}
