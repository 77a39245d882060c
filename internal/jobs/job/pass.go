package job

import "errors"

// ErrPass is returned by Run to leave the job to the other nodes, which can do what this one cannot. That counts as
// the loss of an owner, so a job is not passed around for ever.
var ErrPass = errors.New("the job goes to another node")

// pass leaves a claim that has lapsed and has no token. It still names this node, which comes last: see [lapsesAt].
func (s *state) pass() {
	if s.record.Job.Error == nil {
		s.claim.Token, s.claim.Due = 0, s.now
	}
}
