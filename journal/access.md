# Access within a tenant

**Problem.** A token that is limited to some datasets must not learn of others, through any call, port or cache.

**One check, where a name becomes a dataset.** The limit is a short list on the grant that a node already keeps for each token, and a check takes about 30 ns. Results are kept by dataset, so they stay shared between tokens.
Plans of composite statements are kept by the limit too. The test takes its calls from the OpenAPI document, so a new one fails until its scopes are listed.

**A hidden dataset is 404 to a read,** with the words for one that doesn't exist. A write is 403, since writing to a missing dataset would create it.

**A rule remembers what it used to read.** Otherwise changing its statement would show its history, with another dataset's values, to a narrower token.

**A session is a token.** Query nodes and the PostgreSQL port could have checked the provider's own tokens. But each would then depend on the provider, and revocation would need a second mechanism.

**Dashboards stay the tenant's.** The server doesn't read their documents, so it can't tell which datasets they name. Their panels' queries are checked.
