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

// stateFile holds a position, for one process at a time.
type stateFile struct {
	path string
	lock *flock.Flock
}

// load returns nil if there is no file yet.
func (s *stateFile) load() (*relay.Position, error) {
	if err := os.MkdirAll(filepath.Dir(s.path), 0o700); err != nil {
		return nil, unusable(err)
	}
	if s.lock == nil {
		s.lock = flock.New(s.path + ".lock")
	}
	if locked, err := s.lock.TryLock(); err != nil {
		return nil, unusable(err)
	} else if !locked {
		return nil, api.Errorf(api.Code_REFUSED, "another copy of the sink is using %s", s.path)
	}
	data, err := os.ReadFile(s.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, unusable(err)
	}
	var at relay.Position
	if json.Unmarshal(data, &at) != nil || at.Cursor == "" {
		return nil, api.Errorf(api.Code_DAMAGED, "%s holds no position of a sink", s.path)
	}
	return &at, nil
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
