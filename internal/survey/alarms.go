package survey

import (
	"errors"
	"fmt"
	"slices"
)

// This file turns a diagnosis into what programs go by: the exit code of homeward status, and the metrics that page.

// Alarms are the alerts that a trouble of the level Alarm can name. Each of them pages.
var Alarms = []string{
	"HomewardArchiveLost",
	"HomewardBetsInDoubt",
	"HomewardClockDisputed",
	"HomewardDiskFull",
	"HomewardFundsOnHold",
	"HomewardHalted",
	"HomewardLedgerWentBack",
	"HomewardNoSoundCopy",
	"HomewardOtherGeneration",
	"HomewardReconcilingInVain",
	"HomewardShardsStopped",
	"HomewardTwoLedgers",
	"HomewardWitnessFillingUp",
}

// Raises reports whether a trouble of the level Alarm names an alert.
func (d Diagnosis) Raises(alert string) bool {
	return slices.ContainsFunc(d.Troubles, func(t Trouble) bool { return t.Level == Alarm && t.Alert == alert })
}

// Err is nil only if every shard's owner says that it takes bets, and the bets that were answered are safe.
func (d Diagnosis) Err() error {
	if d.outage == nil && d.Safe != Safe {
		return fmt.Errorf("bets are not known to be safe. %s", d.Bets.Detail)
	}
	return d.outage
}

// outage says which calls are not known to be served, until somebody acts.
func (e examination) outage() error {
	ofAll := func(count int, state string) error {
		return fmt.Errorf("%d of %d shards %s", count, len(e.Shards), state)
	}
	switch {
	case len(e.Waiting()) > 0:
		return ofAll(len(e.Waiting()), "take no bets")
	case len(e.Unconfirmed()) > 0:
		return ofAll(len(e.Unconfirmed()), "may take no bets, since their owner does not answer")
	case e.Halted() > 0:
		return ofAll(e.Halted(), "are halted, and reject every bet")
	case e.ShardsWithLostVolumes() > 0:
		return ofAll(e.ShardsWithLostVolumes(), "have lost volumes")
	case e.reconcilingInVain() > 0:
		return errors.New("funds cannot be reconciled, so funded bets are undecided")
	case e.fundsOnHold() != nil:
		return errors.New("funds are on hold, so funded bets are rejected")
	}
	return nil
}
