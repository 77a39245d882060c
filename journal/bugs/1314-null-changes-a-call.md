# 1314. In TypeScript and over HTTP, null silently made another call

**Found by** the tester of the TypeScript and Go clients.

**How it showed.** `id: null` got a random ID, so a repeated charge applied twice. `cursor: null` followed from the present. `tx.get` ignored `asOf`, and a promise passed for the span of all keys.

**Cause.** The check of fields looked only at their names, and Go's JSON decoder takes null for a field that is left out.

**Fix.** TypeScript refuses null in any field, anything but a plain object, and options where a call has none. A node refuses null for an ID, a cursor, a time, a part or a span's bound. The thin clients refuse an empty cluster ID, and Python an ID that is no string.

**Tests.** `misuse.test.ts` and `TestNullDoesNotMakeAnotherCall`.

**Not done.** Python's `id=None` and `cursor=None` are the declared defaults, as `undefined` is in TypeScript, so they still mean none.
