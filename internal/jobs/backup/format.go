package backup

import (
	"context"

	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/base/sheet"
)

// format returns that of a new link. A cluster that may still go back to the last release writes what that can read.
func (c Config) format(ctx context.Context) (uint32, error) {
	if has, err := c.Has(ctx, protocol.Sheets); !has {
		return chain.RowsVersion, err
	}
	return chain.Version, nil
}

// packing returns how to write a link whose format has sheets or not, and which holds a whole state or only changes.
func (c Config) packing(sheets, state bool) pack.Limits {
	limits := c.Limits.Pack
	if limits.Layout = (pack.Layout{Sheets: sheets}); state {
		limits.Layout.StateBytes = sheet.Size(c.SheetBytes)
	}
	return limits
}
