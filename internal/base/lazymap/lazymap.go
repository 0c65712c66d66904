// Package lazymap is for maps that stay nil until they have an entry, as most of a shard's do.
package lazymap

// Put sets a key, and makes the map if it is nil.
func Put[K comparable, V any](m *map[K]V, key K, v V) {
	if *m == nil {
		*m = map[K]V{}
	}
	(*m)[key] = v
}
