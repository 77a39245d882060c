package raftlog

import (
	"slices"

	"github.com/tallowmere/waybill/api"
)

// maxGap bounds how many entries of one group recovery will wait to meet later in the log.
const maxGap = 1 << 27

// contents is the result of applying records in order. It does no I/O.
type contents struct {
	log    *Log
	groups map[GroupID]*Group
	notes  map[string][]byte
	// sideFiles are by their entries' addresses. Those being written wait in fresh, by name, for their record.
	sideFiles map[uint64]*sideFile
	fresh     map[string]*sideFile
	scratch   record
	// written is the group that a record is being added for, if any, which spares the search for it.
	written *Group
	// salvage is set from a bad frame until the end of recovery.
	salvage *salvage
}

func (c *contents) group(id GroupID) *Group {
	g := c.groups[id]
	if g == nil {
		g = &Group{log: c.log, id: id}
		c.groups[id] = g
	}
	return g
}

// apply applies the records in b, which lies at the given address.
func (c *contents) apply(address uint64, b []byte) error {
	r := &c.scratch
	for len(b) > 0 {
		n, err := r.decode(address, b)
		passed := false
		if err == nil && c.salvage != nil {
			passed, err = c.salvage.passes(c, r, c.log.tail.last.position+1, address)
		}
		if err == nil && !passed {
			err = c.noteSideFiles(r, address, b)
		}
		if err != nil {
			return err
		}
		address, b = address+uint64(n), b[n:]
		if passed {
			continue
		}
		if r.flags == flagNote {
			if string(r.name) != checkpointName {
				c.notes[string(r.name)] = slices.Clone(r.value)
			}
			continue
		}
		g := c.written
		if g == nil {
			g = c.group(r.group)
		}
		g.mu.Lock()
		ok := g.apply(r)
		g.mu.Unlock()
		if !ok {
			return errMissingEntries(g.id)
		}
		if !g.stored {
			delete(c.groups, g.id)
		}
	}
	return nil
}

// check confirms that recovery met every entry that a group should have.
func (c *contents) check() error {
	for id, g := range c.groups {
		if (g.first != 0 && g.first != g.base.Index+1) || slices.ContainsFunc(g.refs, ref.missing) {
			return errMissingEntries(id)
		}
	}
	return nil
}

func errMissingEntries(id GroupID) error {
	return api.Errorf(api.Code_DAMAGED, "entries of range %d are missing", id.Range)
}

// index is what the log knows of a group without reading the disk.
//
// Recovery starts in the middle of history and meets the entries that Cut carried forward after
// newer ones. Until it ends, refs may have gaps and first need not follow base.
type index struct {
	stored bool
	state  HardState
	base   Position
	first  uint64 // the index of refs[0]; zero until known
	refs   []ref
}

func (x *index) last() uint64 { return x.base.Index + uint64(len(x.refs)) }

// apply returns false if the record leaves a gap too large to be real.
func (x *index) apply(r *record) bool {
	if r.flags&flagDrop != 0 {
		*x = index{}
		return true
	}
	x.stored = true
	if r.flags&flagState != 0 {
		x.state = r.state
	}
	if r.flags&flagReset != 0 {
		x.refs = nil
	}
	if r.flags&(flagReset|flagKeep) != 0 && !x.rebase(r.base) {
		return false
	}
	if len(r.refs) == 0 {
		return true
	}
	if x.first == 0 || r.first < x.first {
		x.first, x.refs = r.first, nil
	}
	offset := r.first - x.first
	if offset > uint64(len(x.refs))+maxGap {
		return false
	}
	end := int(offset) + len(r.refs)
	if end > len(x.refs) {
		x.refs = append(x.refs, make([]ref, end-len(x.refs))...)
	} else if r.flags&flagKeep == 0 {
		x.refs = x.refs[:end]
	}
	copy(x.refs[offset:], r.refs)
	return true
}

// rebase makes refs start just after base.
func (x *index) rebase(base Position) bool {
	first := base.Index + 1
	switch {
	case len(x.refs) == 0 || first >= x.first+uint64(len(x.refs)):
		x.refs = nil
	case first >= x.first:
		x.refs = x.refs[first-x.first:]
	case x.first-first > maxGap:
		return false
	default:
		x.refs = append(make([]ref, x.first-first), x.refs...)
	}
	x.base, x.first = base, first
	return true
}
