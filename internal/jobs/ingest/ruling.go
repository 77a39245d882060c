package ingest

import "github.com/tallowmere/waybill/internal/base/hlc"

// A recovery, or disks that are put back, can cost the cluster an import's abort. The import must not commit after
// all (I9), unless its rows have shown already (I8). This file decides that, and does no I/O.

// history says how likely it is that the cluster's own tables have lost what happened to an import since some moment.
type history int

const (
	// intact: nothing suggests a loss, and the backups are not asked.
	intact history = iota
	// suspected: there is one sign that every loss leaves, but so does much else. A backup that lists an abort is believed.
	suspected
	// possible: all disks may have been put back, which only a backup could tell. So one that cannot be read counts too.
	possible
	// lost: the tables' range has recorded a loss.
	lost
)

// historyOfJob is for the time since a job began. A restart alone is only a suspicion, since a job that was not
// adopted runs on an order that has only just been given.
func historyOfJob(ranIntoLoss, restarted, adopted bool) history {
	switch {
	case ranIntoLoss:
		return lost
	case restarted && adopted:
		return possible
	case restarted || adopted:
		return suspected
	}
	return intact
}

// historyOfDecision is for the time since a decision to commit was written.
func historyOfDecision(decided, lostUntil hlc.Timestamp, restarted, ownerLost bool) history {
	switch {
	case lostUntil >= decided:
		return lost
	case restarted:
		return possible
	case ownerLost:
		return suspected
	}
	return intact
}

// evidence is all that is known of one import.
type evidence struct {
	history history
	// decided is when the status table got a decision to commit, or zero if it has none.
	decided hlc.Timestamp
	backups Testimony
	// ranges is nil until they have been asked.
	ranges *findings
}

// ruling is what follows for the import.
type ruling int

const (
	// goOn: the job runs or stays held, and its decision stands.
	goOn ruling = iota
	// askRanges: it depends on them.
	askRanges
	// wait: the decision can be neither carried out nor taken back until a backup can be read.
	wait
	// giveUp: the import is aborted. A range that shows its rows refuses that, and so overrules it (I8).
	giveUp
	// inPart: some ranges may show the rows, and others may have cleared them.
	inPart
)

// listed reports whether a backup has an abort that came after any decision.
func (e evidence) listed() bool { return e.backups.Aborted != 0 && e.backups.Aborted >= e.decided }

// silent reports whether a backup that cannot be read might be the only one to know of an abort.
func (e evidence) silent() bool { return e.backups.Unread != "" && e.history >= possible }

// rule is the table of decisions. The first line that fits counts.
func (e evidence) rule() ruling {
	// A recovery applies a log's whole tail, which the lost replicas may have replaced with an abort. So after a loss
	// even a decision to commit may never have been made.
	overtaken := e.history == lost || e.listed()
	switch undecided := e.decided == 0; {
	case undecided && (overtaken || e.silent()):
		return giveUp
	case undecided && e.ranges != nil && (e.ranges.fenced || len(e.ranges.promised) > 0):
		return giveUp // The ranges of a held import are carrying out an order that the tables have lost.
	case !overtaken && !e.silent():
		return goOn
	case e.ranges == nil:
		return askRanges
	case e.ranges.shown != 0:
		return goOn
	case !overtaken:
		return wait // The earlier owner may still be carrying the decision out.
	case len(e.ranges.forgotten) == 0:
		return giveUp
	case e.silent():
		return wait
	case e.listed():
		return giveUp
	default:
		return inPart
	}
}

// reason says why an undecided import is given up.
func (e evidence) reason() string {
	switch {
	case e.listed():
		return "a backup lists it as aborted"
	case e.silent():
		return e.backups.Unread
	}
	return "it may have been cancelled there"
}
