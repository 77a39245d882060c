package lsm

import "slices"

// The levels above the lowest are grouped in tiers. Each merge from above fills an empty level of a tier, and once the
// tier is full, all its runs merge into one of the next. So an entry is written once for each tier, where merging it into
// a larger run would rewrite several times as much of that.

const (
	// tiers are enough for some 10 TB. Beyond that, the lowest level is rewritten more often.
	tiers, tierRuns = 5, 5
	// levels is how many runs are always there, if empty.
	levels = tiers*tierRuns + 1
	lowest = levels - 1
)

func (t *tree) young() []run { return t.runs[:t.level(0)] }

// level returns the index in runs of a level. The highest is number 0.
func (t *tree) level(n int) int { return len(t.runs) - t.separate - levels + n }

func (t *tree) bottom() *run { return &t.runs[t.level(lowest)] }

// tiered returns the levels of all tiers.
func (t *tree) tiered() []run { return t.runs[t.level(0):t.level(lowest)] }

// free counts a tier's empty levels above its newest run.
func (t *tree) free(tier int) int { return emptyAtStart(t.tiered()[tier*tierRuns:][:tierRuns]) }

func emptyAtStart(runs []run) int {
	if i := slices.IndexFunc(runs, func(r run) bool { return len(r.slices) > 0 }); i >= 0 {
		return i
	}
	return len(runs)
}

// descent is a merge of the young runs, or of a tier's, into a level. It takes many compactions, between which others have
// their turns. One that a restart cuts short leaves two runs where it would have left one.
type descent struct {
	begun bool
	level int
	// resume is how far it has come.
	resume []byte
}

// makeWay begins a descent into a tier, unless that is under way. If the tier is full or is being emptied, it goes on to
// the next in the same way. It returns the tier whose descent is to be worked on, where the lowest level counts as the last.
func (db *DB) makeWay(t *tree, tier int) int {
	for ; !db.descents[tier].begun; tier++ {
		if tier == tiers {
			db.descents[tier] = descent{begun: true, level: lowest}
			break
		}
		if free := t.free(tier); free > 0 && !db.descents[tier+1].begun {
			db.descents[tier] = descent{begun: true, level: tier*tierRuns + free - 1}
			break
		}
	}
	return tier
}

// fullTier returns the tier that most needs to be emptied, and how urgently: the more, the sooner the one above will need its room.
func (db *DB) fullTier(t *tree) (fullest int, urgency float64) {
	for tier := range tiers {
		into, out := &db.descents[tier], &db.descents[tier+1]
		if t.free(tier) == tierRuns {
			*out = descent{}
		}
		if !out.begun && (into.begun || t.free(tier) > 0) {
			continue
		}
		own := 1.0
		if tier > 0 {
			own += 2 * float64(tierRuns-t.free(tier-1)) / tierRuns
		}
		if own > urgency {
			fullest, urgency = tier, own
		}
	}
	return fullest, urgency
}

// descend makes the next jobs of the descent into a tier, or of the one that is in its way.
func (db *DB) descend(t *tree, tier, workers int) (jobs []job, err error) {
	tier = db.makeWay(t, tier)
	d := &db.descents[tier]
	if tier > 0 {
		return db.divide(t, t.level((tier-1)*tierRuns), t.level(d.level), &d.resume, workers)
	}
	jobs, err = db.divide(t, 0, t.level(d.level), &d.resume, mostWorkers)
	// Flushes keep adding young runs, so theirs ends after one pass.
	if slices.Equal(d.resume, Everything.End) {
		*d = descent{}
	}
	return jobs, err
}
