# One frozen export locked out every other

**Mended.** After an export froze or lost its machine during a write, every later one waited a minute and exited, for hours.

## How it showed

The link to PostgreSQL went silent during a `COPY`. Each new export said `cannot use schema homeward: timeout`. No record was lost.

## Cause

The lost session held the cursor's row. It counted as active, so `idle_in_transaction_session_timeout` never fired, and only TCP's keepalive would have ended it.

## Fix

An export that cannot get the row looks, every 2 s, for a session of its own user that has locked the cursor's table, and whose statement is 30 s old and waits for its client.
It ends that session, whose write is rolled back together with its cursor.

## Test

`TestAnExportLostDuringACopyLocksNoOtherOut`.

## Cost

A living export whose one `COPY` takes over 30 s can be ended by a second that starts beside it. Another database user's session is not ended.
