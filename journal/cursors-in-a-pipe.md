# In a pipe, each line carries its own cursor

This stands.

- **Decision:** `export --cursors` ends each line with the cursor that follows it. Standard error has no cursor for lines that are in a pipe.
- **What settled it:** a publisher that was killed after 3 of 51 records [never saw the rest](bugs/a-piped-export-skips-records.md).
- **Price:** up to about 30 bytes on each line for each shard, and a change to scripts that read the cursor from standard error.

## The problem

A writer cannot know what a pipe's reader has finished with. The feed has a cursor only for a whole page, and a second read mixes the shards in another order.

## Options

| Option | Verdict |
| --- | --- |
| Print the cursor once the pipe is empty | The reader's own buffer takes thousands of bytes at a time. Reasoned only |
| Keep the cursor at the end of a clean run | Right only for a script that also checks its reader's exit. `export \| head` would still skip. Reasoned only |
| Let the publisher name its last record | One market's position says nothing of the others. Reasoned only |
| A line with only a cursor, after each page | It never skips, but repeats up to a page, and a reader must tell two kinds of line apart. Reasoned only |
| A page's cursor, and a count of lines | After a second read, those are other lines. Reasoned only |
| **Write each page shard by shard, and count the lines of the one that is part done** | Built, in `ops/export/place.go`. It needs nothing new of the nodes |

A count alone would skip new records after a salvage had given up the counted ones. So the cursor also has a hash of its line, and is refused if another is in that place.

## What should make us decide again

A publisher on a cluster with hundreds of shards, where a cursor is many times the size of its record. It can use `--parts`, whose cursors name only their own shards' entries, or an SDK.
