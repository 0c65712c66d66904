// Package differential checks answers against DuckDB and math/big. It takes
// generated events through the event parser, blocks and the engine, in one
// process. It is a module of its own, so that the product never depends on DuckDB:
//
//	go test -C test/differential ./... [-seeds 200]
package differential
