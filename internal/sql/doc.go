// Package sql is the typed plan: a Plan or a delete's Condition, their expressions, and how to
// evaluate those. The engine needs nothing else. docs/reference/sql.md describes the dialect.
//
// Its packages make a plan from text, and none does I/O:
//
//	parse      text to a tree with its names resolved, within bounds on time and memory
//	functions  what each function, operator and cast computes from values
//	legacy     the same for the frozen dialects of stored deletes
//	bind       a tree's expressions to typed ones, with their constants folded
//	planner    a SELECT over one dataset to a Plan, and a delete to a Condition
//	inspect    what rules, backtests and deletes ask of a text, with no fields known
package sql
