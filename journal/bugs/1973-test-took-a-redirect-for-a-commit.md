# 1973. A test took a redirect for a commit

**Found by** repeated runs of all tests on a busy machine.

**How it showed.** `TestClientCannotChooseItsAuthor` found two versions after three commits, in 1 of 441 runs. That looked like a lost write.

**Cause.** The test speaks the wire protocol itself, and took any answer without an error for a commit. In the traced run the first answer had no timestamp. By reading, that is the redirect of a relay that met a moving lease, which says that nothing came of the request.

**Fix.** The test sends the request again, as a client does, and requires a timestamp.

**Test.** That test.

**Cost.** None. The product did not change.
