# Access within a tenant

**Problem.** A token that is limited to some datasets must not learn of others, through any call, port or cache.

**One check, where a name becomes a dataset.** The limit is a short list on the grant that a node already keeps for each token, and a check takes about 30 ns. Results are kept by dataset, so they stay shared between tokens.
Plans of composite statements are kept by the limit too. The test takes its calls from the OpenAPI document, so a new one fails until its scopes are listed.

**A hidden dataset is 404 to a read,** with the words for one that doesn't exist. A write is 403, since writing to a missing dataset would create it.

**A rule remembers what it used to read.** Otherwise changing its statement would show its history, with another dataset's values, to a narrower token.

**A session is a token.** Query nodes and the PostgreSQL port could have checked the provider's own tokens. But each would then depend on the provider, and revocation would need a second mechanism.

**A dashboard exists only if all that it reads does.** At first only its panels' queries were checked, and its document showed other datasets' names and statements to anyone.
A document is any JSON object, so the server looks at every string in it: under `dataset`, under `sql`, or with a `SELECT … FROM`. SQL that it can't read hides the dashboard. Titles are free text, and are not judged.
Storing the list with the record would spare a limited token's listing a read of each document, but dashboards that are stored already would have none.
