# What a code proves at sign-in

## The problem

`oidc-provider` gives groups only through UserInfo, and AD FS puts `scp` in some ID tokens. Nobody could sign in with either. The refusal of `scp` came from [OUT1](bugs/out1-another-applications-token.md), since the access tokens of Entra ID and Okta differ from ID tokens in little else.

## The rule

What the token endpoint returns as `id_token`, for a code and this client, is an ID token. So only a token that a caller hands in directly is judged by its looks. Its declared type, its party, its age and its key are checked in both cases. Only the code flow has an access token, so only it can ask UserInfo, whose subject must be the token's.

## The second call

A person with several roles sends the ID token back with their choice. That call has no code, so it would fail for both providers.

| Option | Why not |
| --- | --- |
| Give the browser the access token too | It may open other services, and does nothing for `scp` |
| Remember the first call | The second may reach another node |
| Go to the provider again | The role would have to be carried through a second redirect, by every client |
| **Seal the ID token and the groups with the cluster's secret** | Chosen. Clients send it back as `id_token`, unchanged |

A token that suffices by itself is not sealed, so such sign-ins work across a cluster that is half upgraded.

Both providers were tried as stand-ins only.
