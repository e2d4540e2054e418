package main

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

const transferHeader = "account,request_id,amount"

const transferFileHelp = `A file is CSV, and its first line is ` + transferHeader + `. It is safe to stop
the command and run it again. Nothing is sent unless every line is valid.`

// transfer is one line of a file of deposits or payouts.
type transfer struct {
	account   string
	requestID string
	amount    int64
}

func (t transfer) deposit() (client.Deposit, error) {
	key := ledger.Key{Kind: ledger.Cashier, Account: t.account, RequestID: t.requestID}
	request := ledger.Request{Op: ledger.Deposit, Key: key, Amount: t.amount}
	return client.Deposit{Account: t.account, RequestID: t.requestID, Amount: t.amount}, request.Validate()
}

func (t transfer) payout(market string) (client.Payout, error) {
	key := ledger.Key{Kind: ledger.Payout, Market: market, Account: t.account, RequestID: t.requestID}
	request := ledger.Request{Op: ledger.PayOut, Key: key, Amount: t.amount}
	return client.Payout{Market: market, Account: t.account, RequestID: t.requestID, Amount: t.amount}, request.Validate()
}

// loadTransfers reads a whole file, so that a mistake near its end is found before any money moves.
func loadTransfers[R any](cmd *cobra.Command, file string, toRequest func(transfer) (R, error)) ([]R, error) {
	source := cmd.InOrStdin()
	if file != "-" {
		f, err := os.Open(file)
		if err != nil {
			return nil, err
		}
		defer f.Close()
		source = f
	}
	requests, err := readTransfers(source, toRequest)
	if err != nil {
		return nil, fmt.Errorf("nothing was sent, because of %s: %w", file, err)
	}
	return requests, nil
}

func readTransfers[R any](source io.Reader, toRequest func(transfer) (R, error)) ([]R, error) {
	rows := csv.NewReader(source)
	rows.ReuseRecord = true
	header, err := rows.Read()
	// A spreadsheet may begin its file with a byte order mark.
	if err != nil || strings.TrimPrefix(strings.Join(header, ","), "\uFEFF") != transferHeader {
		return nil, errors.New("its first line must be " + transferHeader)
	}
	var requests []R
	lineOf := map[[2]string]int{}
	for {
		row, err := rows.Read()
		if err == io.EOF {
			return requests, nil
		}
		if err != nil {
			return nil, fmt.Errorf("%w: each line is %s", err, transferHeader)
		}
		line, _ := rows.FieldPos(0)
		amount, err := parseAmount(row[2])
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
		request, err := toRequest(transfer{account: row[0], requestID: row[1], amount: amount})
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
		// The cluster would take the second for a retry of the first, and the account would be paid too little.
		key := [2]string{row[0], row[1]}
		if first, repeated := lineOf[key]; repeated {
			return nil, fmt.Errorf("line %d has the account and request id of line %d: give each its own request id", line, first)
		}
		lineOf[key] = line
		requests = append(requests, request)
	}
}
