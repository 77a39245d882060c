# 523. A node that was down at a revocation served the certificate on its return

**How it showed.** A loop sent transactions with a revoked certificate to real nodes. One that had been down at the revocation committed 117 of them, and one that started on an empty disk committed 3.

**Cause.** The first node served before gossip had brought it the list. Both admitted connections while they started, and those stayed open until they were judged again, up to a second later.

**Fix.** A starting node already asks some peers for their tables, for up to a second, to learn whether its store has gone on elsewhere. It now takes their policy too, so the start has no new wait.
A node with an empty disk gets the policy when it joins. And a new list closes the connections of the certificates on it at once.

**Not chosen.** Serving nobody until a peer has answered. A node that gets no answer in that second serves by the list that it saved, as one that is cut off does.

**Test.** `TestReturningNodeRefusesWhatWasRevokedMeanwhile` in `test/access`, and two planted bugs.
