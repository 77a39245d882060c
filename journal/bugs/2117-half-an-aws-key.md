# 2117. Half an AWS key gave unsigned requests, or another identity

**Seen** at a mock. With only `AWS_ACCESS_KEY_ID` set, requests were not signed. With only the secret, they were signed by the profile's key. Neither error named the cause.

**Cause.** The library's reader of the environment returns half a key with no error.

**Fix.** Half a key fails with `permission_denied`, names the missing variable, and sends nothing. Four smaller misreadings went with it:

| Was | Now |
|---|---|
| `AWS_ENDPOINT_URL` was ignored, so a URL meant for another server went to Amazon | Such a URL is refused. Following the variable would let one URL name different storage on different nodes |
| Naming Amazon's own endpoint turned roles off | S3's own hosts get them, by a strict pattern, since a role's token must reach nobody else |
| The library chose the dual-stack hosts unasked | Only with `AWS_USE_DUALSTACK_ENDPOINT=true`, as in AWS's tools. This was not run against Amazon |
| An archived object's 403 blamed the credentials | It is `refused`, and names the storage class |

**Tests.** `TestHalfAKeyInTheEnvironmentSendsNoRequest`, `TestURLWithNoEndpointIsRefusedIfTheEnvironmentNamesAnother`, `TestRoleCredentialsAreOnlyForAmazon`, `TestArchivedObjectDoesNotBlameTheCredentials`.
