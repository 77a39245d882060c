# Bug 1351: one hung `credential_process` stopped the cluster's backups

**Seen as** a schedule that made no link, a job that could not be cancelled, and a node that ignored SIGTERM. Found by the tester of jobs.

**Cause.** minio-go ran the program with no limit, under a lock that every request takes whatever its context says.

**Fix.** Waybill runs the program itself, for 20 s at most. Any search for credentials that takes over a second goes on outside the lock. Requests meanwhile use the old key if it is still good, or wait within their contexts.

**Cost.** A program that needs more than 20 s, such as one that asks a person, must have cached its answer.

**Tests.** `TestRequestEndsWithItsContextWhileCredentialsAreFetched`, `TestCredentialProcessThatHangsIsEnded`. The first passed without the fix while it made only one request: the library lets the caller who began a search leave it.
