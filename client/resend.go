package client

import "context"

// ResentDeposit is a [Deposit] of money that was taken in before a salvage or a restore, for [Client.SendAll].
// No limit or exclusion rejects it. It needs the role admin.
type ResentDeposit Deposit

// Key returns the key of the deposit's entry.
func (d ResentDeposit) Key() Key { return Deposit(d).Key() }

func (d ResentDeposit) key() Key { return d.Key() }

type (
	resentWithdrawal Withdrawal
	resumeFunds      struct{}
)

func (w resentWithdrawal) key() Key { return Withdrawal(w).Key() }
func (resumeFunds) key() Key        { return Key{} }

// ResendWithdrawal is [Client.Withdraw] for money that was handed over before a salvage or a restore. Unlike
// a new withdrawal, it is decided while funds are on hold. It needs the role admin.
func (c *Client) ResendWithdrawal(ctx context.Context, withdrawal Withdrawal) (EntryReceipt, error) {
	r := c.await(ctx, resentWithdrawal(withdrawal))
	return r.Entry, r.Err
}

// ResumeFunds ends the hold that follows a salvage or a restore, so that money can be staked and withdrawn again. Call it
// only once all that was lost has been sent again, and the accounts which that stopped have nothing held: homeward books resend
// does all of this. It is safe to repeat, and needs the role admin.
func (c *Client) ResumeFunds(ctx context.Context) error { return c.await(ctx, resumeFunds{}).Err }
