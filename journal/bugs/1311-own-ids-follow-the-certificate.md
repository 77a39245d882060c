# 1311. Commits applied twice after a certificate gained or lost its prefixes

**Found by** the tester of access.

**How it showed.** A running program got a certificate with its first prefix. At its next connection, the repeat of an own ID applied again. TypeScript gives every write such an ID, so its own resends did too.

**Cause.** Whose IDs a request meant went by the certificate of each connection.

**Fix.** A client keeps the space of IDs that it began with. Go fixes it at `Open`. A stream's first message names it, and Python and Java use only streams that agree. TypeScript sends it as `Waybill-Id-Space`, and the node refuses another.
An ID that a thin client makes for one call moves to the new space, unless a copy is in doubt. So only a program's own IDs are refused, with the advice to make a new client.

**Tests.** `TestOwnIDKeepsItsMeaningUnderAnotherCertificate`, for every client, with prefixes gained, prefixes lost and another name.

**Cost.** A node before protocol 6 names no space, so the thin clients cannot check it.

**Not done.** One space for each name, whatever its prefixes. Callers without prefixes share their IDs, and stored outcomes do not say whose they are, so that change would itself apply repeats twice.
