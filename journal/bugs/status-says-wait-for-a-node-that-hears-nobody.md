# `status` said to wait, for ever, for a node that heard nobody

**Mended.** Its shards stayed short of a copy, while the diagnosis said that no help was needed.

## How it showed
An independent test of replacing machines left one's peer port shut, and started another from an image with an earlier build.

## Cause
A node that is not yet vouched for was excused from the checks of links, as one that is still dialling, however long ago it had started. It was then called "catching up".

## Fix
A node that is behind, and has heard no peer for 10 s, is a warning. The step is to install a newer release if it is too old, and otherwise to mend its links.
A node that hears some peers and still gets no further is not told apart yet.

## Test
`TestNobodyIsToldToWaitForANodeThatHearsNoOther`.

## Cost
None.
