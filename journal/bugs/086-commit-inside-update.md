# 86. `Commit` inside `Update` applied, and `Update` said that it had not

**How it showed.** A function that called `tx.Commit()` wrote its rows. `Update` then returned `ErrInvalid`, which promises that nothing applied.

**Cause.** `Update` committed a second time, and reported that the transaction had ended.

**Fix.** Inside `Update` or `View`, `Commit` sends nothing and fails the transaction. Among the other misuses, a nil function and a nil `Txn`
panicked, and now get `ErrInvalid`. `Rollback` inside `Update` and the use of a `Tx` afterwards were refused already. It costs nothing.

**Test.** `TestMisuseIsRefusedAndAppliesNothing`.
