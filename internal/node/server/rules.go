package server

import (
	"strings"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/network/auth"
)

// rule says who may make a call: whoever has the role over these keys.
type rule struct {
	role   auth.Role
	reach  span.Span
	record record
}

// record says whether a call becomes an event. A stream never does, but the job that it starts does.
type record int

const (
	unrecorded record = iota
	recorded
	// counted is for calls that a program may make hundreds of times a second.
	counted
	// polled is for a call that carries its order's ID, and is repeated until that is carried out.
	polled
)

var (
	// The handlers of these ask about each key that a request names, so a limited certificate may call them.
	anyone  = rule{role: auth.Nobody, reach: auth.NoKeys}
	reading = rule{role: auth.Read, reach: auth.NoKeys}
	writing = rule{role: auth.Write, reach: auth.NoKeys}
	// These concern the whole cluster.
	watching   = rule{role: auth.Read, reach: keys.All}
	inspecting = rule{role: auth.Admin, reach: keys.All}
	ordering   = rule{role: auth.Admin, reach: keys.All, record: recorded}
	arranging  = rule{role: auth.Admin, reach: keys.All, record: counted}
	awaiting   = rule{role: auth.Admin, reach: keys.All, record: polled}
	forNodes   = rule{role: auth.Node, reach: keys.All}
)

// rules has every public gRPC method, which a test holds, and those others that clients call.
var rules = map[string]rule{
	api.KV_Get_FullMethodName:           reading,
	api.KV_Scan_FullMethodName:          reading,
	api.KV_Lookup_FullMethodName:        reading,
	wire.Lookups_Page_FullMethodName:    reading,
	wire.Lookups_Refresh_FullMethodName: reading,
	wire.Lookups_Keep_FullMethodName:    writing,
	api.KV_Changes_FullMethodName:       reading,
	api.KV_Feed_FullMethodName:          reading,
	api.KV_Count_FullMethodName:         reading,
	api.KV_Fingerprint_FullMethodName:   reading,
	api.KV_History_FullMethodName:       reading,
	api.KV_Wait_FullMethodName:          reading,
	api.Batch_Stream_FullMethodName:     reading,
	api.KV_Now_FullMethodName:           reading,
	api.KV_Txn_FullMethodName:           writing,
	api.KV_Lock_FullMethodName:          writing,
	api.KV_TxnStatus_FullMethodName:     writing,
	wire.Feed_Idle_FullMethodName:       reading,
	wire.Feed_Watch_FullMethodName:      reading,
	wire.Routing_Nodes_FullMethodName:   reading,
	wire.Routing_Now_FullMethodName:     reading,

	api.Setup_Init_FullMethodName:          ordering,
	api.Admin_Status_FullMethodName:        watching,
	api.Admin_ListNodes_FullMethodName:     watching,
	api.Admin_ListRanges_FullMethodName:    watching,
	api.Admin_ListSettings_FullMethodName:  watching,
	api.Admin_ListReplicas_FullMethodName:  watching,
	api.Admin_DescribeNode_FullMethodName:  inspecting,
	api.Admin_CheckOrder_FullMethodName:    inspecting,
	api.Admin_SplitRanges_FullMethodName:   arranging,
	api.Admin_MergeRanges_FullMethodName:   arranging,
	api.Admin_TransferLease_FullMethodName: arranging,
	api.Admin_OrderNode_FullMethodName:     ordering,
	api.Admin_AbandonNode_FullMethodName:   ordering,
	api.Admin_FinishUpgrade_FullMethodName: ordering,
	api.Admin_SetSetting_FullMethodName:    ordering,
	api.Admin_SetReplicas_FullMethodName:   ordering,
	api.Checks_CheckRanges_FullMethodName:  inspecting,

	api.Recoveries_Recover_FullMethodName: ordering,

	api.Certificates_ListRevocations_FullMethodName:   watching,
	api.Certificates_RevokeCertificate_FullMethodName: ordering,

	api.Callers_ListCallers_FullMethodName:  watching,
	api.Callers_SetCaller_FullMethodName:    ordering,
	api.Callers_RemoveCaller_FullMethodName: ordering,

	api.Diagnostics_ListEvents_FullMethodName: watching,
	api.Diagnostics_Top_FullMethodName:        watching,
	api.Diagnostics_ReportNode_FullMethodName: inspecting,

	api.Jobs_ListJobs_FullMethodName:  watching,
	api.Jobs_GetJob_FullMethodName:    watching,
	api.Jobs_CancelJob_FullMethodName: ordering,

	api.Imports_RunImport_FullMethodName:          ordering,
	api.Imports_CommitImport_FullMethodName:       ordering,
	api.Imports_SetPurgeSchedule_FullMethodName:   ordering,
	api.Imports_CheckImport_FullMethodName:        inspecting,
	api.Imports_ListPurgeSchedules_FullMethodName: inspecting,

	api.Indexes_CreateIndex_FullMethodName: ordering,
	api.Indexes_DropIndex_FullMethodName:   ordering,
	api.Indexes_CheckIndex_FullMethodName:  inspecting,
	api.Indexes_ListIndexes_FullMethodName: watching,

	api.Backups_StartBackup_FullMethodName:     ordering,
	api.Backups_ReleaseBackup_FullMethodName:   ordering,
	api.Backups_StartCompaction_FullMethodName: ordering,
	api.Backups_StartExpiry_FullMethodName:     ordering,
	api.Backups_SetSchedule_FullMethodName:     ordering,
	api.Backups_RemoveSchedule_FullMethodName:  ordering,
	api.Backups_GetLastLink_FullMethodName:     inspecting,
	api.Backups_ListSchedules_FullMethodName:   inspecting,
	api.Exports_StartExport_FullMethodName:     ordering,
	api.Restores_StartRestore_FullMethodName:   ordering,

	api.Standby_StartStandby_FullMethodName:   ordering,
	api.Standby_PromoteStandby_FullMethodName: awaiting,
	api.Standby_PrepareRejoin_FullMethodName:  ordering,
	api.Standby_GetStandby_FullMethodName:     watching,
	api.Primary_Unfence_FullMethodName:        ordering,
}

// ruleFor returns a gRPC method's rule. A new one is closed to all but administrators or nodes.
func ruleFor(method string) rule {
	listed, found := rules[method]
	switch service := strings.TrimPrefix(method, "/"); {
	case found:
		return listed
	case strings.HasPrefix(service, "grpc.health."):
		return anyone
	case strings.HasPrefix(service, "grpc.reflection."):
		return reading
	case isPublic(service):
		return ordering
	}
	return forNodes
}
