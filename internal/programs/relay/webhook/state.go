package webhook

import (
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/programs/relay"
)

// lockSuffix makes the name of the file that keeps out a second copy. That has content once there has been a position, and so shows its loss.
const lockSuffix = ".lock"

// stateFile holds a position, for one process at a time.
type stateFile struct {
	path string
	lock *flock.Flock
	// marked says that the lock's file has been given its content.
	marked bool
}

// pathFor returns the file for a sink's position. That is the given one, unless a sink of another name has it. A sink that is
// meant to be new then gets one beside it, so that either can go on.
func pathFor(given, name string, mayBeNew bool) string {
	beside := given + "." + name
	if hasHadPosition(beside) {
		return beside
	}
	data, _ := os.ReadFile(given) // load reports what is wrong with it
	if at := relay.ParsePosition(data); mayBeNew && at != nil && at.Owner.Name != "" && at.Owner.Name != name {
		return beside
	}
	return given
}

func hasHadPosition(path string) bool {
	if _, err := os.Stat(path); err == nil {
		return true
	}
	lock, err := os.Stat(path + lockSuffix)
	return err == nil && lock.Size() > 0
}

// load returns nil if there has been no file yet.
func (s *stateFile) load() (*relay.Position, error) {
	if err := os.MkdirAll(filepath.Dir(s.path), 0o700); err != nil {
		return nil, unusable(err)
	}
	if s.lock == nil {
		s.lock = flock.New(s.path + lockSuffix)
	}
	if locked, err := s.lock.TryLock(); err != nil {
		return nil, unusable(err)
	} else if !locked {
		return nil, api.Errorf(api.Code_REFUSED, "another copy of the sink is using %s", s.path)
	}
	data, err := os.ReadFile(s.path)
	switch {
	case errors.Is(err, fs.ErrNotExist) && hasHadPosition(s.path):
		return nil, api.Errorf(api.Code_DAMAGED, "the sink's position in %s is gone: put the file back, or remove %s too, to start a new sink", s.path, s.path+lockSuffix)
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case err != nil:
		return nil, unusable(err)
	}
	at := relay.ParsePosition(data)
	if at == nil {
		return nil, api.Errorf(api.Code_DAMAGED, "%s holds no position of a sink", s.path)
	}
	return at, nil
}

// save replaces the file as one step, and durably: were the first position lost, the sink would start again at a later time.
func (s *stateFile) save(at relay.Position) error {
	temp, err := os.Create(s.path + ".tmp")
	if err != nil {
		return unusable(err)
	}
	if err := cmp.Or(json.NewEncoder(temp).Encode(at), temp.Sync(), temp.Close()); err != nil {
		return unusable(err)
	}
	if err := os.Rename(temp.Name(), s.path); err != nil {
		return unusable(err)
	}
	dir, err := os.Open(filepath.Dir(s.path))
	if err == nil {
		err = cmp.Or(dir.Sync(), dir.Close())
	}
	if err == nil && !s.marked {
		s.marked = true
		err = os.WriteFile(s.path+lockSuffix, []byte("A sink keeps its position beside this file.\n"), 0o600)
	}
	return unusable(err)
}

func (s *stateFile) unlock() {
	if s.lock != nil {
		_ = s.lock.Unlock() // The process's end does that too.
	}
}

func unusable(err error) error {
	if err == nil {
		return nil
	}
	return api.Errorf(api.Code_INVALID, "the sink cannot keep its position: %v", err)
}
