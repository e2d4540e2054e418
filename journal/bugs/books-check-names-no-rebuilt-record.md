# `books check` named no rebuilt record

**Mended.** After a loss, a retry could get another position and time than its first answer, and no command said for which requests.

## How it showed
An independent record of answers around salvages was compared with what `books check --keys` named.

## Cause
It named only what had changed the money. A rebuilt record leaves the sums as they were, so the feed was not read.

## Fix
`--keys` always reads the feed, and names each accepted record that has `rebuilt` set.

## Test
`TestARebuiltRecordIsNamedAlthoughTheBooksBalance`.

## Cost
`--keys` reads the whole feed even if the books balance. A check without it costs what it did.
