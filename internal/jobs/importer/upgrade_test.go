package importer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/node/server"
)

// U3.
func TestBulkChangesWaitForTheUpgrade(t *testing.T) {
	e := start(t, 1, func(cfg *server.Config) { cfg.Protocol = protocol.Versions{Oldest: protocol.V4, Newest: protocol.V4} })
	at, keys := e.put("k", "old"), waybill.Prefix("k")
	e.refused(e.file("a.csv", "key,value,deleted\nk,,true\n"), waybill.ImportOptions{}, waybill.ErrRefused, "finish the upgrade")
	for _, opts := range []waybill.ImportOptions{{UnchangedSince: at}, {ReplaceSpan: &keys}, {DeleteIf: "value=gone"}} {
		e.refused(e.file("a.csv", "key,value\nk2,new\n"), opts, waybill.ErrRefused, "finish the upgrade")
	}
	_, err := e.db.Purge(e.ctx, keys, waybill.PurgeOptions{})
	require.ErrorIs(t, err, waybill.ErrRefused)
	require.ErrorIs(t, e.db.SetPurgeSchedule(e.ctx, waybill.PurgeSchedule{Span: keys, OlderThan: time.Hour}), waybill.ErrRefused)
}
