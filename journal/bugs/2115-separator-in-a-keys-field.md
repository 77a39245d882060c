# 2115. `--key` copied a field's separator into the key

**Seen as** a scan of `by-customer/acme/` that listed a row of the customer `acme/uk`. The manual's index code escapes names and the template did not, so that code also missed an imported "Le Havre".

**Cause.** A field was copied as it was, so a key did not show where the field ended.

**Fix.** Such a field fails the import, which names the line and both ways on: `{a:url}` and `{a:raw}`. Two fields with nothing between them are refused too, since `1`,`23` and `12`,`3` make one key.
`{seq:08d}` refuses a sign or a ninth digit, which would sort out of order.

| Separators | Result |
|---|---|
| Only `/` | Misses `user:{name}:{id}` |
| All the template's punctuation | Refuses each date and UUID in `by-day/{day}/{id}`, for the hyphen of `by-day` |
| The punctuation after the field, and `/`; with no `/`, that before the field | Chosen. `order-{uuid}` is refused though it has one reading, and needs `:raw` |

Escaping by default was not chosen: a nightly import would silently write other keys than the night before.

**Older nodes.** The client parses local files, so the formats work with any cluster. Nodes parse URLs, and one of protocol 6 would take `a:url` for a field's name. An import of a URL with a format therefore needs cluster version 7. Sent straight to an old node, it fails for lack of that field.
One without a format runs during an upgrade, and an old node then reads it by the old rule.

**Tests.** `TestKeyWithTwoReadingsIsRefused`, `TestTemplateEscapesKeepsOrPadsItsFields`, `TestKeyFormatsOnAURLNeedVersion7`.
