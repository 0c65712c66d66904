# E3: Revoking the token `..` dropped the tenant

- Status: fixed
- Kind: lost data
- Test: `TestRedirectsAreNotFollowed` and `TestNamesCannotLeaveTheirPath` in client, `TestAPI/unasked` in test/contract
- Cost: none
- Upgrade: The Go client and the commands no longer follow redirects: give them the final address.

## How it showed

`shardlog token revoke acme ..` exited 0, and the tenant was gone. Behind a 301, a drop became a `GET` and returned nil.

## Cause

The node redirected an unclean path to the cleaned one, and the client repeated its `DELETE` there.

## Fix

The node answers 404 to a path with an empty part, `.` or `..`. The client refuses such names before sending, and follows no redirect, also with a caller's `HTTPClient`.
