package main

const (
	doubts  = "internal/ranges/lease/doubt.go"
	ballots = "internal/ranges/replica/ballot.go"
)

var vouchedAtOnce = edit{"internal/ranges/replica/vouch.go", "outlived := !wide(r.desc()) ||", "outlived := true ||"}

// These treat five voters as three are treated.
var fiveBugs = []bug{
	{
		"R6", "only one disk of a zone is taken to be old",
		[]edit{{doubts, "max(most, beside(store, doubtful))", "1"}},
		storeTests, "TestZoneOfOldDisksMakesNoMajorityOfFive",
	},
	{
		"R6", "a lost disk excuses the other one of its zone",
		[]edit{{doubts, "beside(store, lost) == len(lost)", "len(lost) == 0"}},
		"./internal/ranges/lease", "TestDecisiveVotesOfFiveAllowForAWholeZone",
	},
	{
		"R6", "a candidate of five counts a vote that has been forgotten",
		[]edit{{ballots, "wide(r.desc()) && m.Term != r.election.orderedTerm", "false"}, vouchedAtOnce},
		storeTests, "TestForgottenVoteElectsNobody",
	},
	{
		"R6", "one of five is vouched for while its earlier vote may count",
		[]edit{vouchedAtOnce},
		storeTests, "TestOneOfFiveIsVouchedForOnlyOnceItsEarlierSupportHasRunOut",
	},
	{
		"R6", "a peer that was put back with it resumes a replica",
		[]edit{{"internal/ranges/replica/resume.go", "len(apart) > 0", "false"}},
		storeTests, "TestPeerInTheSameZoneResumesNoReplicaOfFive",
	},
}
