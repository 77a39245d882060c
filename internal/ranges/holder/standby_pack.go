package holder

import (
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

var mirroredAsTable = probe.New("standby_stored_versions_as_a_table")

// packVersions is pack for a standby. Its tables too may survive a crash that loses the state before them (R2): that
// state serves no time as late as their versions, and collects none.
func (h *importer) packVersions(step *wire.ImportStep, s span.Span, block []byte) (cmd *command.Command, err error) {
	cmd = &command.Command{Timestamp: step.Timestamp, Ingest: &command.Ingest{Import: step.Import, Span: wire.NewSpan(s)}}
	cmd.Table, err = h.env.Engine.MirrorTable(block)
	if cmd.Table == nil {
		cmd.Ingest = command.NewIngest(step.Import, s, block)
	} else {
		mirroredAsTable.Hit()
	}
	cmd.Ingest.Mirrored = true
	return cmd, err
}
