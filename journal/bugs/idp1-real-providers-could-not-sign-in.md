# IDP1: Two kinds of identity provider could sign nobody in

- Status: fixed
- Kind: refusal
- Found by: a model's outside test
- Test: `TestSigningInByACode` and `TestARoleIsChosenAtAnyNodeOfTheCluster` in internal/signin
- Cost: one more call to the provider, if the ID token has no groups

**How it showed.** With groups only in UserInfo, the person was told to get a role for "one of the groups []". An ID token with `scp` was called an access token.

**Cause.** Only the ID token was read, and it was judged by its looks even when it came from the token endpoint.

**Fix.** [A code's tokens are taken for what the provider says they are,](../sign-in-by-code.md) and UserInfo is asked.
