# E12: The Go client's `Write` changed the strings inside arrays

- Status: fixed
- Kind: wrong answer
- Test: `TestWriteAddsNoEscapes` in client
- Cost: none

## How it showed

`["R&D"]` was stored as `["R\u0026D"]`, so `LIKE '%R&D%'` missed it, also in a delete.

## Cause

encoding/json escapes for HTML, and an array is kept as the text that was sent.

## Fix

`Write` undoes those escapes. Ingest still keeps the text that other senders chose, as the contract says. The array and JSON operators read through escapes.
