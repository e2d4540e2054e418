package client

import (
	"context"
	"fmt"
)

// fieldsSince is the protocol that added an exclusion's Until, a statement's order and times, and GetRemaining.
const fieldsSince = 14

// requireFields fails unless that protocol is in force. An older node ignores a field that it does not
// know, and so would answer another request than the one that was sent. The protocol never falls, so it asks only until it has seen it.
func (c *Client) requireFields(ctx context.Context, what string) error {
	if c.hasFields.Load() {
		return nil
	}
	status, err := c.Status(ctx)
	if err != nil {
		return err
	}
	if inForce := status.GetProtocol().GetInForce(); inForce < fieldsSince {
		return fmt.Errorf("%w: nothing was sent, since %s needs protocol %d, and %d is in force: upgrade every node first", ErrInvalid, what, fieldsSince, inForce)
	}
	c.hasFields.Store(true)
	return nil
}
