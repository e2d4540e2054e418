# One unanswered survey ended an operator's command

**Mended.** On a busy machine, `region empty` ended halfway with `no node gave its status`.

## How it showed
In one of two runs of the tests of real processes, on crowded cores.

## Cause
A command polls the nodes until its change is complete, and gave up at the first poll that none answered within a second.

## Fix
A survey is tried five times while the nodes are only slow. A command that has had an answer bears 10 s of any silence (`survey/await.go`).

## Test
`TestACommandOutlivesASurveyThatNobodyAnswers`.

## Cost
If every node hangs, `status` says so after 5 s, and not 1.
