package main

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"sync"

	"github.com/tallowmere/waybill/internal/programs/dev"
	"github.com/tallowmere/waybill/test/faults/node"
	"github.com/tallowmere/waybill/test/faults/proxy"
)

// member is one node.
type member struct {
	*dev.Process
	party         proxy.Party
	id            int
	address, http string
	store, zone   string
	// logged is how much of the log came before the present run.
	logged int

	mu         sync.Mutex
	conditions node.Conditions
}

func (m *member) String() string { return "node " + strconv.Itoa(m.id) }

// accessKey tells the member's requests to the blob server from others', in a drill.
func (m *member) accessKey() string { return "party" + strconv.Itoa(int(m.party)) }

// change alters the conditions of the member's machine.
func (m *member) change(alter func(*node.Conditions)) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	alter(&m.conditions)
	return m.conditions.Save(m.store + ".conditions")
}

// Start starts the node, unless its last run ended in a panic that a kill or a signal would hide.
func (m *member) Start() error {
	from := m.logged
	log, err := m.readLog()
	if err != nil {
		return err
	}
	if _, trace, found := bytes.Cut(log[from:], []byte("\ngoroutine ")); found {
		return fmt.Errorf("%v panicked; see %s:\n%.2000s", m, m.Log, trace)
	}
	return m.Process.Start()
}

// revive starts a node that had good reason to stop.
func (m *member) revive() error {
	_, err := m.readLog()
	return errors.Join(err, m.Process.Start())
}

func (m *member) readLog() ([]byte, error) {
	log, err := os.ReadFile(m.Log)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	m.logged = len(log)
	return log, err
}

// copyDisk copies the store of a member that is down, and putDiskBack puts that copy in its place.
func (m *member) copyDisk() error { return os.CopyFS(m.store+".old", os.DirFS(m.store)) }

func (m *member) putDiskBack() error {
	return errors.Join(os.RemoveAll(m.store), os.Rename(m.store+".old", m.store))
}
