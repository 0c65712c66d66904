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
}

// Current reads what the Go toolchain recorded.
func Current() Build {
	info, _ := debug.ReadBuildInfo() // nil if there is none
	return describe(info, release)
}

func describe(info *debug.BuildInfo, release string) Build {
	b := Build{Version: "unknown", Revision: "unknown", GoVersion: runtime.Version()}
	if info != nil {
		if info.Main.Version != "" {
			b.Version = info.Main.Version
		}
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				b.Revision = setting.Value
			}
		}
	}
	if release != "" {
		b.Version = release
	}
	return b
}
