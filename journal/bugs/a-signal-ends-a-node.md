# A signal, a lost log or an interrupted call ended a node

**Mended.** It cost time, and no record. If the other region then died, no shard took bets.

## How it showed
The reader of South's standard error ended. South logged nothing until North died, and then died of SIGPIPE as it logged the failover. systemd counts that, and SIGHUP, as a clean exit.
We then looked for the rest of the kind.

| Cause | Effect | Fix |
| --- | --- | --- |
| Go ends a program on a broken pipe at descriptors 1 and 2, even if it was started with SIGPIPE ignored | The above | `serve`, `dev`, `export` and `backup` ignore it. Other commands still end quietly under `head` |
| SIGHUP, SIGTSTP and SIGTTOU had their defaults | A closed terminal or logrotate ended a node, and Ctrl-Z froze it | `serve` ignores them |
| The last error went straight to standard error | With a full pipe there, a node that had failed never exited, so nothing restarted it | It waits a second |
| Lines that the log refused were not counted | A reader that returned could not tell | They count as dropped |
| `fdatasync`, `sync_file_range`, `statfs`, the locks and `close` passed EINTR on | A node stopped as if its disk had failed | `files.Uninterrupted`. An interrupted `close` counts as done |
| A name in `api_listen` or `peer_listen` was looked up at every start and repair | With no name server a node exited, and ten exits make systemd give up | It waits for the first answer, and keeps it |

We chose not to have SIGHUP reload anything: certificates are followed already, and the rest needs the checks of `node restart`.
A panic that meets a full pipe has [its own page](a-crash-waits-for-its-log.md).

## Test
`TestANodeOutlivesItsLogsReaderAndItsTerminal`, `TestANodeThatFailsExitsThoughItsLogIsNotRead` and `TestInterruptedSystemCallsAreMadeAgain` (`test/e2e`);
`TestAReaderThatReturnsIsToldWhatItMissed` and `TestANodeOutwaitsADeadNameServerButNotAWrongName` (`internal/server`).

## Cost
A node in a terminal outlives it, and Ctrl-Z does nothing. SIGSTOP still pauses it.
