# A16: A name that was once given to `certs --also` never got `public.crt`

- Status: fixed
- Kind: docs
- Test: `TestThePublicCertificateWinsForAllButTheMachinesOwnName` in internal/certs
- Cost: none
- Upgrade: A name that both `public.crt` and `certs --also` cover now gets `public.crt`, so its callers must trust that authority.

## How it showed

A caller who asked for the load balancer's name got the cluster's own certificate, and could not verify it.

## Cause

The first certificate that covered the name was served, and the machine's own came first.

## Fix

The public one is preferred for every name but the machine's own, by which nodes and commands call it.
