# 1546. A repeat applied again if its program restarted with a certificate that gained or lost prefixes

**Found by** reading, while fixing bug 1311.

**How it showed.** A program committed under an own ID, restarted with its first prefix, and repeated the ID. The transaction applied again.

**Cause.** Callers without prefixes share their IDs, and a caller with prefixes has its own. So an ID has two anchors for one name, and a commit looked only at the one that its certificate chose.

**Fix.** The two anchors differ only in their last 12 bytes, and a split now never falls between them. So one holder has both, and looks at both in the step that decides a commit or reports a status.
An outcome's row already has an author. The shared one counts for a limited caller only if it is the author, so it learns nothing of others. A failed condition now has an author too.

Some rows have none: those from before a cluster had TLS, an earlier release's failed conditions, and the refusals that a recovery or a partial restore writes. Such a row counts if it is for the same content. Where that cannot be told, the ID is `unknown`, and its use fails with `too_old`.
The same holds for an unused ID whose anchors an earlier release has split apart, which is at most one for each range.

**Not chosen.** A part in another range for the second anchor, which would cost each commit a round. A scan of all anchors of the ID cannot use the tables' filters, so it is only for old Go clients, which do not send the shared anchor.
That scan first passed over rows with no author, as a tester of the fix found.

**Beside old nodes.** A holder of protocol 5 looks at one anchor, and a tester saw 16 of 16 repeats apply twice during an upgrade. A call may pass through old programs alone, so only its certificate can stop it.
`cert create` adds a second organisational unit where a name may have gained or lost its prefixes. An old node then finds no role, and a new one refuses own IDs until cluster version 6, since it might pass them to an old holder.
So until then, a limited writer's certificate must be renewed in place.

**The rest.** That leaves certificates without the unit: from the old command or another tool, or for a name that loses its prefixes in a new directory. An old node cannot tell the first two from those that it must serve.
Marking every certificate in a new directory would shut out each new administrator and writer, for as long as any old node runs.
That was tried. But a real node of `c0f6c2cb` then refused a new writer's `put`, and a new administrator's `status`, on which a rolling restart waits. It was not kept. [Protocol 7](2107-repeat-under-unstated-ids.md) works beside no such node, and gives no such unit.

**Tests.** `TestRepeatAfterARestartWithOtherPrefixes`, `TestRepeatsRaceUnderCertificatesWithOtherPrefixes`, `TestNoSplitPartsTheAnchorsOfAnOwnID`, `TestOldClientThatGainsPrefixesFindsItsOutcome`.

**Cost.** Under TLS, one more point read for each commit under an own ID; not measured. Nothing stored has a new form. It takes upgraded nodes. An old Go client with prefixes does not wait for a copy that is being stored at the other anchor in that very moment.
