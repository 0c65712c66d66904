// Package libraries measures three hand-written parts against the libraries that could
// replace them. It is a module of its own, so that the product does not depend on those.
//
//	cd bench/libraries && go test -run - -bench . -cpu 2
package libraries
