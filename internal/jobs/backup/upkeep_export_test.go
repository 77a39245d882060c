package backup

import (
	"context"

	"github.com/tallowmere/waybill/api/wire"
)

func (s *Service) StartUpkeep(ctx context.Context, seen *wire.ScheduleRow) error {
	return s.startUpkeep(ctx, seen, s.cfg.DB.Router().Time())
}
