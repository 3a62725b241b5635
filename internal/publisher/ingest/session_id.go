package ingest

import (
	"regexp"
	"strings"
)

// sessionIDElement matches a directory whose name begins with '@'.
var sessionIDElement = regexp.MustCompile(`(?:^|/)(@[^/]+)/`)

// fileKey is an upload's @ID, or "", and its path without that directory.
type fileKey struct {
	ID   string `json:"id,omitempty"`
	Path string `json:"path"`
}

func parseFileKey(path string) fileKey {
	match := sessionIDElement.FindStringSubmatchIndex(path)
	if match == nil {
		return fileKey{Path: path}
	}
	return fileKey{path[match[2]:match[3]], path[:match[2]] + path[match[1]:]}
}

// withSessionID moves the @ID from the upload's path to its id.
func (u upload) withSessionID() upload {
	key := parseFileKey(u.path)
	u.id, u.path = key.ID, key.Path
	return u
}

func (u upload) getKey() fileKey { return fileKey{u.id, u.path} }

// formatPath returns a path from which withSessionID restores the upload's id and path.
func (u upload) formatPath() string { return strings.TrimPrefix(u.id+"/"+u.path, "/") }
