package protocol

import (
	"cmp"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tallowmere/waybill/api"
)

// requestFields has the version that a request needs if it sets a field. A test holds it against the fields of the
// last release, so a new one must be listed. Zero says that only the node that takes the call acts on it. A node of the last release
// refuses any field that it does not know, so a client sets none unless its caller has asked for what is new.
var requestFields = map[protoreflect.FullName]uint32{
	"waybill.v1.BackupSchedule.lock":             uint32(LockedBackups),
	"waybill.v1.CheckIndexRequest.name":          uint32(Indexes),
	"waybill.v1.CreateIndexRequest.fields":       uint32(Indexes),
	"waybill.v1.CreateIndexRequest.id":           uint32(Indexes),
	"waybill.v1.CreateIndexRequest.name":         uint32(Indexes),
	"waybill.v1.CreateIndexRequest.prefix":       uint32(Indexes),
	"waybill.v1.DropIndexRequest.id":             uint32(Indexes),
	"waybill.v1.DropIndexRequest.name":           uint32(Indexes),
	"waybill.v1.ImportFormat.same_parquet":       uint32(ExactParquet),
	"waybill.v1.ImportSpec.unproven":             0, // An earlier node that comes to run the job can only refuse more.
	"waybill.v1.ReleaseBackupRequest.no_standby": 0,
	"waybill.v1.ListRangesRequest.with_system":   0,
	"waybill.v1.PromoteStandbyRequest.mode":      0, // An earlier node leaves no fence, which is right for the modes that a cluster of its version accepts.

	"waybill.v1.StartStandbyRequest.rejoin": uint32(Fences),
	"waybill.v1.PrepareRejoinRequest.url":   uint32(Fences),
	"waybill.v1.PrepareRejoinRequest.stop":  uint32(Fences),
	"waybill.v1.Rejoin.shared":              uint32(Fences),
	"waybill.v1.Rejoin.until":               uint32(Fences),
	"waybill.v1.Rejoin.stopped":             uint32(Fences),
	"waybill.v1.Rejoin.given_up":            uint32(Fences),

	"waybill.v1.SetCallerRequest.rule":             uint32(CallerRules),
	"waybill.v1.SetCallerRequest.next_revision":    uint32(CallerRules),
	"waybill.v1.RemoveCallerRequest.name":          uint32(CallerRules),
	"waybill.v1.RemoveCallerRequest.next_revision": uint32(CallerRules),
	"waybill.v1.CallerRule.name":                   uint32(CallerRules),
	"waybill.v1.CallerRule.priority":               uint32(CallerRules),
	"waybill.v1.CallerRule.rate":                   uint32(CallerRules),

	"waybill.v1.RecoverRequest.lost":          uint32(RunningRecovery),
	"waybill.v1.RecoverRequest.keep_partial":  uint32(RunningRecovery),
	"waybill.v1.RecoverRequest.allow_repeats": uint32(RunningRecovery),
	"waybill.v1.RecoverRequest.odd_rows":      uint32(RunningRecovery),

	"waybill.v1.SetReplicasRequest.span":          uint32(FiveVoters),
	"waybill.v1.SetReplicasRequest.next_revision": uint32(FiveVoters),
	"waybill.v1.SpanReplicas.from":                uint32(FiveVoters),
	"waybill.v1.SpanReplicas.to":                  uint32(FiveVoters),
	"waybill.v1.SpanReplicas.replicas":            uint32(FiveVoters),

	"waybill.v1.StartExportRequest.job":  uint32(Exports),
	"waybill.v1.StartExportRequest.url":  uint32(Exports),
	"waybill.v1.StartExportRequest.spec": uint32(Exports),
	"waybill.v1.ExportSpec.from":         uint32(Exports),
	"waybill.v1.ExportSpec.to":           uint32(Exports),
	"waybill.v1.ExportSpec.until":        uint32(Exports),
	"waybill.v1.ExportSpec.since":        uint32(Exports),
	"waybill.v1.ExportSpec.cursor":       uint32(Exports),
	"waybill.v1.ExportSpec.until_stamp":  uint32(Exports),
	"waybill.v1.ExportSpec.since_stamp":  uint32(Exports),
	"waybill.v1.ExportSpec.unproven":     uint32(Exports),
	"waybill.v1.ExportSpec.relative":     uint32(Exports),
	"waybill.v1.ExportSpec.fields":       uint32(Exports),
	"waybill.v1.ExportSpec.text":         uint32(Exports),
}

// wholeRequests names those of which every field is new, so that a refusal does not blame their first.
var wholeRequests = map[protoreflect.Name]string{
	"CreateIndexRequest": "an index", "CheckIndexRequest": "an index", "DropIndexRequest": "an index", "StartExportRequest": "an export to a URL",
	"RecoverRequest": "a recovery while the nodes run", "SetCallerRequest": "a rule for a caller", "RemoveCallerRequest": "a rule for a caller",
	"SetReplicasRequest": "a number of replicas for a span", "PrepareRejoinRequest": "a rejoin",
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
	if spec, ok := m.Interface().(*api.ImportSpec); ok && nodesFormatKeys(spec) {
		n.raise(uint32(KeyFormats), "a format in the key template of a URL")
	}
	if format, ok := m.Interface().(*api.ImportFormat); ok && format.SameParquet {
		n.raise(uint32(ExactParquet), "an import of Parquet with a URL")
	}
	m.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		n.raise(requestFields[field.FullName()], cmp.Or(wholeRequests[m.Descriptor().Name()], string(field.Name())))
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

// Require fails with REFUSED unless a cluster's version has the feature. what names the thing that needs it.
func (f Feature) Require(what string, version uint32) error {
	return Need{uint32(f), what}.Check("cluster", version)
}

// Check fails with REFUSED unless a version meets the need. whose is "node" or "cluster".
func (n Need) Check(whose string, version uint32) error {
	if n.Version <= version {
		return nil
	}
	return api.Errorf(api.Code_REFUSED, "%s needs protocol version %d, and the %s has version %d: upgrade every node, and then run 'waybill upgrade finish'",
		n.Field, n.Version, whose, version)
}
