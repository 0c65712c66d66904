package writer

import (
	"regexp"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
)

var validName = regexp.MustCompile(`^[a-z_][a-z0-9_.-]{0,62}$`)

// CheckName returns a fault unless a dataset may have that name.
func CheckName(name string) error {
	if !validName.MatchString(name) {
		return apierr.New(apierr.BadRequest, "the dataset name %.80q does not match %s", name, validName)
	}
	return nil
}

var notInNames = regexp.MustCompile(`[^a-z0-9_.-]`)

// NearestName returns a name that passes CheckName, and is the same if that does already.
func NearestName(name string) string {
	name = notInNames.ReplaceAllString(strings.ToLower(name), "_")
	if name == "" || !validName.MatchString(name[:1]) {
		name = "_" + name
	}
	return name[:min(len(name), 63)]
}
