package backup

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/systable"
	"github.com/tallowmere/waybill/internal/jobs/job"
)

const (
	protectionTable   = "chain"
	protectionVersion = 1
	// MaxHold is how long history is kept for a chain, and how long a running backup keeps what it began with.
	MaxHold = 7 * 24 * time.Hour
)

// Holds is the history that backups need, and that garbage collection must spare (B8).
type Holds []hold

// hold asks for the state of scope at from, and every version since.
type hold struct {
	scope span.Set
	from  hlc.Timestamp
}

// LoadHolds returns what the chains and the running backups need now.
func LoadHolds(ctx context.Context, db *kv.DB) (Holds, error) {
	// A job protects its chain before it finishes, so in this order a hold that passes between them is seen.
	running, err := job.Active(ctx, db, kind)
	if err != nil {
		return nil, err
	}
	chains, err := Protections(ctx, db)
	if err != nil {
		return nil, err
	}
	now, err := systable.Now(ctx, db)
	if err != nil {
		return nil, err
	}
	return newHolds(running, chains, min(now, db.Router().Steady(MaxHold)))
}

func newHolds(running []*wire.JobRecord, chains map[string]*wire.Protection, now hlc.Timestamp) (holds Holds, err error) {
	limit := now - min(now, uint64(MaxHold))
	for _, p := range chains {
		holds = append(holds, hold{chainpb.Set(p.Scope), max(p.End, limit)})
	}
	// A full backup starts at the oldest time there is, so a limit that moved on meanwhile would fail it.
	for _, record := range running {
		var saved wire.BackupCheckpoint
		if err := saved.UnmarshalVT(record.Checkpoint); err != nil {
			return nil, err
		}
		if saved.Draft != nil && record.Job.Created >= limit {
			holds = append(holds, hold{chainpb.Set(saved.Draft.Scope), saved.Draft.Start})
		}
	}
	return holds, nil
}

// From adds the state of all keys and their entries at a time, and every version since.
func (holds Holds) From(at hlc.Timestamp) Holds {
	return append(holds, hold{span.Set{keys.Entries, keys.BackedUp}, at})
}

// Limit returns how far the oldest readable time of s may rise, which is wanted at most.
func (holds Holds) Limit(s span.Span, wanted hlc.Timestamp) hlc.Timestamp {
	for _, h := range holds {
		if chain.Overlaps(h.scope, s) {
			wanted = min(wanted, h.from)
		}
	}
	return wanted
}

// Protections returns, by URL, the history that each chain's next link will need (B8): every version
// in its scope after its end, and the state at that end.
func Protections(ctx context.Context, db *kv.DB) (map[string]*wire.Protection, error) {
	table, all := keys.Table(protectionTable), map[string]*wire.Protection{}
	for row, err := range db.Scan(ctx, table, kv.ScanOptions{}) {
		p, err := systable.Decode[wire.Protection](row, err, protectionVersion)
		if err != nil {
			return nil, err
		}
		all[string(row.Key[len(table.Start):])] = p
	}
	return all, nil
}

// GetLastLink implements api.BackupsServer.
func (s *Service) GetLastLink(ctx context.Context, req *api.GetLastLinkRequest) (*api.GetLastLinkResponse, error) {
	location, err := blob.ParseURL(req.Url)
	if err != nil {
		return nil, err
	}
	p, err := readProtection(ctx, s.cfg.DB, location)
	if err != nil {
		return nil, err
	}
	return &api.GetLastLinkResponse{Chain: p.GetChain(), Link: p.GetLink(), Head: chain.FormatHead(p.GetHead(), p.GetKey()), ChecksHeads: true}, nil
}

// Load is archive.Load with what the cluster knows: a chain that lacks a link which it published is damaged.
func Load(ctx context.Context, db *kv.DB, store blob.Store, url string) (chain.Catalog, error) {
	location, err := blob.ParseURL(url)
	if err != nil {
		return nil, err
	}
	// The record is written after the link, and so is read before it.
	p, err := readProtection(ctx, db, location)
	if err != nil {
		return nil, err
	}
	catalog, err := archive.Load(ctx, store)
	if err != nil {
		return nil, err
	}
	return chain.Catalog(expect(chain.Part(catalog), p)), nil
}

