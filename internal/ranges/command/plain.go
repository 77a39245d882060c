package command

import (
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tallowmere/waybill/internal/base/span"
)

// Unplain returns the keys at which the state may hold back or refuse a read of the present. No short cut serves those.
// A field counts against all the range's keys unless it is listed here, so a new one is safe until somebody has judged it.
func (s *State) Unplain() span.Set {
	var unplain []span.Span
	s.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, _ protoreflect.Value) bool {
		unplain = append(unplain, s.unplainBy(field.Name())...)
		return true
	})
	return span.NewSet(unplain...)
}

// unplainBy is Unplain for one field that is set.
func (s *State) unplainBy(field protoreflect.Name) span.Set {
	switch field {
	// These concern writes, collection, backups and the range's shape.
	case "range", "horizon", "merge", "merged", "collected", "born", "imports_forgotten", "witnessed", "stopped":
		return nil
	// These concern only times that a request names, which every read holds against the history and the eras.
	case "oldest", "founded", "deeper", "lost_until", "spared", "restored_until", "loss_found", "forfeits", "earlier_standbys", "shared", "read_empty", "blanks":
		return nil
	// It changes which time the present is, and refuses none that the holder has chosen.
	case "standby":
		return nil
	case "imports":
		return s.keysHeldByImports()
	case "indexes":
		if s.Outdated() == nil {
			return nil
		}
	}
	return span.Set{s.Range.Span()}
}

// keysHeldByImports leaves out the imports that only gather rows which no read sees.
func (s *State) keysHeldByImports() (held []span.Span) {
	for _, imp := range s.undecided() {
		gathers := imp.Phase == Import_OPEN || imp.Phase == Import_CLOSED
		if !gathers || imp.Reserves() {
			held = append(held, imp.Covered()...)
		}
	}
	return held
}
