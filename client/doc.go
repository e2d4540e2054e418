// Package client is the Go SDK for Homeward.
//
// A [Client] sends each request until it has a final answer. It batches bets
// onto one stream for each node, enters at the node nearest to the market's
// owner, tries the other region
// after an error or 120 ms of silence, and steers around a node that has stopped
// answering until it answers again.
//
// # What an error means
//
// A bet that was decided is never an error, even if it was rejected: look at the
// record's outcome. Otherwise there are two cases.
//
//   - An [*InDoubtError] means that the bet may or may not have happened. Send it
//     again with the key that the error carries, or settle it with
//     [Client.ResolveBet].
//   - Any other error means that this call recorded nothing. Use errors.Is with
//     [ErrConflict], [ErrInvalid], [ErrDenied], [ErrBusy] and [ErrClosed].
//
// A Client keeps nothing on disk. A program that must learn the fate of its bets
// after its own crash should call [NewRequestID] itself, and store the key before
// it sends the bet.
//
// # High rates
//
// The blocking methods are safe for any number of goroutines, and share batches.
// [Client.Send] does the same work with a callback, and no goroutine for each bet.
//
// Each node tells the Client how many writes it may have open there. The Client holds back the rest, those of
// its busiest market first. They wait until there is room, or end with [ErrBusy] when their context does.
// With [Options.NoResend] they end so at once.
package client
