// Package inspect answers questions about a statement from its text alone, and rewrites texts.
// It serves callers that know no dataset's fields, such as a rule that has yet to run.
package inspect
