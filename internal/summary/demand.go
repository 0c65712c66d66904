package summary

import "time"

// Demand is the spec of a wish for no table. It says that queries repay the summarizing of a dataset's dense times. Every set serves it.
var Demand = Set{}.Encode()

// DemandLasts is how long that wish counts after its latest record.
const DemandLasts = 15 * time.Minute
