# FLT1: The Go client sent large floats as integers

- Status: fixed
- Kind: wrong answer
- Found by: a model's reading of the client
- Test: `TestWriteKeepsALargeFloatAFloat` in client
- Cost: one more pass over each event's JSON, and a walk of the event if that has digits past int64. Not measured

**How it showed.** `Writer.Write` sent the float 1.2345e20 as `123450000000000000000`. The server never rounds an integer, so it saves such digits as a string unless a float64 holds them exactly.

**Cause.** encoding/json uses an exponent only from 1e21.

**Fix.** A float from 2^63 up is sent with a decimal point. The text alone can't tell it from a `uint64`, a `big.Int` or a `json.Number`, which must keep their digits, so the client looks for the floats in the event. What a type's own `MarshalJSON` writes is sent as it is.
