# A restore ignored HOMEWARD_DIR

**Mended.** With `HOMEWARD_DIR` set, a restore filled another cluster's folder and exited 0, and the new cluster would have started with no records.

## How it showed

`init` and then `restore` were run with `HOMEWARD_DIR` set, in a directory that also held an unused `homeward-cluster`.

## Cause

The default of `--config` did not look at the variable. The test that guards it looked only at flags called `--dir`.

## Fix

The default follows `HOMEWARD_DIR`, and the command names the folder that it filled.

## Test

`TestARestoreFillsTheClusterThatTheEnvironmentNames`.

## Cost

None.
