# 4271. A view that began during a restore found no rows by a lookup

**Found by** an independent tester, in the fixes of [3124](3124-get-overtaken-by-a-restore.md) and [4021](4021-lookups-missed-rows-that-were-on-their-way.md).

**How it showed.** A TypeScript `view` took its time during a restore. After the commit its scan got `span_busy`, but its lookup succeeded with none of the ten rows.

**Cause.** A range of entries refused lookups only while the restore was undecided. And a lookup could not say that its time was only the present at which its caller began.

**Fix.** The range also refuses a lookup of the present whose time lies between a restore's beginning and its commit. Lookups heed the header `waybill-of-present`, as gets do. TypeScript sends it, and so does a Go snapshot that took its time from `WithCursor`.

**Tests.** `TestLookupThatTookItsTimeDuringARestoreDoesNotPassOverItsRows`, and one in TypeScript's `retry.test.ts`.

**Cost.** It holds from cluster version 8 on. An older TypeScript client sends no header, and reads the past as before.
