package drill

import (
	"fmt"
	"os"
	"strings"
)

// machineTime is how long this machine's cores have run since it started, and how long
// its host has kept them from running, in the kernel's ticks. Both are zero where that is unknown.
type machineTime struct{ ran, stolen uint64 }

func readMachineTime() machineTime {
	stat, _ := os.ReadFile("/proc/stat") // Only Linux has it.
	return parseMachineTime(string(stat))
}

func parseMachineTime(stat string) machineTime {
	var user, nice, system, idle, iowait, irq, softirq, stolen uint64
	if _, err := fmt.Fscanf(strings.NewReader(stat), "cpu %d %d %d %d %d %d %d %d", &user, &nice, &system, &idle, &iowait, &irq, &softirq, &stolen); err != nil {
		return machineTime{}
	}
	return machineTime{ran: user + nice + system + irq + softirq, stolen: stolen}
}

// stolenSince returns the share of the time that the cores wanted, and did not get.
func (t machineTime) stolenSince(before machineTime) float64 {
	stolen := t.stolen - before.stolen
	return float64(stolen) / float64(max(t.ran-before.ran+stolen, 1))
}
