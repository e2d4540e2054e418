# A comment became part of a store's key

**Mended.** The store refused the key, and the error blamed it. Nodes read the file for each request, so such a note would have stopped their archive.

## How it showed
An independent test wrote `AWS_ACCESS_KEY_ID=KEY  # rotated in May`. We then read every other reader of settings and secrets, and found three like it.

1. The same keys in the environment kept a comment or a carriage return, which systemd and Docker leave in.
2. A comment after the token in `cluster.operator-token` or `HOMEWARD_TOKEN` was sent as part of it.
3. A comment on a certificate's first or last line dropped it from `ca.crt` without a word, if another followed.

## Cause
Each reader took the rest of its line, or let the standard decoder of PEM pass over what it could not read.

## Fix
A store's key ends at a comment. One that a shell and Amazon's tools would read differently is refused, by its line. A token with a comment is refused, and so is a damaged block of PEM.
The configuration and the file of heads had comments already, and `cluster.json` says that JSON has none.

## Test
`TestACommentIsNoPartOfAKey`, `TestAKeyThatCouldBeReadInTwoWaysIsRefusedByItsLine`, `TestTokens`, `TestNoBlockOfPEMIsDroppedSilently` and `TestBadFilesChangeNothing`.

## Cost
A key that has a space needs quotes.
