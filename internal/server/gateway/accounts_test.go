package gateway

import (
	"net/http"
	"strings"
	"testing"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/internal/codec"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/server/gateway/convert"
)

const entryKeyJSON = `"account":"north.ana","requestId":"k"`

func TestABadRequestAboutAnAccountIsToldWhy(t *testing.T) {
	h := start(t, accept)
	for _, c := range []struct{ method, fields, why string }{
		{"Deposit", `"account":"ana","requestId":"k","amount":1`, "north.NAME"},
		{"Deposit", `"account":"north.ana","amount":1`, "requestId"},
		{"Deposit", entryKeyJSON, "not positive"},
		{"Deposit", entryKeyJSON + `,"amount":"9223372036854775807"`, "overflow"},
		{"Withdraw", entryKeyJSON + `,"amount":-1`, "not positive"},
		{"SetAccountStatus", entryKeyJSON, "ACCOUNT_STATUS_EXCLUDED"},
		{"SetAccountStatus", entryKeyJSON + `,"status":257,"accountVersion":2`, "status is 257"},
		{"SetAccountStatus", entryKeyJSON + `,"status":"ACCOUNT_STATUS_OPEN"`, "no accountVersion"},
		{"SetAccountStatus", entryKeyJSON + `,"status":2,"accountVersion":"9223372036854775808"`, "gets that far"},
		{"ReadAccount", `"account":"north.ana","limit":1001`, "limit"},
	} {
		wantError(t, h.post("AccountService/"+c.method, "{"+c.fields+"}"), "invalid_argument", c.why)
	}
	// A trader may call GetBet, and may not read accounts.
	wantError(t, h.post("BetService/GetBet", `{"kind":"RECORD_KIND_ENTRY",`+entryKeyJSON+`}`), "invalid_argument", "kind is")
}

func TestOnlyMoveFundsTakesAnAccountsItems(t *testing.T) {
	const deposit = `"entryKind":"ENTRY_KIND_DEPOSIT","amount":1`
	for fields, refusal := range map[string]string{
		deposit: "",
		`"entryKind":"ENTRY_KIND_WITHDRAWAL","amount":1,"kind":"RECORD_KIND_ENTRY"`: "",
		`"entryKind":"ENTRY_KIND_STATUS_CHANGE","status":1,"accountVersion":2`:      "",
		`"kind":"RECORD_KIND_ENTRY","resolve":true`:                                 "",
		`"entryKind":"ENTRY_KIND_DEPOSIT","resolve":true`:                           "",

		`"kind":"RECORD_KIND_ENTRY","amount":1`:         "entryKind is",
		`"entryKind":"ENTRY_KIND_CREDIT","amount":1`:    "entryKind is",
		`"entryKind":"ENTRY_KIND_DEBIT","resolve":true`: "entryKind is",
		deposit + `,"kind":"RECORD_KIND_PAYOUT"`:        "has an entryKind",
		deposit + `,"market":"north.final"`:             "no market",
		deposit + `,"status":2`:                         "has status",
		deposit + `,"resolve":true`:                     "only a key",
	} {
		var item pb.Item
		must(t, codec.ReadJSON([]byte(`{`+entryKeyJSON+`,`+fields+`}`), &item))
		err := convert.DecodeItem(new(schema.Request), &item, true)
		if (err == nil) != (refusal == "") || err != nil && !strings.Contains(err.Error(), refusal) {
			t.Errorf("%s: got %v, want %q", fields, err, refusal)
		}
		if convert.DecodeItem(new(schema.Request), &item, false) == nil {
			t.Errorf("PlaceBets takes %s", fields)
		}
	}
}

func TestAnEntryShowsADebtAndNoNegativeBalance(t *testing.T) {
	key := schema.Key{Market: "north.final", Account: "south.ana", RequestID: "k", Tagged: schema.KindPayoutCredit}
	e := convert.EncodeEntry(&schema.Record{Key: key, Amount: 5, Balance: -7})
	if e.Balance != 0 || e.Debt != 7 || e.Kind != pb.EntryKind_ENTRY_KIND_CREDIT || e.RecordKind != pb.RecordKind_RECORD_KIND_PAYOUT {
		t.Errorf("got %v", e)
	}
}

func TestOnlyComplianceGivesAnExclusionAnEnd(t *testing.T) {
	h := start(t, accept)
	h.raiseProtocol()
	const exclusion = `{` + entryKeyJSON + `,"status":"ACCOUNT_STATUS_EXCLUDED"`
	for _, r := range []role{roleFunds, roleCompliance} {
		bearer := "Bearer " + h.createToken(string(r), r)
		for _, until := range []string{"", `,"until":"9999-01-01T00:00:00Z"`} {
			answer := h.do(http.DefaultClient, "POST", homewardv1connect.AccountServiceSetAccountStatusProcedure, exclusion+until+"}", "Authorization", bearer)
			if denied := r == roleFunds && until != ""; denied {
				wantError(t, answer, "permission_denied", "compliance")
			} else if answer.StatusCode != http.StatusOK {
				t.Errorf("the role %s got %s", r, answer.body)
			}
		}
	}
}
