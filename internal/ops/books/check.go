package books

import (
	"cmp"
	"context"
	"fmt"
	"math/big"
	"strings"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

// Logs is a closed cut of every shard's log. A *backup.Contents is one.
type Logs interface {
	// Bytes returns about how long they are.
	Bytes() int64
	// Each visits every batch, and each shard's in order.
	Each(ctx context.Context, visit func(topology.ShardID, topology.Epoch, []byte) error) error
}

// Check reads the logs once. Its temporary files, in scratch, take less room than the logs.
func Check(ctx context.Context, logs Logs, scratch string) (*Report, error) {
	legs, err := createLegs(scratch, logs.Bytes())
	if err != nil {
		return nil, err
	}
	defer legs.discard()
	c := &checker{
		report:   &Report{Deposits: new(big.Int), Withdrawals: new(big.Int), Findings: []Finding{}},
		legs:     legs,
		accounts: map[string]*account{},
		escrows:  map[string]*escrow{},
		serials:  map[topology.ShardID]uint64{},
		open:     map[ledger.Key]transfer{},
		openKeys: map[serial]ledger.Key{},
	}
	if err := logs.Each(ctx, c.addBatch); err != nil {
		return nil, err
	}
	if err := legs.eachKey(ctx, c.match); err != nil {
		return nil, err
	}
	return c.finish(), nil
}

type checker struct {
	report   *Report
	legs     *legFiles
	accounts map[string]*account
	escrows  map[string]*escrow // Of every market that has held money.

	serials  map[topology.ShardID]uint64 // How many money records each shard has had.
	open     map[ledger.Key]transfer
	openKeys map[serial]ledger.Key
}

type account struct {
	position uint64
	balance  int64 // As its newest entry states it.
}

type escrow struct{ all, funded int64 }

// serial names a money record, as a settlement does.
type serial struct {
	shard  topology.ShardID
	number uint64
}

// transfer is a debit or a payout that its shard has yet to refund or settle.
type transfer struct {
	serial serial
	amount int64
}

func (c *checker) addBatch(shard topology.ShardID, epoch topology.Epoch, batch []byte) error {
	record := func(r *ledger.Record) {
		if r.MovesFunds() {
			c.serials[shard]++
		}
		c.add(r, serial{shard, c.serials[shard]})
	}
	settlement := func(number uint64) { c.close(serial{shard, number}) }
	if err := cmp.Or(ledger.Scan(epoch, batch, record), ledger.ScanSettlements(epoch, batch, settlement)); err != nil {
		return fmt.Errorf("shard %v: %w", shard, err)
	}
	return c.legs.err
}

func (c *checker) add(r *ledger.Record, at serial) {
	if r.Kind.OnStatement() {
		c.addToStatement(r)
	} else if r.Account != "" && r.Outcome == ledger.Accepted {
		c.addToEscrow(r)
	}
	if !ledger.Funded(r.Account) || r.Outcome != ledger.Accepted {
		return
	}
	amount := cmp.Or(r.Liability, r.Amount)
	c.legs.add(&r.Key, amount)
	switch r.Kind {
	case ledger.Debit, ledger.Payout:
		key := cloneKey(r.Key)
		c.open[key] = transfer{at, amount}
		c.openKeys[at] = key
	case ledger.Refund:
		c.close(c.open[r.As(ledger.Debit)].serial)
	}
}

func (c *checker) close(at serial) {
	delete(c.open, c.openKeys[at])
	delete(c.openKeys, at)
}

func (c *checker) addToStatement(r *ledger.Record) {
	c.report.Entries++
	if r.Position == 0 && r.Outcome == ledger.Rejected {
		return // The account was never opened.
	}
	a := c.accounts[r.Account]
	if a == nil {
		a = new(account)
		c.accounts[strings.Clone(r.Account)] = a
	}
	switch balance := a.balance + movement(r); {
	case r.Position != a.position+1:
		c.find(r.Key, 0, "the statement goes from position %d to %d", a.position, r.Position)
	case r.Balance != balance:
		c.find(r.Key, balance-r.Balance, "entry %d states a balance of %d, and leaves %d", r.Position, r.Balance, balance)
	}
	a.position = r.Position
	a.balance = r.Balance // No entry can state less than zero, so an overdraft is found above.

	if r.Outcome == ledger.Accepted && r.Op == ledger.Deposit {
		c.report.Deposits.Add(c.report.Deposits, big.NewInt(r.Amount))
	}
	if r.Outcome == ledger.Accepted && r.Op == ledger.Withdraw {
		c.report.Withdrawals.Add(c.report.Withdrawals, big.NewInt(r.Amount))
	}
}

// movement returns what an entry adds to its account.
func movement(r *ledger.Record) int64 {
	switch {
	case r.Outcome != ledger.Accepted:
		return 0
	case r.Kind == ledger.Debit || r.Op == ledger.Withdraw:
		return -r.Amount
	}
	return r.Amount
}

// addToEscrow takes an accepted bet or payout, plain or funded.
func (c *checker) addToEscrow(r *ledger.Record) {
	e := c.escrows[r.Market]
	if e == nil {
		e = new(escrow)
		c.escrows[strings.Clone(r.Market)] = e
	}
	moved := r.Liability - r.Amount
	e.all += moved
	if ledger.Funded(r.Account) {
		e.funded += moved
	}
	if r.Kind != ledger.Payout {
		return
	}
	ofItsKind := e.all - e.funded
	if ledger.Funded(r.Account) {
		ofItsKind = e.funded
	}
	if ofItsKind < 0 {
		c.find(r.Key, 0, "the payout overdraws the escrow from its kind of account, by %d", -ofItsKind)
	} else if r.Balance != e.all {
		c.find(r.Key, 0, "the payout states an escrow of %d, and leaves %d", r.Balance, e.all)
	}
}

func (c *checker) find(key ledger.Key, owed int64, format string, args ...any) {
	key = cloneKey(key)
	c.report.Findings = append(c.report.Findings, Finding{
		Account: key.Account, Market: key.Market, RequestID: key.RequestID,
		Owed: owed, Problem: fmt.Sprintf(format, args...),
	})
}

func (c *checker) finish() *Report {
	r := c.report
	r.Accounts = len(c.accounts)
	for _, a := range c.accounts {
		r.Balances += a.balance
	}
	for _, e := range c.escrows {
		r.Escrow += e.funded
	}
	r.Open = len(c.open)
	r.conclude()
	return r
}

// cloneKey frees a key from the buffer that it was read from.
func cloneKey(k ledger.Key) ledger.Key {
	k.Market = strings.Clone(k.Market)
	k.Account = strings.Clone(k.Account)
	k.RequestID = strings.Clone(k.RequestID)
	return k
}
