// Package functions defines what each scalar function, operator and cast computes from
// values, in each dialect. It sees no parse tree. Package bind chooses among the definitions.
package functions
