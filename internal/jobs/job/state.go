package job

import (
	"bytes"
	"strings"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/run"
)

// owner identifies one node's one execution of a job.
type owner struct {
	node  uint32
	token uint64
}

// state is one job as a transaction sees it. Its methods are every transition that a job can make,
// and do no I/O.
type state struct {
	now hlc.Timestamp
	// record is nil if the job does not exist, and claim also once it has finished.
	record *wire.JobRecord
	claim  *wire.JobRoster_Claim
}

// submit creates the job, unless the same request already did.
func (s *state) submit(req Request, by owner, in run.ID) error {
	if s.record != nil {
		if s.record.Job.Kind != req.Kind || !bytes.Equal(s.record.Spec, req.Spec) {
			return api.Errorf(api.Code_ID_REUSED, "job %d already exists and does something else; pick a new ID", req.ID)
		}
		return nil
	}
	s.record = &wire.JobRecord{
		Version: formatVersion, Spec: req.Spec, Run: uint64(in),
		Job: &api.Job{Id: req.ID, Kind: req.Kind, Description: printable(req.Description), Created: s.now, Author: req.Author},
	}
	s.claim = &wire.JobRoster_Claim{Job: req.ID, Kind: req.Kind}
	s.take(by)
	return nil
}

func (s *state) take(by owner) {
	s.record.Job.State = api.Job_RUNNING
	s.claim.Node, s.claim.Token, s.claim.Due = by.node, by.token, hlc.Add(s.now, claimFor)
	s.claim.Heir, s.claim.HeldFor = 0, 0
}

func (s *state) held() bool { return s.record.Job.State == api.Job_HELD }

// adopt takes a job whose claim or hold has lapsed, given its owner's row.
func (s *state) adopt(by owner, from *wire.JobOwner, steady steadyClock) {
	if s.claim == nil || !hasLapsed(s.claim, from, by.node, s.now, steady) {
		return
	}
	s.inherit(by)
}

func (s *state) inherit(by owner) {
	if s.held() {
		s.fail(api.Errorf(api.Code_ABORTED, "job %d was held for too long without a decision; run it again", s.claim.Job))
	} else {
		s.loseOwner()
		if s.record.Job.Parked {
			return
		}
	}
	s.take(by)
}

// hold gives the job up until limit has passed, unless its decision has already come.
func (s *state) hold(result []byte, limit time.Duration) {
	if s.record.Released || s.record.Job.Error != nil {
		return
	}
	s.record.Job.State, s.record.Job.Result, s.record.OwnersLost = api.Job_HELD, result, 0
	s.claim = &wire.JobRoster_Claim{Job: s.claim.Job, Kind: s.claim.Kind, Due: hlc.Add(s.now, limit), HeldFor: int64(limit)}
}

func (s *state) release(by owner) {
	if s.claim == nil {
		return
	}
	s.record.Released = true
	if s.held() {
		s.take(by)
	}
}

func (s *state) failHeld(by owner, cause error) {
	if s.held() {
		s.fail(cause)
		s.take(by)
	}
}

func (s *state) cancel(by owner) {
	if s.record.Job.Parked {
		s.unpark(by)
	}
	if s.claim == nil {
		return
	}
	if s.record.Job.Error.GetCode() == api.Code_UNAVAILABLE {
		s.record.Job.Error = nil // It would invite the job's caller to run it again.
	}
	if !s.fail(api.Errorf(api.Code_ABORTED, "job %d was cancelled", s.claim.Job)) {
		return
	}
	s.record.Cancelled, s.claim.Interrupt = true, true
	if s.held() {
		s.take(by)
	}
}

// fail notes why the job must be undone, unless it is too late or there is an earlier reason.
func (s *state) fail(cause error) bool {
	if s.record.Irrevocable || s.record.Job.Error != nil {
		return false
	}
	failure := api.AsError(cause).CloneVT()
	failure.Message = printable(failure.Message)
	if failure.Code == api.Code_OUTCOME_UNKNOWN {
		failure.Code = api.Code_UNAVAILABLE // Undoing the job settles whatever was in doubt.
	}
	s.record.Job.Error = failure
	return true
}

func (s *state) tookEffect() {
	s.record.Irrevocable, s.record.Released = true, true
	s.record.Job.Error, s.record.Cancelled, s.claim.Interrupt = nil, false, false
}

func (s *state) succeed(result []byte) {
	s.tookEffect()
	s.record.Checkpoint = nil // that of a job that was undone stays, to show what it may have left behind
	s.finish(api.Job_SUCCEEDED, result)
}

func (s *state) endInPart(partial error) {
	s.tookEffect()
	s.record.Job.Error = api.AsError(partial)
	s.finish(api.Job_FAILED, nil)
}

func (s *state) undone() {
	if s.record.Cancelled {
		s.finish(api.Job_CANCELLED, nil)
	} else {
		s.finish(api.Job_FAILED, nil)
	}
}

func (s *state) finish(as api.Job_State, result []byte) {
	job := s.record.Job
	job.State, job.Result, job.Finished = as, result, s.now
	s.claim = nil
}

// view returns the job as users see it, but for its progress.
func (s *state) view() *api.Job {
	job := s.record.Job.CloneVT()
	job.Node, job.TookEffect = s.claim.GetNode(), s.record.Irrevocable
	return job
}

// printable makes text that quotes keys or file names fit for a protobuf string.
func printable(text string) string { return strings.ToValidUTF8(text, "\uFFFD") }
