// Package guard keeps a bug that one query meets from ending everybody's.
package guard

import (
	"fmt"
	"runtime/debug"
)

// Panic is a panic that was turned into an error.
type Panic struct {
	Value any
	Stack []byte
}

func (p *Panic) Error() string { return fmt.Sprint("panic: ", p.Value) }

// Run returns f's error, or a *Panic. Every goroutine that runs a tenant's SQL
// or reads its blocks does so inside Run.
func Run(f func() error) (err error) {
	defer func() {
		if v := recover(); v != nil {
			err = &Panic{v, debug.Stack()}
		}
	}()
	return f()
}
