# A reopen names the version that it reopens

2027-01-04

- **Decision:** a reopen must carry `marketVersion`. It is a term of the key, is kept in the record, and no client of ours ever refreshes it.
- **The number:** after an acknowledged suspension, a held-up reopen let in 2 of 3 later bets. Now it lets in none.
- **Price:** callers that reopen without a version break. The batch format and the protocol between nodes both change, so the upgrade needs a full stop.

## The problem
A trader suspends a market and reopens it. The reopen is held up in a paused node or behind a cut link. A goal is scored, the
trader suspends again, and that is acknowledged. Then the old reopen arrives. Its key is new to the owner, so it is accepted, and
bets get in after the goal. The review of `0ee9350` found this; the figures above are from our own run of its schedule.

## Why the earlier checks missed it
They all checked the promise as it was written: "no bet is accepted after a suspension *before the market reopens*". The market
had reopened, by a request that was still in doubt, and a request in doubt may take effect at any time. The history is
linearizable, so Porcupine, the audit and the simulator's referee were right to pass it. The API was wrong: a reopen could not say
which suspension it meant. Its comment, "a retry cannot undo a later change", was true only once the first attempt had been decided.

## Options
| Option | Why not |
| --- | --- |
| A deadline on changes | It rests on clocks, and a reopen that is 50 ms late is as harmful as one that is a minute late |
| An optional version | The unsafe call would stay the easy one |
| The version as a condition that a retry may change, as it is for bets | A client that refreshed it would get the first record or a new decision, depending on whether the first attempt had arrived, and never learn of its bug |
| Work the named version out from the record | Possible only for an accepted change. A rejection has to store it |

## The clients
The SDK and the command refuse a reopen with no version. At first they read it from the owner, if they also drew the request id. But that read
could be held up as well, which [brought the defect back](bugs/reopen-reads-its-version-late.md). A reopen that ends in
doubt gives the request id and the version to repeat.

The load sends all of a market's changes in a trace from one sender. A reopen waits there for the earlier ones, without holding
up other rows. A row that repeats a reopen's key names the version that the first did.

## Relatives
- A delayed `CreateMarkets` is harmless: a market has one creation key, so it gets the first record.
- A suspension of a suspended market must raise the version, or the delayed reopen would still match. It did already, and now has a test.
- A delayed suspension can stop a market that was reopened. That costs no money, and a suspension should never fail for a
  stale version unless its sender asks for that. A close is final whenever it arrives.

## Old records
Batch format 2 appends the named version to a change. Format 1 is still read. Its reopens named no version, and a retry of one
now has to, so those records match any version. The CSV export keeps its columns, so that one begun
before the upgrade can carry on. The PostgreSQL export adds a column to an older schema when it starts.
