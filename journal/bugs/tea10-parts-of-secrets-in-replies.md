# TEA10: Replies showed parts of targets' secrets

- Status: fixed
- Kind: security
- Found by: a model's outside test
- Test: `TestWhichPartsOfAURLAreSecret` in internal/alert/notify
- Cost: none
- Upgrade: A target's URL that was read from an earlier release with a user name beside its placeholder is no longer recognised by a `PUT`. Read the rule again, or give the whole URL.

## How it showed

A token that could only query read a key that was a URL's user name, and a token with `%2F` in its path.

## Cause

The user name was kept beside a password, and the path was split after it was decoded.

## Fix

Both credentials are replaced, and the path is split as it was written.
