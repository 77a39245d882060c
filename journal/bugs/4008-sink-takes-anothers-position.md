# Bug 4008: a sink took another's position

**Found by** two independent testers.

**Seen as** sinks that skipped their initial scan, or each other's versions, with no error: under a new `--name` with the same `--state`, with another query in the webhook's URL, and as another part under one name.

**Cause.** A position did not say whose it was. A scan's cursor fits every part, no cursor names a receiver, and the default name leaves out the URL's query.

**Fix.** Every stored position names its sink's name, receiver, span and part, and the relay refuses another's. A Kafka sink checks that before it claims the name, so the rightful sink goes on.
A position with no owner goes to the first sink that makes a delivery from it. A new name that says where it starts gets a state file beside the old one's.

**Tests.** The first four in `test/sinks/position_test.go`. Positions of `901ef8be` were also resumed with the real programs, back and forth, in two parts to each kind of receiver: 90 of 90 versions, each once.

**Cost.** A webhook whose token changes needs `--confirm`, with the code from the refusal. A Kafka sink makes one more commit at each start.
