# `certificate roll switch` went on after a `roll add` that had failed

**Mended.** `cluster.json` was left trusting only an authority whose key was destroyed.

## How it showed
An independent test of the commands failed one write of `roll add`. The next two steps exited 0, and none could then mend the file.

## Cause
`switch` looked only at the folder's own `ca.crt`, which `add` writes first.

## Fix
It refuses while any node's `ca.crt`, or `cluster.json`, trusts the old authority and not the new.

## Test
`TestNoSwitchFollowsAnAddThatWasCutShort`.

## Cost
None.
