package export

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
)

var entries = []*pb.Entry{
	{Account: "north.ana", Position: 1, Epoch: 1, Kind: pb.EntryKind_ENTRY_KIND_DEPOSIT, RequestId: "d", Outcome: client.Accepted, Amount: 50, Balance: 50, DecidedAt: noon, AskedBy: "till"},
	{Account: "north.ana", Position: 2, Epoch: 1, Kind: pb.EntryKind_ENTRY_KIND_DEBIT, RequestId: "b", Outcome: client.Accepted, Amount: 60, Debt: 10, DecidedAt: noon,
		Market: "north.a", RecordKind: client.KindBet, Bet: &pb.Bet{Selection: 1, Side: client.Back, Price: 200, Stake: 60}, Rebuilt: true},
}

const entriesAsCSV = `account,position,epoch,kind,request_id,outcome,reason,amount,balance,debt,decided_at,market,record_kind,selection,side,price,stake,ref,market_version,not_after,bet_request_id,cause,status,version,account_version,asked_by,rebuilt,begins_stop,ends_stop,payout_request_id,limit_kind,limit_period,limit_amount,applies_at,until,resent
north.ana,1,1,deposit,d,accepted,,50,50,0,2030-06-01T12:00:00.000250Z,,,,,,,,,,,,,,,till,,,,,,,,,,
north.ana,2,1,debit,b,accepted,,60,0,10,2030-06-01T12:00:00.000250Z,north.a,bet,1,back,200,60,,,,,,,,,,true,,,,,,,,,
`

func TestEntriesHaveAFileOfTheirOwnThatOutlivesACrash(t *testing.T) {
	path := filepath.Join(t.TempDir(), "records.csv")
	f := fileWith(t, path, 2)
	if _, err := os.Stat(path + ".entries"); err == nil {
		t.Error("a ledger with no funds got a file of entries")
	}
	must(t, f.Write(t.Context(), &client.FeedPage{Records: records[2:3], Entries: entries[:1], Cursor: "3"}))
	must(t, errors.Join(f.announce([][]byte{nil, []byte("north.ana,2,1,debit\n"), nil}), appendTo(path+".entries", "north.ana,2,"), f.Close()))

	f = fileWith(t, path, 4)
	must(t, errors.Join(f.Write(t.Context(), &client.FeedPage{Records: records[4:5], Entries: entries[1:], Cursor: "5"}), f.Close()))
	mustFinish(t, path)
	if text, err := os.ReadFile(path + ".entries"); string(text) != entriesAsCSV {
		t.Errorf("got %v and:\n%s", err, text)
	}

	must(t, os.Remove(path+".entries"))
	if _, err := ToFile(path, CSV, ""); !strings.Contains(fmt.Sprint(err), "records.csv.entries has been moved or removed") {
		t.Errorf("without its entries, the export got %v", err)
	}
}

func TestAPipeHasEitherEntriesOrRecords(t *testing.T) {
	var ofRecords, ofEntries strings.Builder
	for _, out := range []*strings.Builder{&ofRecords, &ofEntries} {
		sink := toPipe(t, t.Context(), out, PipeOptions{Format: CSV, Entries: out == &ofEntries})
		must(t, errors.Join(sink.Write(t.Context(), &client.FeedPage{Records: records, Entries: entries, Cursor: "1"}), sink.Close()))
	}
	if ofRecords.String() != asCSV || ofEntries.String() != entriesAsCSV {
		t.Errorf("got\n%s\nand\n%s", &ofRecords, &ofEntries)
	}
}

func TestAFileOfEntriesFromAnEarlierReleaseGainsNoColumns(t *testing.T) {
	for width, end := range map[int]string{columnsBeforeStops: "\n", columnsBeforeReversals: ",,\n"} {
		got, err := CSV.entryLines(entries[1:], false, width)
		if want := "north.ana,2,1,debit,b,accepted,,60,0,10,2030-06-01T12:00:00.000250Z,north.a,bet,1,back,200,60,,,,,,,,,,true" + end; err != nil || string(got) != want {
			t.Errorf("got %s, with the error %v", got, err)
		}
	}
}

func TestALimitOfZeroIsToldFromOneThatIsLifted(t *testing.T) {
	change := func(amount *int64) *pb.Entry {
		return &pb.Entry{Kind: pb.EntryKind_ENTRY_KIND_LIMIT_CHANGE, Limit: &pb.LimitChange{Kind: client.LossLimit, Period: client.Weekly, Amount: amount, AppliesAt: noon}}
	}
	got, err := CSV.entryLines([]*pb.Entry{change(new(int64)), change(nil)}, false, len(columns))
	for _, want := range []string{",limit_change,", ",loss,week,0,2030-06-01T12:00:00.000250Z,,\n", ",loss,week,,2030-06-01T12:00:00.000250Z,,\n"} {
		if err != nil || !strings.Contains(string(got), want) {
			t.Errorf("got %s, with the error %v", got, err)
		}
	}
}
