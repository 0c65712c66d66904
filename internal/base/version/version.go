// Package version says which build this is.
package version

import (
	"runtime"
	"runtime/debug"
)

// release is set by the linker for a release: -ldflags "-X …/internal/base/version.release=v1.2.3".
var release string

// Build describes the running binary. What the build did not record is "unknown".
type Build struct {
	Version, Revision, GoVersion string
	// Modified says that the source may not be that of Revision, which a version from the linker does not show.
	// It had uncommitted changes, or lay within another repository, whose revision Go then records.
	Modified bool
}

// Current reads what the Go toolchain recorded.
func Current() Build {
	info, _ := debug.ReadBuildInfo() // nil if there is none
	return describe(info, release)
}

func describe(info *debug.BuildInfo, release string) Build {
	b := Build{Version: "unknown", Revision: "unknown", GoVersion: runtime.Version()}
	if info != nil {
		b.Modified = info.Main.Version == "(devel)"
		if info.Main.Version != "" {
			b.Version = info.Main.Version
		}
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				b.Revision = setting.Value
			}
			b.Modified = b.Modified || setting.Key == "vcs.modified" && setting.Value == "true"
		}
	}
	if release != "" {
		b.Version = release
	}
	return b
}
