package main

const (
	permitsGiven = "internal/ranges/permit/give.go"
	quorums      = "internal/ranges/lease/quorum.go"
	backings     = "internal/ranges/lease/backing.go"
	ousts        = "internal/ranges/replica/oust.go"
)

// These let a holder that has been replaced within its support go on, or a successor write beneath its reads.
var permitBugs = []bug{
	{
		"L11", "a holder serves on support alone",
		[]edit{{quorums, "min(support.Until, permit.Until), Ceiling: min(support.Ceiling, permit.Ceiling)", "support.Until, Ceiling: support.Ceiling"}},
		storeTests, "TestOustedHolderServesNoStaleRead",
	},
	{
		"L11", "a holder serves above its permits' ceiling",
		[]edit{{quorums, "min(support.Ceiling, permit.Ceiling)", "support.Ceiling"}},
		storeTests, "TestSuccessorStartsAboveAllThatPermitsAllowed",
	},
	{
		"L11", "a holder that takes up permits keeps the cover that it had",
		[]edit{{"internal/ranges/holder/events.go", "h.core.backers, h.core.cover = q, lease.Cover{}", "h.core.backers = q"}},
		storeTests, "TestLeaseFromBeforePermitsIsOustedSafely/read",
	},
	{
		"L11", "search: a holder vouches on support alone",
		[]edit{{quorums, "		return b.cover()\n", "		return b.support()\n"}},
		storeTests + " -search-depth 0", oldDiskSearch + "^well/ousted",
	},
	{
		"L12", "a follower revokes while its permit runs",
		[]edit{{permitsGiven, " || p.book.cfg.Mono() < g.until", ""}, {"internal/ranges/permit/watch.go", " && now >= p.giving.until", ""}},
		storeTests, "TestOustedHolderServesNoStaleRead",
	},
	{
		"L12", "a follower revokes a lease that needs no permits",
		[]edit{{backings, " && b.permitted.Lease == id", ""}},
		storeTests, "TestLeaseThatNeedsNoPermitsIsNotOusted",
	},
	{
		"L13", "a permit lists no revocations",
		[]edit{{permitsGiven, "g.revocations, g.revoked\n", "g.revocations, nil\n"}},
		storeTests, "TestPermitDoesNotRenewARevokedLease",
	},
	{
		"L13", "a revocation is listed only once",
		[]edit{{permitsGiven, "		g.owed = nil\n", "		g.owed, g.revoked = nil, nil\n"}},
		storeTests, "TestPermitDoesNotRenewARevokedLease",
	},
	{
		"L13", "a revocation waits for the holder's loop",
		[]edit{{quorums, "p.revoked.Load() >= p.term", "false"}},
		storeTests, "TestPermitDoesNotRenewARevokedLease",
	},
	{
		"L14", "a follower that has revoked reports no ceiling",
		[]edit{{permitsGiven, "return g.ceiling, true", "return 0, true"}},
		storeTests, "TestSuccessorStartsAboveAllThatPermitsAllowed",
	},
	{
		"L14", "a report leaves out what was allowed without this run's permits",
		[]edit{{backings, "max(ceiling, b.permitted.Ceiling)", "ceiling"}},
		storeTests, "TestLeaseFromBeforePermitsIsOustedSafely/early",
	},
	{
		"L14", "a follower that backs a lease anew still reports what it had permitted before",
		[]edit{{backings, "if b.revoked[i].Lease == leader {", "if false {"}},
		"./internal/ranges/lease", "TestReportOnARevokedLeaseIsThatOfItsPermits",
	},
	{
		"L14", "a report leaves out an earlier run's permits that came after the claim was sent",
		[]edit{{backings, "promise{}, max(ceiling, ended)", "promise{}, max(ceiling, min(ended, 0))"}},
		"./internal/ranges/lease", "TestReportCoversThePermitsOfEarlierRuns",
	},
	{
		"L14", "a replica that is vouched for does not answer for what its voucher has served",
		[]edit{{backings, "if b.voucher.Lease == prior {", "if false {"}},
		"./internal/ranges/lease", "TestReportCoversWhatAVoucherHadServed",
	},
	{
		"P10", "one follower's word ends a lease",
		[]edit{{ousts, "case !r.env.Permits.Silent(against.Holder):", "case false:"}},
		storeTests, "TestHolderThatOneFollowerHearsKeepsItsLease",
	},
	{
		"P10", "a follower that stood still blames the holder",
		[]edit{{"internal/ranges/permit/watch.go", "min(now-w.looked, mostCredit)", "now - w.looked"}, {"internal/ranges/permit/watch.go", "if now >= w.looked+stillTime {", "if false {"}},
		"./internal/ranges/permit", "TestStoreThatStoodStillBlamesNobody",
	},
}
