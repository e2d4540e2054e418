# The baseline

The commit tagged `baseline` is the first that does the whole job, and all later speed work is measured against it. It
is the plain version of each choice: the log and the key index are both in Pebble, a bet that enters away from its owner
waits for the owner to release it, and decisions are sealed after a fixed 2 ms.
