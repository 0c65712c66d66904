package summary

// # Summary
//
// A summary is some tables in one blob. It needs cluster version 4. It can always be made again from blocks, so a build reads only
// its own edition. Integers are varints unless a width is given, and fixed-width ones are low byte first.
//
//	summary   = directory, section...
//	directory = CRC-32C of the rest of it (4), its length (4), set, first time, last time, a table for each of the set's
//	section   = CRC-32C of the rest of it (4), how many bytes it holds, those as a block's plane
//	table     = width of its cells, classes, the length of its keys' section, and of each measure's
//	set       = edition (4), how many specs, spec...
//	spec      = how many keys, key..., how many measures, measure..., only, width, size
//	key       = field, detail (1), how many cuts, each a float (8)
//	measure   = function (1), field, formula
//	size      = a sample's events, those that the table took, its classes, those with one event, and its bytes
//
// The edition is the CRC-32C of this format's version and of engine.Meaning. Strings follow their lengths.
//
// Sections lie in the order of their lengths. A length of zero says that the measure is
// missing. A width of zero says that the table is, and a table without classes has no sections.
//
// The keys' section has a block behind its length, and then each of its rows' count of events. The block has a row for each class: its time is
// the start of the cell, and it has the keys as fields. A measure's section has the classes' states in the same order, as in
// a counted partial result (internal/engine/format_doc.go).
