package holder

import (
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/txn"
)

// A part that was prepared before an import's phase began can still commit at or below the phase's timestamp, where the import
// stores its rows. So each phase waits for those parts. But it goes ahead of the ones whose anchors are out of reach,
// if they have none of its keys (I14).

var (
	importMadeWay   = probe.New("import_made_way_for_part")
	importWentAhead = probe.New("import_went_ahead_of_part")
)

// drained makes a step wait until no more can be written among the import's keys at or below the phase's timestamp.
func (h *importer) drained(imp *command.Import) verdict {
	earlier := func(in *txn.Intent) bool { return in.Timestamp <= imp.Timestamp }
	if imp.IsAhead() || h.txns.Intents.Find(earlier) == nil {
		return verdict{}
	}
	mono, covered := h.env.Mono(), imp.Covered()
	inTheWay := func(in *txn.Intent) bool {
		return earlier(in) && (in.Part == nil || touches(in.Part, covered))
	}
	if in := h.txns.Intents.Find(inTheWay); in != nil {
		return await(in.Gone())
	}
	if in := h.txns.Intents.Find(func(in *txn.Intent) bool { return earlier(in) && !outOfReach(in, mono) }); in != nil {
		in.Gone() // That has its anchor asked. No signal would say that it is out of reach.
		return waitFor(soon)
	}
	importWentAhead.Hit()
	return h.amend(imp, func(imp *command.Import) { imp.Ahead = imp.Timestamp })
}

// mayGrow keeps an import that has gone ahead off the keys of the parts that it passed, since its position can no longer change.
func (h *importer) mayGrow(imp *command.Import, over span.Span) verdict {
	if !imp.IsAhead() {
		return verdict{}
	}
	if imp.Shared == imp.Timestamp {
		return refuse(api.Errorf(api.Code_REFUSED, "job %d can take no more keys here, since a transaction has committed at the very time that it began: run it again", imp.Id))
	}
	if in := h.txns.Intents.Find(func(in *txn.Intent) bool { return in.Timestamp <= imp.Timestamp && touches(in.Part, span.Set{over}) }); in != nil {
		return await(in.Gone())
	}
	return verdict{}
}

// makeWay is for a part that has committed at an import's position. One that has waited for the part has no row there yet,
// and gets another. One that has gone ahead has no row under the part's keys, and shares it.
func (h *core) makeWay(imp *command.Import) verdict {
	if imp.IsAhead() {
		return h.amend(imp, func(imp *command.Import) { imp.Shared = imp.Timestamp })
	}
	importMadeWay.Hit()
	return h.enterPhase(imp.Id, imp.Phase, h.highWater.Summary()+1)
}

func (h *core) amend(imp *command.Import, change func(*command.Import)) verdict {
	return h.change(&command.Command{State: h.state.WithImport(imp.Id, change)})
}

// touches reports whether a part has read or writes any of some keys.
func touches(part *command.Part, keys span.Set) bool {
	among := func(s span.Span) bool { return slices.ContainsFunc(keys, s.Overlaps) }
	return slices.ContainsFunc(part.GetReads(), func(read *wire.Span) bool { return among(read.Span()) }) ||
		slices.ContainsFunc(part.GetWrites(), func(w *command.Version) bool { return among(span.Key(w.Key)) })
}
