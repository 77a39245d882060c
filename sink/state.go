package sink

import (
	"os"
	"path/filepath"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/programs/relay"
)

// inStateDir returns the path of a file in the directory where sinks keep theirs by default.
func inStateDir(name string) (string, error) {
	dir := os.Getenv("XDG_STATE_HOME")
	if dir == "" {
		home, err := os.UserHomeDir()
		if err != nil {
			return "", api.Errorf(api.Code_INVALID, "name a file for the sink's position, as with --state: %v", err)
		}
		dir = filepath.Join(home, ".local", "state")
	}
	return filepath.Join(dir, "waybill", name), nil
}

// rememberFirstRun is for a sink whose receiver keeps its position, and may be away. Until forget is called, a file has the time of
// the first run, which later runs get back. This is the first if that is zero.
//
// Such a sink needs no disk otherwise, and may have none. So it goes on without the file.
func rememberFirstRun(owner relay.Owner, to string) (first time.Time, forget func()) {
	path, err := inStateDir(owner.Name + "." + relay.Digest(to, owner.Span, owner.Part) + ".first-run")
	if err != nil {
		return time.Time{}, func() {}
	}
	text, _ := os.ReadFile(path)
	if first.UnmarshalText(text) != nil {
		_ = os.MkdirAll(filepath.Dir(path), 0o700)
		_ = os.WriteFile(path, time.Now().AppendFormat(nil, time.RFC3339Nano), 0o600)
	}
	return first, func() { _ = os.Remove(path) }
}
