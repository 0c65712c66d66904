# E2: A drop that was given a condition erased the whole dataset

- Status: fixed
- Kind: lost data
- Test: `TestAPI/unasked` in test/contract
- Cost: none
- Upgrade: A native call with an unknown query parameter, an unexpected body or a repeated JSON name is now 400.

## How it showed

`DELETE /v1/datasets/d` with a `where`, in the body or the URL, said 200 and dropped the dataset. `{"where": "u = 1", "where": "true"}` deleted every event.

## Cause

Handlers that need no body never looked at one, none looked at unknown parameters, and encoding/json keeps the last of two names, in any case.

## Fix

`refuseUnasked` runs for every native call once its token is checked, and refuses a parameter or a body that the route does not read. `readJSON` refuses a repeated name at any depth. `PUT /v1/cluster/nodes/{node}` refuses a body that names another node.
