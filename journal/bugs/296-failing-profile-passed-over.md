# 296. An AWS profile that failed was passed over

**How it showed.** With a misspelt `AWS_PROFILE`, a missing helper, an SSO profile without a login or a `role_arn`, requests went out unsigned, or under the next source's identity. No error named the cause.

**Cause.** The library has one kind of error for a profile that is absent and for one that fails, and ignores `role_arn`. Only a helper's exit status counted as a failure.

**Fix.** The shared files are read to see whether an identity was meant. If one was and there is no key, no later source is asked, and no request is sent.

**Cost.** `AWS_PROFILE` can no longer name a profile that only sets a region, on a machine that has a role.

**Test.** `TestProfileThatFailsIsNeverPassedOver`.
