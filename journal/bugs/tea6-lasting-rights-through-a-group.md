# TEA6: An expiring token gave lasting rights through a group

- Status: fixed
- Kind: security
- Found by: a model's outside test
- Test: `TestGivenRights/expiry` in test/contract; `TestAnEndedGroupSignsNobodyIn` in internal/control
- Cost: none
- Upgrade: Rights that an expiring token gives to a group now end with that token, and until `finalize` it can give none. Set lasting groups with a lasting token, or signed in.
- Format: a group has `expires`

## How it showed

A token with 8 s to live gave its rights to its holder's group. He later signed in, and made a token with no end.

## Cause

Only `addToken` looked at the maker's end.

## Fix

`endOfGift` says when any rights that a token gives must end, for tokens and groups alike. A session, and what it gives, ends with the groups that it rests on. Refusing groups from expiring tokens was the other way, but an admin's token of 90 days is ordinary.
