package protocol

import (
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tallowmere/waybill/api"
)

// requestFields has the version that a request needs if it sets a field. A test holds it against the fields of the
// last release, so a new one must be listed. Zero says that an older node does right to pass it over.
var requestFields = map[protoreflect.FullName]uint32{
	// The last release works beside nodes of version 4, so a client can still be led to one.
	"waybill.v1.ImportFormat.delete_if":           V5,
	"waybill.v1.ImportSpec.replace_span":          V5,
	"waybill.v1.ImportSpec.unchanged_since":       V5,
	"waybill.v1.ImportSpec.purge":                 V5,
	"waybill.v1.OrderNodeRequest.more_nodes":      V5,
	"waybill.v1.StartRestoreRequest.expect":       V5,
	"waybill.v1.StartRestoreRequest.replace_span": V5,

	"waybill.v1.ImportFormat.header_line": V6,
	"waybill.v1.ImportFormat.keep_marks":  V6,
	"waybill.v1.ImportSpec.revert":        V6,
	"waybill.v1.Job.took_effect":          0, // Only the cluster fills in a job.
	"waybill.v1.Progress.stalled_for":     0,
	"waybill.v1.Progress.last_error":      0,
	"waybill.v1.ImportSpec.Revert.keys":   V6,
	"waybill.v1.ImportSpec.Revert.to":     V6,
	"waybill.v1.ImportSpec.resends":       0,

	// Only the node that takes the call checks it.
	"waybill.v1.ImportSpec.read_in": 0,

	// An earlier node records the abort in the background, and can say no more.
	"waybill.v1.GetJobRequest.confirm_abort": 0,

	// An earlier node founds the cluster at once, as the caller would have it do next.
	"waybill.v1.InitRequest.dry_run": 0,
}

// IsOrder reports whether a gRPC method is one of the public ones whose requests other nodes may act on, as through a job's record.
// Reads and transactions are not: the node that takes them translates them.
func IsOrder(method string) bool {
	service, _, _ := strings.Cut(strings.TrimPrefix(method, "/"), "/")
	return strings.HasPrefix(service, "waybill.v1.") && service != api.KV_ServiceDesc.ServiceName && service != api.Batch_ServiceDesc.ServiceName
}

// Need is the least version in which a request is understood whole, and the field that asks for it.
type Need struct {
	Version uint32
	Field   string
}

// NeedOf returns what a request needs. A field that this program does not know needs a version beyond its own.
func NeedOf(request any) (need Need) {
	if m, ok := request.(proto.Message); ok {
		need.add(m.ProtoReflect())
	}
	return need
}

func (n *Need) raise(version uint32, field string) {
	if version > n.Version {
		*n = Need{version, field}
	}
}

func (n *Need) add(m protoreflect.Message) {
	if len(m.GetUnknown()) > 0 {
		n.raise(Newest+1, "an unknown field of "+string(m.Descriptor().Name()))
	}
	switch m := m.Interface().(type) {
	case *api.ImportSpec_Input:
		if !m.Streamed {
			n.raise(V5, "an import of a URL") // An earlier node would store the rows that are marked as deleted.
		}
	case *api.ImportFormat:
		if strings.HasSuffix(m.DeleteIf, `=""`) || strings.HasSuffix(m.DeleteIf, "=null") {
			n.raise(V6, "a delete_if of blanks") // An earlier node would take these for plain text.
		}
	}
	m.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		n.raise(requestFields[field.FullName()], string(field.Name()))
		switch {
		case field.Message() == nil || field.IsMap():
		case field.IsList():
			for i := range value.List().Len() {
				n.add(value.List().Get(i).Message())
			}
		default:
			n.add(value.Message())
		}
		return true
	})
}

// Check fails with REFUSED unless a version meets the need. whose is "node" or "cluster".
func (n Need) Check(whose string, version uint32) error {
	if n.Version <= version {
		return nil
	}
	return api.Errorf(api.Code_REFUSED, "%s needs protocol version %d, and the %s has version %d: finish the upgrade first", n.Field, n.Version, whose, version)
}
