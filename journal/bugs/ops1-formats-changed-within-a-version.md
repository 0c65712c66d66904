# OPS1: Formats changed within cluster version 2, between 5ef34b7 and d33a325 (also OPS2)

- Status: closed: 5ef34b7 was never released, and nothing upgrades from it host by host
- Kind: hang, broken promise
- Found by: a model's outside test
- Test: `TestFormatsChangeOnlyOnPurpose` in test/layers.
- Cost: none
- Upgrade: From any build before d33a325, such as the unreleased 5ef34b7, stop every host before you start the new build, and do not go back.

## How it showed

A rolling upgrade from 5ef34b7 stopped the cluster until its last host was done (OPS1). After going back, 5ef34b7 started on coded blobs and could read none (OPS2).

## Cause

The log peers' messages, blob nodes' comparisons and partial results changed, and fragments were added, with no new cluster version.

## Fix

[Two tests](kn60-upgrade-from-a-real-release.md) guard against a repeat. Both builds announce versions 2 to 2, so this build can't refuse 5ef34b7 by its version without refusing d33a325. 5ef34b7 was never released. After `finalize` both refuse to start.
