// Package planner plans a SELECT over one dataset, and the condition of a delete. Package
// relational cuts every other statement into such SELECTs.
package planner
