# What `make test` leaves to CI

2027-01-05. This stands. It replaces the section on time in [checks that can fail](checks-that-can-fail.md#time).

- **Decision:** `make test` keeps every unit test, script and seed that it had, and one or two real clusters for each feature. Lint and 24 tests of real processes run in other steps of CI, unchanged.
- **The number:** 236 s for an ordinary user on two cores with empty caches, where it took 553 s against a limit of 600.
- **Price:** `make test` can pass where CI fails. A change to recovery, upgrades or members needs `make test-e2e` too, and every change needs `make lint`.

## Where the time went

The 553 s was given to us. The rest are our own single runs, on two cores of a machine whose other cores were busy. This one is of `73b537c`,
with an empty build cache, but as root and with the modules already fetched, and it took 469 s.

| Step | Wall time | CPU |
| --- | ---: | ---: |
| Compiling everything, and `go vet` | 88 s | 167 s |
| Building staticcheck, and running it | 60 s | 115 s |
| The tests | 321 s | 569 s |
| Of those, `test/e2e` | 222 s | |
| And the simulator's | 49 s | |

We had assumed, as the Makefile's comment did, that the tests of real processes mostly wait. They do on a large machine. On two cores the
tests kept both 89% busy, and many of those tests took twice as long as they did with more cores.

Afterwards `.ci/run user` gave the 236 s, and 237 s more for `make test-e2e`. With the first tests of funds (`87b5c55`), on a busier machine, `make test` took
261 s, and failed only for a link to a page that had yet to be written. `make demo` took 111 s just before it, from empty caches.

## Options

| Option | Built | |
| --- | --- | --- |
| More tests at once | No | There is only 11% to gain, and each cluster would be starved further |
| One cluster for several tests | No | Nearly all of them kill nodes or ruin disks, so one test's faults would reach the next |
| Shorter leases and waits in the tests | No | It would change what the tests of faults test |
| Fewer seeds | No | The 100 take 12 s |
| **Lint and the long tests in steps of their own** | Yes | |

The race detector's step also passes `-short`, and two busy cores have [found faults](checks-that-can-fail.md#a-test-that-failed-on-busy-cores) that many did not. A plain
skip would have lost both. So a long test calls `harness.Long`, and CI still runs it in all three ways: on two cores as an ordinary user, as root, and under the race detector.

## Decide again if

`make test` passes six minutes, or a test that was moved often fails in CI after `make test` has passed.
