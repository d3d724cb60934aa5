package core

import (
	"os"
	"strconv"
)

func knob(n string, d int) int {
	if v, err := strconv.Atoi(os.Getenv(n)); err == nil {
		return v
	}
	return d
}

var (
	kBurst     = knob("B", 6)
	kUp        = knob("UP", 0)
	kDial      = knob("D", 2)
	kRefund    = knob("RF", 0)
	kClaimDial = knob("CD", 0)
	kRank      = knob("RK", 1)
	kRes       = knob("RES", 0)
)
var (
	kAn  = knob("AN", 1)
	kCQ  = knob("CQ", 0)
	kI   = knob("I", 6000)
	kSp  = knob("SP", 0)
	kTls = knob("TL", 0)
	kPP  = knob("PP", 0)
)
var (
	kH  = knob("H", 1)
	kDB = knob("DB", 0)
	kDC = knob("DC", 0)
	kHC = knob("HC", 0)
	kWF = knob("WF", 0)
)

func Seed() uint64 { return uint64(knob("SEED", 1)) }

var (
	kW1 = knob("W1", 3)
	kW2 = knob("W2", 6)
)
var (
	kEP = knob("EP", 1)
)
var (
	kDS = knob("DS", 0)
	kTG = knob("TG", 0)
	kPG = knob("PG", 0)
)
var kSL = knob("SL", 10)
