package ingest

// A recovery, or disks that are put back, can cost the cluster an import's abort. The import must not commit after
// all (I9), unless its rows have shown already (I8). This file decides that, and does no I/O.

// evidence is all that is known of one import.
type evidence struct {
	// lost says that the cluster's own tables have recorded a loss of history since its job began, or since its decision.
	lost bool
	// otherRun says that all nodes, or all that have those tables, have been down at once since then, so their disks may have been put back.
	otherRun bool
	// decided says that the status table has a decision to commit, and confirmed that this was read back from there.
	decided, confirmed bool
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
	// giveUp: the import is aborted. A range that shows its rows refuses that, and so overrules it (I8).
	giveUp
	// inPart: some ranges may show the rows, and others may have cleared them.
	inPart
)

// rule is the table of decisions. The first line that fits counts.
func (e evidence) rule() ruling {
	// One disk's log may end in a decision that never had a majority, and that an abort overtook. Such an entry can apply
	// after a recovery, or after all disks were put back. A confirmation is written only once the decision has had a majority.
	doubted := e.lost || e.otherRun && !e.confirmed
	switch {
	case !e.decided && doubted:
		return giveUp
	case !e.decided && e.ranges != nil && (e.ranges.fenced || len(e.ranges.promised) > 0):
		return giveUp // The ranges of a held import are carrying out an order that the tables have lost.
	case !doubted:
		return goOn
	case e.ranges == nil:
		return askRanges
	case e.ranges.shown != 0:
		return goOn
	case len(e.ranges.forgotten) == 0:
		return giveUp
	default:
		return inPart
	}
}

// reason says why an undecided import is given up.
func (e evidence) reason() string {
	if e.lost {
		return "as after a recovery"
	}
	return "since all nodes have stopped while it was undecided, or all that have the cluster's own tables"
}
