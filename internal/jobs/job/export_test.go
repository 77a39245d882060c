package job

import (
	"context"

	"github.com/tallowmere/waybill/internal/client/kv"
)

// SubmitAfter is Submit with a function that runs first in each try of its transaction.
func (m *Manager) SubmitAfter(ctx context.Context, req Request, first func(*kv.Tx)) error {
	_, err := m.claim(ctx, req.ID, func(tx *kv.Tx, s *state, by owner) error {
		first(tx)
		return s.submit(req, by, 1)
	})
	return err
}
