package txn

import (
	"bytes"
	"slices"
	"sync"

	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// maxKeptBytes is the largest value of a part that Records keeps.
const maxKeptBytes = 4 << 10

// Engine takes the records that are to be stored.
type Engine interface {
	SetRecord(kind uint32, key, id, value []byte)
	DeleteRecord(kind uint32, key, id []byte)
}

// Records stands between a replica's log and its engine. Most records of parts and attempts are removed within a
// few entries, so they are stored only together with the applied index, if they are still there. After a crash the
// log brings back the others (R2). It also knows all the range's parts, so a new holder need not look for them.
//
// It is safe for concurrent use.
type Records struct {
	mu   sync.Mutex
	kept index[*Record]
}

// Record is a record in Records. A part's value is nil if only the engine has it.
type Record struct {
	Kind           uint32
	Key, ID, Value []byte
	// stored says that the engine has been given it.
	stored bool
}

func isBrief(kind uint32) bool { return kind == command.PartKind || kind == command.AttemptKind }

func nonceOf(id []byte) uint64 {
	_, nonce := command.ParseRecordID(id)
	return nonce
}

func (r *Records) find(name *command.Record) *Record {
	for _, kept := range r.kept.find(nonceOf(name.Id)) {
		if kept.Kind == name.Kind && bytes.Equal(kept.ID, name.Id) && bytes.Equal(kept.Key, name.Key) {
			return kept
		}
	}
	return nil
}

func (r *Records) add(kind uint32, key, id, value []byte, stored bool) {
	all := slices.Concat(key, id, value)
	kept := &Record{Kind: kind, Key: all[:len(key)], ID: all[len(key):][:len(id)], stored: stored}
	if len(value) > 0 {
		kept.Value = all[len(key)+len(id):]
	}
	r.kept.add(nonceOf(id), kept)
}

// Apply sets or removes a record as a command says, and passes on to the engine what cannot wait.
func (r *Records) Apply(record *command.Record, engine Engine) {
	if !isBrief(record.Kind) {
		Store(record, engine)
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	old := r.find(record)
	if old != nil {
		r.kept.remove(nonceOf(old.ID), old)
	}
	stored, value := old != nil && old.stored, record.Value
	if len(value) == 0 {
		if old == nil || stored {
			Store(record, engine)
		}
		return
	}
	if record.Kind == command.PartKind && len(value) > maxKeptBytes {
		stored, value = true, nil
	}
	if stored {
		Store(record, engine)
	}
	r.add(record.Kind, record.Key, record.Id, value, stored)
}

// Store sets or removes a record in the engine.
func Store(record *command.Record, engine Engine) {
	if len(record.Value) == 0 {
		engine.DeleteRecord(record.Kind, record.Key, record.Id)
	} else {
		engine.SetRecord(record.Kind, record.Key, record.Id, record.Value)
	}
}

// Save gives the engine all that it lacks. What the last call gave it must be readable there by now.
func (r *Records) Save(engine Engine) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, kept := range r.kept.all() {
		if !kept.stored {
			kept.stored = true
			engine.SetRecord(kept.Kind, kept.Key, kept.ID, kept.Value)
		} else if kept.Kind == command.AttemptKind {
			r.kept.remove(nonceOf(kept.ID), kept)
		}
	}
}

// Load starts afresh from an engine that lacks nothing. parts must visit those that it has for the range.
func (r *Records) Load(parts func(visit func(key, id, value []byte) error) error) error {
	var found Records // Readers do not wait for the disk meanwhile.
	err := parts(func(key, id, value []byte) error {
		if len(value) > maxKeptBytes {
			value = nil
		}
		found.add(command.PartKind, key, id, value, true)
		return nil
	})
	r.Inherit(found.kept.all())
	return err
}

// Split keeps the parts of some keys, and returns the others. The engine must lack nothing.
func (r *Records) Split(keys span.Span) (others []*Record) {
	var own []*Record
	for _, part := range r.List(command.PartKind) {
		if keys.Contains(part.Key) {
			own = append(own, part)
		} else {
			others = append(others, part)
		}
	}
	r.Inherit(own)
	return others
}

// Inherit starts afresh from parts that the engine has.
func (r *Records) Inherit(parts []*Record) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.kept = index[*Record]{}
	for _, part := range parts {
		r.kept.add(nonceOf(part.ID), part)
	}
}

// Value returns a record's value, or nil if the engine must be asked.
func (r *Records) Value(name *command.Record) []byte {
	if !isBrief(name.Kind) {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if kept := r.find(name); kept != nil {
		return kept.Value
	}
	return nil
}

// List returns all parts or, for any other kind, at least those records that the engine lacks.
func (r *Records) List(kind uint32) []*Record {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(r.kept.all(), func(kept *Record) bool { return kept.Kind != kind })
}
