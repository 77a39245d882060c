# 1375. In asyncio, a function's own error was lost if it cancelled a read

**Found by** the tester of the Python and Java clients.

**How it showed.** One task of a `TaskGroup` raised, and the group cancelled the other's read. The function ran hundreds of times, and the caller got `unavailable`.

**Cause.** That of bug 1305: the cancelled read was noted as a lost node.

**Fix.** A cancelled call keeps its run from committing, and calls for no other.

**Tests.** The scene `taskGroup` of `TestPythonsHabits`.
