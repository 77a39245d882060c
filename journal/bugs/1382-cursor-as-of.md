# 1382. TypeScript's `cursor(span, {asOf})` always failed

**Found by** the tester of the TypeScript and Go clients.

**How it showed.** It was refused as `invalid`.

**Cause.** It passed `asOf` on as an option of the call. Behind that, a relative time was fixed by a read outside the span, which a certificate with prefixes may not make.

**Fix.** It takes `asOf` out, and reads within the span.

**Tests.** `misuse.test.ts`.
