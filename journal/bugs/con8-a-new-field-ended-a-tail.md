# CON8: A field in another case ended a tail

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestAFieldInAnotherCaseOrTypeDoesNotEndATail` in internal/export
- Cost: none

## How it showed

A tail of `level = 'error'` exited with `bad_query` once an event had `Level`.

## Cause

Every call checked the names, and no mode excused a difference in case.

## Fix

Calls with a cursor use `query.AnyUnknownIsNull`.
