package job

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/systable"
)

const (
	renewEvery = time.Second
	// claimFor is how long a claim lasts unless it is renewed.
	claimFor = 3 * time.Second
	// soleCopyClaimFor is that for a job whose input its heir would have to ask for again.
	soleCopyClaimFor = 20 * time.Second
	// resignWithin bounds the last write of a node that stops, since the others may be stopping too.
	resignWithin = 500 * time.Millisecond
)

func ownerKey(node uint32) []byte {
	return keys.System("job-owner", binary.BigEndian.AppendUint32(nil, node))
}

func decodeOwner(row *wire.Row, readErr error) (*wire.JobOwner, error) {
	return systable.Decode[wire.JobOwner](row, readErr, formatVersion)
}

// runningIn returns what an owner's row says of a claim, or nil.
func runningIn(row *wire.JobOwner, c *wire.JobRoster_Claim) *wire.JobOwner_Running {
	if i := slices.IndexFunc(row.GetRunning(), func(r *wire.JobOwner_Running) bool { return r.Token == c.Token }); i >= 0 {
		return row.Running[i]
	}
	return nil
}

// lapsesAt returns from when a node may adopt a job, given the row of its owner.
func lapsesAt(c *wire.JobRoster_Claim, row *wire.JobOwner, heir uint32) hlc.Timestamp {
	switch running := runningIn(row, c); {
	case c.Token == 0 && heir == c.Node: // It has passed the job on.
		return hlc.Add(c.Due, soleCopyClaimFor)
	case c.Token == 0 && c.Heir != 0 && heir != c.Heir:
		return hlc.Add(c.Due, heirsTurn)
	case running == nil:
		return c.Due
	case running.SoleCopy && heir != c.Node: // A node that has restarted knows that the copy is gone.
		return max(c.Due, hlc.Add(row.Renewed, soleCopyClaimFor))
	default:
		return max(c.Due, hlc.Add(row.Renewed, claimFor))
	}
}

// steadyClock gives the time by which to judge whether something has reached an age, as [hlc.Clock.Steady] does.
type steadyClock func(age time.Duration) hlc.Timestamp

// hasLapsed reports whether a node may adopt a job now. Where that would cost the job its rows or its input, a jump of the
// clocks counts for nothing (T4).
func hasLapsed(c *wire.JobRoster_Claim, row *wire.JobOwner, heir uint32, now hlc.Timestamp, steady steadyClock) bool {
	switch held := c.Token == 0 && c.Node == 0; {
	case held:
		now = min(now, steady(cmp.Or(time.Duration(c.HeldFor), api.ImportsHeldFor)))
	case runningIn(row, c).GetSoleCopy() && heir != c.Node:
		now = min(now, steady(soleCopyClaimFor))
	}
	return now >= lapsesAt(c, row, heir)
}

// owners reads the rows of the nodes that have some claims.
func (t *table) owners(ctx context.Context, claims ...*wire.JobRoster_Claim) (rows map[uint32]*wire.JobOwner, err error) {
	rows = map[uint32]*wire.JobOwner{}
	for _, c := range claims {
		if _, read := rows[c.GetNode()]; !read && c.GetToken() != 0 {
			if rows[c.Node], err = decodeOwner(t.db.Get(ctx, ownerKey(c.Node), 0)); err != nil {
				return nil, err
			}
		}
	}
	return rows, nil
}

// keepRenewing writes this node's row for as long as it has jobs, and once more when it has none.
func (m *Manager) keepRenewing() {
	for listed := false; ; {
		select {
		case <-time.After(renewEvery):
		case <-m.renewNow:
		case <-m.ctx.Done():
			if listed {
				ctx, cancel := context.WithTimeout(context.Background(), resignWithin)
				_ = m.renew(ctx, nil) // The claims lapse anyway, if later.
				cancel()
			}
			return
		}
		running := m.running()
		if len(running) == 0 && !listed {
			continue
		}
		for range persistence.Attempts(m.ctx) {
			ctx, cancel := context.WithTimeout(m.ctx, claimFor)
			err := m.renew(ctx, running)
			cancel()
			if listed = err != nil || len(running) > 0; err == nil {
				break
			}
			m.log.Debug("cannot renew the claims on jobs", "error", err)
			running = m.running()
		}
	}
}

// running includes the claims that are being made, since one may take longer to commit than it lasts.
func (m *Manager) running() (running []*wire.JobOwner_Running) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for token := range m.claiming {
		running = append(running, &wire.JobOwner_Running{Token: token})
	}
	for token, h := range m.owned {
		running = append(running, &wire.JobOwner_Running{Token: token, Progress: h.tracker.progress(), SoleCopy: h.soleCopy.Load()})
	}
	return running
}

func (m *Manager) renew(ctx context.Context, running []*wire.JobOwner_Running) error {
	_, err := m.table.db.Update(ctx, func(tx *kv.Tx) error {
		if _, err := decodeOwner(tx.Get(ownerKey(m.node))); err != nil {
			return err
		}
		return systable.Put(tx, ownerKey(m.node), &wire.JobOwner{Version: formatVersion, Renewed: tx.ReadTimestamp(), Running: running})
	})
	return err
}
