package catalog

import "slices"

// pgType is one of PostgreSQL's types, with the values that pg_type has for it there.
type pgType struct {
	oid, arrayOID            int
	name, display            string
	length                   int
	category, align, storage string
	// prefix begins the names of its procedures, and procedures has their OIDs, in the order of procedureKinds.
	prefix     string
	procedures [4]int
}

var types = []pgType{
	{16, 1000, "bool", "boolean", 1, "B", "c", "p", "bool", [4]int{1242, 1243, 2436, 2437}},
	{17, 1001, "bytea", "bytea", -1, "U", "i", "x", "bytea", [4]int{1244, 31, 2412, 2413}},
	{18, 1002, "char", `"char"`, 1, "Z", "c", "p", "char", [4]int{1245, 33, 2434, 2435}},
	{19, 1003, "name", "name", 64, "S", "c", "p", "name", [4]int{34, 35, 2422, 2423}},
	{20, 1016, "int8", "bigint", 8, "N", "d", "p", "int8", [4]int{460, 461, 2408, 2409}},
	{21, 1005, "int2", "smallint", 2, "N", "s", "p", "int2", [4]int{38, 39, 2404, 2405}},
	{23, 1007, "int4", "integer", 4, "N", "i", "p", "int4", [4]int{42, 43, 2406, 2407}},
	{25, 1009, "text", "text", -1, "S", "i", "x", "text", [4]int{46, 47, 2414, 2415}},
	{26, 1028, "oid", "oid", 4, "N", "i", "p", "oid", [4]int{1798, 1799, 2418, 2419}},
	{114, 199, "json", "json", -1, "U", "i", "x", "json_", [4]int{321, 322, 323, 324}},
	{700, 1021, "float4", "real", 4, "N", "i", "p", "float4", [4]int{200, 201, 2424, 2425}},
	{701, 1022, "float8", "double precision", 8, "N", "d", "p", "float8", [4]int{214, 215, 2426, 2427}},
	{1042, 1014, "bpchar", "character", -1, "S", "i", "x", "bpchar", [4]int{1044, 1045, 2430, 2431}},
	{1043, 1015, "varchar", "character varying", -1, "S", "i", "x", "varchar", [4]int{1046, 1047, 2432, 2433}},
	{1082, 1182, "date", "date", 4, "D", "i", "p", "date_", [4]int{1084, 1085, 2468, 2469}},
	{1083, 1183, "time", "time without time zone", 8, "D", "d", "p", "time_", [4]int{1143, 1144, 2470, 2471}},
	{1114, 1115, "timestamp", "timestamp without time zone", 8, "D", "d", "p", "timestamp_", [4]int{1312, 1313, 2474, 2475}},
	{1184, 1185, "timestamptz", "timestamp with time zone", 8, "D", "d", "p", "timestamptz_", [4]int{1150, 1151, 2476, 2477}},
	{1186, 1187, "interval", "interval", 16, "T", "d", "p", "interval_", [4]int{1160, 1161, 2478, 2479}},
	{1700, 1231, "numeric", "numeric", -1, "N", "i", "m", "numeric_", [4]int{1701, 1702, 2460, 2461}},
	{2275, 1263, "cstring", "cstring", -2, "P", "c", "p", "cstring_", [4]int{2292, 2293, 2500, 2501}},
	{2950, 2951, "uuid", "uuid", 16, "U", "c", "p", "uuid_", [4]int{2952, 2953, 2961, 2962}},
	{3802, 3807, "jsonb", "jsonb", -1, "U", "i", "x", "jsonb_", [4]int{3806, 3804, 3805, 3803}},
}

// anyArray has the procedures that all array types share.
var anyArray = pgType{prefix: "array_", procedures: [4]int{750, 751, 2400, 2401}}

// procedureKinds end the names of the procedures that read and write a type. Drivers choose their codecs by those names.
var procedureKinds = [4]struct{ column, suffix string }{{"typinput", "in"}, {"typoutput", "out"}, {"typreceive", "recv"}, {"typsend", "send"}}

var (
	preferredTypes = []string{"bool", "text", "oid", "float8", "timestamptz", "interval"}
	// modifiedTypes take a modifier, such as a precision.
	modifiedTypes = []string{"bpchar", "varchar", "time", "timestamp", "timestamptz", "interval", "numeric"}
)

// typeNamed returns text for a name that it does not know.
func typeNamed(name string) pgType {
	if i := slices.IndexFunc(types, func(t pgType) bool { return t.name == name }); i >= 0 {
		return types[i]
	}
	return typeNamed("text")
}

func (t pgType) isByValue() bool { return t.length > 0 && t.length <= 8 }

func (t pgType) collation() int {
	switch {
	case t.name == "name":
		return collationOIDs["C"]
	case t.category == "S":
		return collationOIDs["default"]
	}
	return 0
}

func (t pgType) procedureNames() record {
	names := record{}
	for _, kind := range procedureKinds {
		names[kind.column] = t.prefix + kind.suffix
	}
	return names
}

func listTypes(l *lister) {
	for _, t := range types {
		common := record{"typnamespace": schemaOIDs[System], "typowner": userOID, "typtype": "b", "typisdefined": true, "typdelim": ",",
			"typtypmod": -1, "typcollation": t.collation()}
		if slices.Contains(modifiedTypes, t.name) {
			common["typmodin"], common["typmodout"] = t.name+"typmodin", t.name+"typmodout"
		}
		scalar := record{"oid": t.oid, "typname": t.name, "typlen": t.length, "typcategory": t.category, "typarray": t.arrayOID, "display_name": t.display,
			"typalign": t.align, "typstorage": t.storage, "typbyval": t.isByValue(), "typispreferred": slices.Contains(preferredTypes, t.name)}
		if t.category == "P" {
			scalar["typtype"] = "p"
		}
		array := record{"oid": t.arrayOID, "typname": "_" + t.name, "typlen": -1, "typcategory": "A", "typelem": t.oid, "display_name": t.display + "[]",
			"typalign": "i", "typstorage": "x", "typanalyze": "array_typanalyze", "typsubscript": "array_subscript_handler"}
		if t.align == "d" {
			array["typalign"] = "d"
		}
		l.add(common, scalar, t.procedureNames())
		l.add(common, array, anyArray.procedureNames())
	}
}

// listProcedures lists only those that read and write types. Npgsql tells an array type by joining pg_type to them.
func listProcedures(l *lister) {
	for _, t := range append([]pgType{anyArray}, types...) {
		for i, kind := range procedureKinds {
			l.add(record{"oid": t.procedures[i], "proname": t.prefix + kind.suffix, "pronamespace": schemaOIDs[System], "proowner": userOID, "prokind": "f"})
		}
	}
}