func expect(catalog chain.Part, p *wire.Protection) chain.Part {
	if len(p.GetHead()) == 0 && p.GetUrl() == "" && p != nil {
		return catalog.ExpectEnd(p.Chain, p.End, p.Scope) // The first release recorded no more.
	}
	return catalog.Expect(tipsOf(p)...)
}

// tipsOf returns how far the cluster knows a URL's chains to have come, the newest first.
func tipsOf(p *wire.Protection) []*chainpb.Tip {
	if len(p.GetHead()) == 0 {
		return nil
	}
	return append([]*chainpb.Tip{{Chain: p.Chain, Link: p.Link, Hash: p.Head, End: p.End, Reach: p.Link, Scope: p.Scope}}, p.Earlier...)
}

// covered returns the highest end of a link that is known to be published. The end of a hold may be that of none.
// The first release recorded no heads, and no URLs.
func covered(p *wire.Protection) hlc.Timestamp {
	if len(p.GetHead()) == 0 && p.GetUrl() != "" {
		return p.Covered
	}
	return max(p.GetCovered(), p.GetEnd())
}

func readProtection(ctx context.Context, db *kv.DB, location blob.Location) (*wire.Protection, error) {
	return readRow[wire.Protection](ctx, db, protectionTable, protectionVersion, location)
}

func editProtection(ctx context.Context, db *kv.DB, location blob.Location, edit func(old *wire.Protection) *wire.Protection) error {
	return editRow(ctx, db, protectionTable, protectionVersion, location, func(_ *kv.Tx, old *wire.Protection) (*wire.Protection, error) { return edit(old), nil })
}

// protect moves the URL's protection up to a link that has been published.
func (r *run) protect(ctx context.Context, link chain.Link) error {
	return editProtection(ctx, r.DB, r.location, func(old *wire.Protection) *wire.Protection {
		reached := max(covered(old), link.End)
		if old != nil && !supersedes(link.Manifest, old) {
			if old.Covered = reached; link.Chain < old.Chain {
				old.Earlier = chain.Furthest(append(old.Earlier, link.Tip())...)
			}
			return old
		}
		p := &wire.Protection{
			Version: protectionVersion, Chain: link.Chain, Link: link.Link, Head: link.Hash, Scope: link.Scope, End: link.End,
			Url: r.location.String(), Covered: reached, Reason: link.Reason, Earlier: link.Earlier, Key: link.Key, Without: r.without(),
		}
		for _, t := range tipsOf(old) {
			if t.Chain < link.Chain && (old.Chain == link.Chain || t.End > link.End) {
				p.Earlier = chain.Furthest(append(slices.Clip(p.Earlier), t)...)
			}
		}
		if link.Link > 0 && old.GetChain() == link.Chain {
			p.Reason, p.Checked = old.Reason, cmp.Or(r.checked, old.Checked)
		}
		return p
	})
}

// noteDamage records what a backup has found wrong with a chain, and where its check stopped.
func (r *run) noteDamage(ctx context.Context, number uint32, damage string) error {
	return editProtection(ctx, r.DB, r.location, func(p *wire.Protection) *wire.Protection {
		if p.GetChain() != number {
			return nil
		}
		p.Damage, p.Checked = damage, cmp.Or(r.checked, p.Checked)
		return p
	})
}

// protectInCase keeps what the next link would need if a failed job's link were there after all, and
// gives up nothing that it needs if not.
func protectInCase(ctx context.Context, db *kv.DB, location blob.Location, draft *chainpb.Manifest) error {
	return editProtection(ctx, db, location, func(p *wire.Protection) *wire.Protection {
		if p == nil {
			p = &wire.Protection{Version: protectionVersion, Chain: draft.Chain, End: draft.End, Url: location.String()}
		}
		p.Scope = chainpb.Spans(chain.Union(chainpb.Set(p.Scope), chainpb.Set(draft.Scope)))
		return p
	})
}

// supersedes reports whether the next link will continue from link. An older chain's link that finishes
// late says nothing of what the newer chain needs, but a later full link does: the URL was emptied.
func supersedes(link *chainpb.Manifest, old *wire.Protection) bool {
	return link.Chain > old.Chain || link.End > old.End && (link.Chain == old.Chain || link.Link == 0)
}
