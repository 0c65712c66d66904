# OUT1: Another application's token signed a person in

- Status: fixed
- Kind: security
- Found by: a model's outside test
- Test: `TestOnlyAnIDTokenOfThisClientSignsIn` in internal/signin
- Cost: none
- Upgrade: Sign-in takes only ID tokens that were issued to the cluster's client. d33a325 also took other applications' tokens that named it as an audience, so check the audit list's sign-ins, and the tokens that those sessions made.

## How it showed

Access tokens and an ID token that were issued to a wiki gave sessions with `admin`.

## Cause

The library checks only that the client is among the audiences, and neither the token's type nor whom it was handed to.

## Fix

`verify` refuses other kinds of token, a foreign `azp` or its like, and several audiences without an `azp`. Further audiences beside our own `azp` are taken, since the provider then says that it handed the token to this client. No nonce is sent, so none is checked: PKCE binds the code.
