package kvservice

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

// maxBoundBytes limits the ends of spans, and the system's keys, which may be made from users' keys.
const maxBoundBytes = 2 * api.MaxKeyBytes

func invalid(format string, args ...any) error { return api.Errorf(api.Code_INVALID, format, args...) }

// check refuses a request that is malformed or past a limit.
func check(req *wire.Request) error {
	if n := req.Operations(); n != 1 {
		return invalid("a request must have one operation, not %d", n)
	}
	switch {
	case req.Get != nil:
		return cmp.Or(checkKey(req.Key), checkNoEnd(req), checkTimes(req.Get.Timestamp))
	case req.Commit != nil:
		return cmp.Or(checkNoEnd(req), checkCommit(req.Key, req.Commit))
	case req.Scan != nil:
		return cmp.Or(checkSpan(req.Key, req.End), checkTimes(req.Scan.Timestamp))
	case req.Settle != nil:
		return cmp.Or(checkNoEnd(req), checkAnchor(req.Key, req.Settle.Id), checkAttempt(req.Settle.Attempt), checkBegan(req.Settle.Id, req.Settle.Began))
	case req.Observe != nil:
		return checkRead(req.Key, req.End)
	case req.Refresh != nil:
		return cmp.Or(checkRead(req.Key, req.End), checkPeriod(req.Refresh.From, req.Refresh.To))
	case req.Unlock != nil:
		return cmp.Or(checkKey(req.Key), checkNoEnd(req))
	case req.History != nil:
		return cmp.Or(checkKey(req.Key), checkNoEnd(req), checkTimes(req.History.Timestamp))
	default:
		return checkNodeOperation(req)
	}
}

func checkNodeOperation(req *wire.Request) error {
	switch {
	case req.Prepare != nil:
		return cmp.Or(checkPoint(req), checkPrepare(req.Prepare))
	case req.Resolve != nil:
		return cmp.Or(checkPoint(req), checkTimes(req.Resolve.Timestamp))
	case req.Export != nil:
		return cmp.Or(checkSpan(req.Key, req.End), checkPeriod(req.Export.Start, req.Export.End))
	case req.Witness != nil:
		return cmp.Or(checkSpan(req.Key, req.End), checkTimes(req.Witness.End))
	case req.ImportStep != nil:
		return cmp.Or(checkSpan(req.Key, req.End), checkImportStep(req.ImportStep))
	case req.IndexStep != nil && req.IndexStep.Index.GetId() == 0:
		return invalid("an index's step must name the index")
	case req.IndexStep != nil:
		return cmp.Or(checkSpan(req.Key, req.End), checkTimes(req.IndexStep.Timestamp))
	case req.Split != nil && req.Split.Range < keys.FirstFreeRangeID:
		return invalid("a split cannot use the range ID %d", req.Split.Range)
	case req.Split != nil && keys.Users.Contains(req.Key) && len(req.Key) > 1:
		return cmp.Or(checkKey(req.Key), checkNoEnd(req))
	case req.TransferLease != nil && req.TransferLease.Store == 0:
		return invalid("a lease transfer must name a store")
	case req.ChangeReplicas != nil && req.ChangeReplicas.Add == req.ChangeReplicas.Remove:
		return invalid("a change of replicas must add or remove a store, and cannot do both to one")
	default:
		return checkRead(req.Key, req.End)
	}
}

// checkBound checks an end of a span.
func checkBound(key []byte) error {
	if len(key) > maxBoundBytes {
		return invalid("a key of %d bytes is over the limit of %d", len(key)-1, api.MaxKeyBytes)
	}
	if !keys.All.Contains(key) && !bytes.Equal(key, keys.All.End) {
		return invalid("the key %q lies outside the key space", key)
	}
	return nil
}

// checkKey checks the key of a row.
func checkKey(key []byte) error {
	if !keys.IsUser(key) {
		return checkRead(key, nil)
	}
	if n := len(keys.Bare(key)); n == 0 || n > api.MaxKeyBytes {
		return invalid("a key must have 1 to %d bytes, not %d", api.MaxKeyBytes, n)
	}
	return nil
}

func checkSpan(start, end []byte) error {
	if err := cmp.Or(checkBound(start), checkBound(end)); err != nil {
		return err
	}
	if (span.Span{Start: start, End: end}).Empty() {
		return invalid("a span must end after it starts")
	}
	return nil
}

// checkRead checks a span or, if its end is empty, the one place at its start.
func checkRead(start, end []byte) error {
	if len(end) == 0 {
		if end = keys.All.End; bytes.Equal(start, end) {
			return invalid("the key %q lies outside the key space", start)
		}
	}
	return checkSpan(start, end)
}

func checkPoint(req *wire.Request) error { return cmp.Or(checkRead(req.Key, nil), checkNoEnd(req)) }

func checkNoEnd(req *wire.Request) error {
	if len(req.End) > 0 {
		return invalid("the operation takes one key, not a span")
	}
	return nil
}

func checkTimes(times ...hlc.Timestamp) error {
	if latest := slices.Max(times); latest > hlc.Max {
		return invalid("the timestamp %d is out of range", latest)
	}
	return nil
}

func checkPeriod(from, to hlc.Timestamp) error {
	if to == 0 || from > to {
		return invalid("the period from %d to %d is not valid", from, to)
	}
	return checkTimes(to)
}

func checkImportStep(step *wire.ImportStep) error {
	_, knownStep := wire.ImportStep_Step_name[int32(step.Step)]
	_, knownChoice := wire.ImportStep_OnExisting_name[int32(step.OnExisting)]
	switch {
	case !knownStep || !knownChoice || step.Import == 0:
		return invalid("the import step is malformed")
	case step.Step == wire.ImportStep_COMMIT && step.Timestamp == 0:
		return invalid("an import's commit needs a timestamp")
	case step.Sheets && step.Step != wire.ImportStep_INGEST: // The range checks those as it stores them.
		return invalid("only an ingest takes sheets")
	}
	var last []byte
	for rest, row := step.Block, new(rows.Entry); len(rest) > 0 && !step.Sheets; {
		var err error
		if rest, err = row.Cut(rest); err != nil {
			return invalid("the import's block of rows is malformed")
		}
		if err := checkKey(row.Key); err != nil {
			return err
		}
		if err := checkValue(row.Key, row.Value); err != nil {
			return err
		}
		if order := bytes.Compare(last, row.Key); order > 0 || order == 0 && step.Step != wire.ImportStep_MIRROR {
			return invalid("the import's block is out of order at the key %q", keys.Bare(row.Key))
		}
		last = row.Key
	}
	return cmp.Or(checkTimes(step.Timestamp), checkAuthor(step.Author))
}
