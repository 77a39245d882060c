# 2107. A repeat applied twice when a name's prefixes changed, or near an upgrade

**Found by** the testers of the fixes of [1546](1546-repeat-under-a-new-certificate.md), [1772](1772-anothers-id-after-a-first-prefix.md) and [1329](1329-repeat-of-a-commit-without-a-receipt.md).

**Cause.** A caller's space of own IDs was inferred from whether it had prefixes. After a name gained some, the repeat of another name's transaction looked exactly like a
transaction of its own with the same ID and content, and that was served.

**Fix.** A certificate states its space: `--ids own` or `--ids shared`. Under one that states none, the look-alike is refused with `too_old`, and the message names both choices.
`cert create` no longer guesses from the certificate that it replaces. The case beside nodes of protocol 5 went with them, and a recovery near that upgrade [is refused](2103-whole-recovery-of-an-older-store.md).

A caller that shares IDs can name any outcome, and a Go client states its content's digest itself. So its node withholds results of keys outside its remit, and the key in a failed condition's message.
Release `7f87533c` would give such a caller IDs of its own. `shared` is therefore a second organisational unit, beside which that release finds no role. `own` is a URI, which it passes over.

**Not chosen.** Requiring `--ids` would break scripts, and a certificate without it is safe. A status under such a certificate still says nothing of another name's outcome: it has no content to compare, and the repeat that may follow is refused.

**Left.** A holder that still runs `7f87533c` does not refuse the look-alike.

**A repeat after 25 hours** still applies again. An own ID is any text, so it carries no time. Reading one from IDs that look like UUIDs of version 7 would refuse the first use of an old order's ID.
Keeping every ID for good costs a row for each transaction. The IDs that the Go, Python and Java clients generate do carry their time, and get `too_old`.

**Tests.** `TestCertificateSaysWhoseIDsALimitedCallerHas`, `TestSharedIDsGiveNoResultsOfOthersKeys`.
