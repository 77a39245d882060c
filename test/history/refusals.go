package history

import "slices"

// checkRefusal checks that an error which blames the data has a cause in the record.
func (c *checker) checkRefusal(op *Op) {
	switch {
	case op.Code == Conflict && len(op.Writes) > 0 && len(op.Reads) == 0 && !op.Fresh && op.UnchangedSince == 0:
		c.violate("P2", "refusal", evidence(op), "a transaction that read nothing had a conflict")
	case op.Code == Conflict && op.UnchangedSince != 0 && !c.mayHaveMetAChange(op):
		c.violate("P6", "refusal", evidence(op), "an import had no changed key to fail for: %s", op.Message)
	case op.Code == SpanBusy && op.Kind != Restore && !slices.ContainsFunc(op.Writes, c.inATarget) && !c.mayHaveMetARestore(op) && !c.mayHaveMetAReplacement(op):
		c.violate("P6", "refusal", evidence(op), "keys that no restore was filling were busy: %s", op.Message)
	// A held import's Call is that of its decision, and it may have met a key before.
	case op.Code == AlreadyExists && op.Kind == Import && op.TxnID == "" && !c.mayHaveMetARow(op):
		c.violate("P6", "refusal", evidence(op), "an import had no row to fail for: %s", op.Message)
	case op.Code == Damaged && op.Kind == Archive && !c.mayHaveMetAnExpiry(op):
		c.violate("P8", "refusal", evidence(op), "a backup that nobody harmed is damaged: %s", op.Message)
	}
}

func (c *checker) inATarget(w Write) bool {
	return slices.ContainsFunc(c.Ops, func(op *Op) bool { return op.fills() && op.Source.Target().Contains(w.Key) })
}

// endedByReturn reports whether an import's job had freed its keys when the call returned. A conflict comes only from a job that has ended, or never began.
func (o *Op) endedByReturn() bool {
	return o.Outcome == OK || o.Undone || !o.Late && o.Outcome == Failed && o.Code == Conflict
}

// mayHaveMetAReplacement knows only when one ended, since a held import's Call is that of its decision.
func (c *checker) mayHaveMetAReplacement(writer *Op) bool {
	return slices.ContainsFunc(c.Ops, func(op *Op) bool {
		if op == writer || op.Clears == nil || op.Before != 0 || op.endedByReturn() && op.Return < writer.Call {
			return false
		}
		return slices.ContainsFunc(writer.Writes, func(w Write) bool { return op.Clears.Contains(w.Key) })
	})
}

func (c *checker) mayHaveMetAChange(op *Op) bool {
	changed := func(key string) bool {
		return slices.ContainsFunc(c.model.timelines[key], func(v version) bool { return v.at > op.UnchangedSince && v.op.Call < op.Return })
	}
	return slices.ContainsFunc(op.Writes, func(w Write) bool { return changed(w.Key) }) ||
		op.Clears != nil && slices.ContainsFunc(c.model.in(*op.Clears), changed)
}

func (c *checker) mayHaveMetARestore(scan *Op) bool {
	return scan.Asked != nil && slices.ContainsFunc(c.Ops, func(op *Op) bool {
		if !op.fills() || scan.Return < op.Call || op.Outcome == OK && op.Return < scan.Call {
			return false
		}
		target := op.Source.Target()
		return target.From < scan.Asked.To && scan.Asked.From < target.To
	})
}

func (c *checker) mayHaveMetARow(op *Op) bool {
	return op.OnExisting == FailExisting &&
		slices.ContainsFunc(op.Writes, func(w Write) bool { return c.mayFail(op, Row{Key: w.Key, Absent: true}) })
}

// mayHaveMetAnExpiry allows for an expiry that outlives a failed call, and for a schedule's.
func (c *checker) mayHaveMetAnExpiry(op *Op) bool {
	return c.Keep != 0 && op.Return+ClockBound > c.Keep || slices.ContainsFunc(c.Ops, func(e *Op) bool {
		return e.Kind == Expiry && e.Call < op.Return && (e.Return > op.Call || e.Outcome != OK)
	})
}
