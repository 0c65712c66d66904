// Package parse turns SQL text into PostgreSQL's parse tree, and resolves its names. The parser is C, and can be
// neither stopped nor counted, so this is the one way to it, and refuses first what it could not survive.
package parse
