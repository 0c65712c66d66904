// Package bind turns the expressions of a parse tree into typed ones. It reads literals as the
// types beside them, chooses functions, folds constants, and adds the checks behind warnings.
// A builder makes expressions from others, and Binder from a tree.
package bind
