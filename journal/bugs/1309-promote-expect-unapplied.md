# 1309. `standby promote --expect` succeeded though that link was not applied

**Found by** the tester of backups.

**How it showed.** A planned switch was run again after a late write, with the new head. It succeeded, and the late row was not there.

**Cause.** A promoted cluster answered any order with success. So it also did for a plain order that had given way to one with `--as-applied`.

**Fix.** The policy keeps the order that was obeyed. Any order that asks for more is held against the backup and the promoted time, by the function that decides a promotion.

**Cost.** Such an order is refused while the old storage cannot be read. A true repeat needs no storage.

**Tests.** `TestOrderToAPromotedStandbySucceedsOnlyIfItsTermsAreMet`.
