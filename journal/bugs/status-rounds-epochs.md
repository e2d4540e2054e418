# `status --json` gave epochs that jq rounds

**Mended.** From 2^53 on, a script that reads numbers as floats saw a wrong epoch, and could miss a change of owner.

## How it showed

By reading. Each restore, or recovery that accepts loss, adds about 2^50 to a shard's epoch, so it takes eight or nine of them.

## Cause

The API, the export and the console write 64-bit numbers as strings. The survey wrote its epochs as numbers.

## Fix

An epoch of 2^53 or more is a string. A lower one is still a number, since scripts subtract them. The survey has no versions.

## Test

`TestAReaderOfFloatsGetsEveryEpochExactly`.

## Cost

A script must accept both forms.
