# DRV1: A driver's list of times or uuids was compared as text

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestPostgres/declared_lists` in test/postgres
- Cost: a field beside a declared `uuid[]` is cast, as beside one `uuid`, so its other values are NULL, with a warning. As with `IN`, a field of bare dates, times of day or intervals needs a cast beside a list of those. Lists of dates, timestamps without a zone, intervals and JSON are cast element by element, so a very long one is refused sooner

## How it showed

With psycopg, `started = ANY(%s)` and a list of datetimes missed events that spelled the same instant otherwise. So did a list of uuids beside capitals. `IN` found them.

## Cause

The cast to a parameter's declared type was left out inside `ANY` and `ALL`, since elements keep their types there. But an array is passed as JSON, where a time or a uuid is a string.

## Fix

The cast is left out only for booleans, numbers and text. Lists of uuids and instants are cast as one constant, and the field once, so that long lists still fit a plan.
