# What the libraries allocate, and a guard that measures

2027-01-05. This stands, but for its frame watcher, which went when [HTTP/2 became our own](cost-of-a-call.md). It adds to [Hostile clients](hostile-clients.md). A third review found two more ways past the budgets, which the guard
did not hold: [hang-ups](bugs/hang-ups-stay-in-memory.md), and [one malformed frame](bugs/one-frame-past-the-limit.md).

- **Decision:** no library parses what the gateway has not first bounded. Behind those bounds, a guard measures what clients really hold, and drops connections when that passes what they are charged.
- **The number:** three attacks took a node past 2 GiB in seconds. They now grow it by 10, 121 and 38 MiB. With the three fixes taken out, the guard alone held them to 134, 189 and 403 MiB, but [not on a starved machine](#the-guard-alone).
- **Price:** TLS ends below `net/http`, and the gateway reads the header of each HTTP/2 frame. While the guard looks for a culprit, every client's input waits.

## The problem
A review of `26e6541` found three ways past the budgets, and gave us the attacks. Each was memory that a library allocated before our
handler ran, or beside our codecs, so nothing was charged for it.

| Attack | Who allocated | The class | Closed by |
| --- | --- | --- | --- |
| Requests that HTTP/2 forbids, never read. No token | `net/http` answers those itself, and held 90 KiB for each of 8,192 on a connection | Any request that has no handler of ours yet, or never gets one | Each is charged 128 KiB from its first frame until our handler starts. A connection may have 32, and is not read while it does (`frames.go`) |
| 10 KB of nested groups | The protobuf library skips a group by recursion: a megabyte of stack. It was our own check of the batch's length that called it | Recursion that the input drives | The API has no groups, so one is refused at any depth. The generated code hands `notAfter` to the same library, which a check of the top level alone would have missed |
| 4 KB of gzip, flagged as the end of a stream | Connect parsed it as a response's trailers, with `encoding/json` | Bytes that Connect parses with anything but our codecs | Only the two flags of a message are accepted. That covers gRPC-Web's trailers too |

The third needed the gateway to know whether a body has prefixes, so it now settles the `Content-Type` itself, and tells Connect.

A fourth attack took no memory. Feeds that timed out after 2 ms left their reads queued on other nodes, and a backup of 0.5 s was not done in
30 s. Now a token has two fetches at once, and a fetch keeps its turn even if its reader hangs up. The backup takes 0.8 s.

## The guard
The hard part is to tell clients' memory from the ledger's, since a node with many markets must not drop anybody.

1. *A limit on the process,* from its cgroup. Not built. On a large machine it lets an attack take tens of gigabytes, and on a small one it blames clients for the ledger.
2. *Growth above a moving baseline.* Not built. Creating markets, or catching up, grows the ledger as fast as some attacks grow the heap.
3. **The runtime's heap profile** (kept). It is always on, and says which code allocated each sampled object that is still alive. What `net/http`,
   Connect and the gateway allocated, plus the goroutines' stacks, is what clients hold. It needs a collection first, so the guard takes that census only when memory
   that is not known to be the node's has grown by the whole allowance. Otherwise it reads four counters every 10 ms, and nothing while no client sends.

The allowance is what clients are charged, plus a quarter, plus 64 MiB. A fixed one does not work: 6,000 honest TLS connections really hold
181 MiB (and are charged 240), which is more than an attack may take. A wrong estimate can now cost a client its connection, but not the node its life.

The profile cannot say *whose* memory it is. So the guard experiments: it drops the anonymous, measures again, drops the first token, and so on. Input waits
meanwhile, or the culprit would take gigabytes while the innocent are tried.

## The guard alone
We built a node with the three checks switched off: the test for a HEADERS frame in `frames.go`, that for a group in `codec.go`, and `isMessage`. A case holds if no node grows by
512 MiB and another client's bets take under 400 ms. These are all the runs, on a shared machine with 32 cores. Each cell is the growth in MiB, and the slowest bet in ms.

| Guard | Runnable threads | Forbidden requests | Nested groups | Forged trailers |
| --- | ---: | ---: | ---: | ---: |
| First working version | 20 | 113, 152 | 124, 137 | 387, 228 |
| With a quarter more allowed | 110 to 140 | 113, 173 | **2,042, 1,367** | **1,042**, 232 |
| With no limit on the pause | 90 | 140, **2,556** | **2,018, 3,045** | **1,049, 573** |
| | 135 | 136, 393 | 275, **443** | **2,017**, 286 |
| With readers that look for themselves (kept) | 50 to 90 | 121, 111 | 145, 138 | **665, 818** |
| The same guard, later | 20 to 50 | 134, 181 | 189, 273 | 403, 138 |

## What we got wrong
- **Dropping frees nothing for three collections.** `net/http` pools the state of a response with its request still attached. The first guard measured once, saw no
  change, and went on to drop an honest token. Then it took the rest for nobody's, and raised the allowance each time, to 454 MiB.
- **A paused reader did not notice that its connection was closed,** so the memory stayed until the pause ended.
- **The pause was limited to 200 ms.** On a machine with four times as much work as cores, that ended before the anonymous were cleared, and the nested groups took 2 GiB. It
  now lasts for its collections, however long they take.
- **A starved guard looked too late,** and stacks start no collection. A reader that finds the guard late now reads their size itself, and pauses all input if they have grown.
- **The runtime never frees the record of a dead goroutine.** After an honest load had abandoned 100,000 calls, those alone passed the allowance. They now count as the node's.

## A second review
It tried other attacks with no token, for 15 s each on a busy machine. Each cell is one run: the growth in MiB, and another client's slowest bet in seconds.

| Attack | Before | After |
| --- | ---: | ---: |
| Pings whose answers are never read | 675, 10.7 | 128, 0.13 |
| Empty frames of an unknown kind | 97, 11.9 | 146, 0.21 |
| Empty lines before a request | 15, 1.2 | 38, 0.08 |
| 7,500 names in HTTP/1.1's header `Trailer` | 506, 0.77 | 360, 0.19 |

The first three took the node's cores, so that the guard was late too. Only a token's requests had a quota. Now the anonymous share one, and frames
that begin no request count against it. In the last, `net/http` moves the names out of the headers, where we measured them. The guard caught that, but dropped other newcomers too.

## What is still weak
- **Work that has begun cannot be stopped.** One message of forged trailers holds 350 MiB however soon its connection is dropped. On a slow machine the next
  has begun before the first is noticed, which is why the guard alone misses in the table's last column.
- A hostile `bets` token that is charged less than an honest one is tried after it, so the honest one loses its connections first. That now happens [only once](bugs/the-guard-drops-the-innocent.md).
- The guard sees the heap as of the last collection, so an attack can take as much again as the heap holds before it is noticed. The collector would have let garbage take that much anyway.
- A proxy that passes on 32 forbidden requests loses that connection, once its tokens' calls have ended.

**Decide again** if `net/http` gets a hook for the requests that it refuses, or the heap profile gets labels, which would name the token.
