# FXA1: A parameter beside a uuid could not be prepared

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestPostgres/uuids_as_parameters` in test/postgres
- Cost: a literal that is no uuid is refused when its statement runs, and no longer when it is described

## How it showed

After CON9's fix, asyncpg got "'second' is not a valid uuid" for `user_id::uuid = $1`. No release had this.

## Cause

A statement is described by planning it with a sample for each parameter. The sample for text was cast to uuid.

## Fix

While a statement is only described, a cast to uuid refuses no constant. Choosing a better sample would have missed a parameter that is used as text first, as in `$1 = '' OR id::uuid = $1`.

The test also showed a case that CON9's fix had missed: `id::uuid = ANY($1)` still compared text, since an array parameter arrives as JSON. Its elements are now read as uuids too.
